//! What a node's programs inherit, what its log says, and how it treats its directory.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown, symlink};

use driftline_cluster::ClusterDir;

use super::*;
use crate::rig::cause;

crate::tests! {
    a_program_keeps_its_umask_and_passes_it_on,
    a_program_has_no_keyring_of_the_nodes_or_of_another_users,
    a_node_for_simulated_processes_starts_no_real_program,
    no_word_of_a_users_begins_a_line_of_the_log,
    starts_and_moves_are_logged,
    up_follows_no_link_that_another_user_has_planted,
    a_directory_that_an_operator_has_restricted_stays_so,
}

fn umask_of(pid: u32) -> String {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    status.split("Umask:").nth(1).unwrap().split_whitespace().next().unwrap().to_owned()
}

fn a_program_keeps_its_umask_and_passes_it_on() {
    let rig = Rig::with(USERS);
    let library = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python");
    let script = "import driftline, os\nnode = driftline.connect()\nos.umask(0o57)\n\
                  node.spawn(['/bin/sh', '-c', 'echo umask $(umask)'], on='n1', cwd='/')";
    let mut python = Command::new("python3");
    rig.run(0, python.args(["-c", script]).env("PYTHONPATH", library)).finish();
    let logs = || (0..NODES).map(|node| log_of(&rig, node)).collect::<String>();
    assert_says(
        eventually("its word", || Some(logs()).filter(|it| it.contains("\numask 0"))),
        "umask 0057",
    );

    let child = BOB.does(|| {
        // SAFETY: this gives only the thread a umask of its own.
        unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS) }.unwrap();
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o67));
        let node = rig.node(0);
        let mut command = Command::new("/bin/sleep");
        (node.spawn(command.arg("60").current_dir("/"), vec![], None).unwrap(), node)
    });
    let is_it = |it: &ProcessInfo| it.id == in_core(child.0) && it.pid.is_some();
    assert_eq!(umask_of(eventually("the child", || rig.look_for(is_it)).1.pid.unwrap()), "0067");
    rig.ask(0, Request::Kill(in_core(child.0)));

    let mut server = Command::new("/bin/sh");
    server.args(["-c", "umask 037; exec $0 masked"]).arg(std::env::current_exe().unwrap());
    let _first = rig.run(0, server.env(ROLE, "server"));
    rig.move_around(rig.find("masked").1.id, 1);
    assert_eq!(umask_of(rig.find("masked").1.pid.unwrap()), "0037");
}

fn a_program_has_no_keyring_of_the_nodes_or_of_another_users() {
    let (session, user) = (libc::KEY_SPEC_SESSION_KEYRING, libc::KEY_SPEC_USER_KEYRING);
    // SAFETY: the calls read only these strings. The keyring is this thread's alone, and its nodes'.
    let roots = unsafe {
        libc::syscall(libc::SYS_keyctl, libc::KEYCTL_JOIN_SESSION_KEYRING, 0);
        let [kind, name, secret] = [c"user", c"roots", c"secret"].map(|it| it.as_ptr());
        libc::syscall(libc::SYS_add_key, kind, name, secret, 6_usize, session)
    };
    assert!(roots > 0);
    let rig = Rig::with(USERS);
    let python = |code: &str| {
        let (add_key, keyctl) = (libc::SYS_add_key, libc::SYS_keyctl);
        format!(
            "/usr/bin/python3 -uc 'import ctypes, sys; call = ctypes.CDLL(None).syscall; \
             put = lambda ring: call({add_key}, b\"user\", b\"own\", b\"x\", 1, ring); \
             act = lambda how, key: call({keyctl}, how, key, None, 0) >= 0; {code}'"
        )
    };
    ROOT.runs(&rig, &["cordon", "n1"]).and(ROOT.runs(&rig, &["cordon", "n2"])).unwrap();
    let mut ann = ANN.command(&rig, &["run", &python(&format!("print(put({session})); input()"))]);
    let mut ann = rig.run(0, ann.stdin(Stdio::piped()));
    let said = std::io::BufReader::new(ann.0.stdout.as_mut().unwrap());
    let anns = std::io::BufRead::lines(said).next().unwrap().unwrap();
    assert!(anns.parse::<i32>().unwrap() > 0);

    let (read, invalidate) = (libc::KEYCTL_READ, libc::KEYCTL_INVALIDATE);
    let look = python(&format!(
        "own = put({user}); print(\"reads\", *[act({read}, it) for it in ({roots}, {anns}, own)]); \
         act({invalidate}, own)"
    ));
    assert_eq!(BOB.runs(&rig, &["run", &look]).unwrap(), "reads False False True\n");
    let (bob, mut command) = (BOB.node(&rig, 0), Command::new("/bin/sh"));
    bob.spawn(
        command.args(["-c", &look.replace("own\"", "child\"")]).current_dir("/"),
        vec![],
        None,
    )
    .unwrap();
    let log = eventually("its word", || {
        Some(log_of(&rig, 0)).filter(|it| it.contains("\"reads F") || it.contains("\"reads T"))
    });
    assert_says(log, "\"reads False False True");
}

fn a_node_for_simulated_processes_starts_no_real_program() {
    let rig = Rig::with("--simulated-only");
    let (node, mark) = (rig.node(0), rig.0.dir().join("ran"));
    for on in [None, Some("n1")] {
        let (from, to) = node.pipe().unwrap();
        node.spawn(Command::new("/bin/touch").arg(&mark), vec![to.into()], on).unwrap();
        assert_eq!(cause(from.receive(1)), driftline_client::Cause::WriterLost);
        assert!(!mark.exists());
    }
}

fn no_word_of_a_users_begins_a_line_of_the_log() {
    let rig = Rig::with(USERS);
    let bob = BOB.node(&rig, 0);
    bob.launch("a\nforged one\rforged two\u{2028}forged three", "", b"", vec![], 0).unwrap();
    let log =
        eventually("the complaint", || Some(log_of(&rig, 0)).filter(|it| it.contains("three")));
    let mut lines = log.split(['\n', '\r', '\u{2028}']);
    assert!(!lines.any(|line| line.starts_with("forged")), "{log}");
}

fn starts_and_moves_are_logged() {
    let rig = Rig::with(USERS);
    let ann = ANN.node(&rig, 0);
    let relay = Relay::start_on(&ann, &relay(&rig), Some("n1"));
    relay.passes_a_record();
    rig.move_around(relay.id, 1);
    for (node, words) in [
        (1, ["started a program", "from=\"n0\""]),
        (1, ["a program has left", "to=\"n2\""]),
        (2, ["a program has arrived", "from=\"n1\""]),
    ] {
        let log = log_of(&rig, node);
        let line = log.lines().find(|line| line.contains(words[0])).expect(words[0]);
        for phrase in [words[1], "user=61001", &relay.id.to_string(), "clients-"] {
            assert_says(line, phrase);
        }
    }
}

/// The links are in a directory that is not sticky, where `fs.protected_symlinks` does not help.
fn up_follows_no_link_that_another_user_has_planted() {
    let rig = Rig::with(USERS);
    let (open, precious) = (open_directory(&rig), rig.0.dir().join("precious"));
    fs::create_dir(&precious).unwrap();
    fs::write(rig.0.dir().join("passwords"), "secret").unwrap();
    let plant = |link: &Path, target: &Path| {
        symlink(target, link).and_then(|()| lchown(link, Some(BOB.uid), None)).unwrap();
    };
    plant(&open.join("link"), &precious);
    fs::create_dir(open.join("stale")).unwrap();
    plant(&open.join("stale/supervisor.lock"), &rig.0.dir().join("passwords"));
    for dir in ["link", "link/below", "stale"].map(|name| open.join(name)) {
        let dir = dir.to_str().unwrap();
        let up = ROOT.runs(&rig, &["up", "--detach", "--nodes", "1", "--dir", dir]);
        if up.is_ok() {
            ROOT.runs(&rig, &["down", "--dir", dir]).ok();
        }
        assert_says(up.unwrap_err(), "symbolic link");
        assert_eq!(fs::read_dir(&precious).unwrap().count(), 0);
        assert_eq!(fs::read_to_string(rig.0.dir().join("passwords")).unwrap(), "secret");
    }
}

fn a_directory_that_an_operator_has_restricted_stays_so() {
    let rig = Rig::with(USERS);
    let (pki, dir) = (ClusterDir::new(rig.0.dir()).pki(), rig.0.dir().join("own"));
    let mode = |path: &Path| path.metadata().unwrap().permissions().mode() & 0o777;
    fs::create_dir(&dir).unwrap();
    fs::set_permissions(&dir, Permissions::from_mode(0o750)).unwrap();
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "own"]).unwrap();
    let _own =
        rig.run(0, &mut by_hand(&rig, "own", &pki, &format!("{USERS} --dir {}", dir.display())));
    eventually("it joins", || ClusterDir::new(&dir).client("own").ok()?.info(PATIENCE).ok());
    assert_eq!(mode(&dir), 0o750);

    fs::set_permissions(rig.0.dir(), Permissions::from_mode(0o700)).unwrap();
    rig.0.reload().unwrap();
    eventually("the reload", || log_of(&rig, 0).contains("reloaded").then_some(()));
    assert_eq!(mode(rig.0.dir()), 0o700);
}
