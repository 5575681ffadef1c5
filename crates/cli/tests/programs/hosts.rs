//! A stage's `/etc/hosts` follows its machine's.

use super::Rig;
use super::builds::bash;

/// A cluster with an `/etc` of its own, and a process that sees that.
fn with_own_etc() -> (Rig, rustix::process::Pid) {
    let rig = Rig::with(|sandbox| {
        let (up, mut private) = (sandbox.command(""), std::process::Command::new("unshare"));
        let script = "mkdir etc; mount -t tmpfs none etc; mkdir etc/upper etc/work
            mount -t overlay none -o lowerdir=/etc,upperdir=etc/upper,workdir=etc/work /etc
            echo 127.0.0.2 db >/etc/hosts; exec $0 up --detach --nodes 3";
        private.envs(up.get_envs().map(|(name, value)| (name, value.unwrap())));
        private.args(["-m", "sh", "-ec", script]).arg(up.get_program()).current_dir(sandbox.path());
        private
    });
    let node = rig.processes().into_iter().find(|it| it.command.contains(" node ")).unwrap().pid;
    (rig, node)
}

#[test]
fn a_stage_follows_changes_of_its_machines_hosts_file_and_still_moves() {
    let (rig, node) = with_own_etc();
    let line = "while read it; do until getent hosts db | grep -q $it && getent hosts $(uname -n) >&2; do sleep 0.05; done; echo seen; done";
    let mut job = rig.start("", &format!("timeout 60 sh -c '{line}'"));
    for (change, address) in [
        ("true", "127.0.0.2\n"),
        ("echo 127.0.0.3 db >/etc/hosts", "127.0.0.3\n"),
        ("sed -i s/3/4/ /etc/hosts", "127.0.0.4\n"),
        ("echo 127.0.0.5 db >/etc/hosts", "127.0.0.5\n"),
        ("sed -i.old s/5/6/ /etc/hosts", "127.0.0.6\n"),
    ] {
        bash(&rig, &format!("nsenter -m -t {node} sh -c '{change}'")).finish().expect(0, &[]);
        job.feed(address.as_bytes());
        assert_eq!(job.read_line(), "seen", "{change}");
    }
    rig.ok(&rig.move_command("timeout"));
    job.finish().expect(0, &[]);
}

#[test]
fn it_does_at_once() {
    let (rig, node) = with_own_etc();
    let mut job = rig.start("", "while read; do read it </etc/hosts; echo $it; done");
    for line in (1..100).map(|it| format!("127.0.0.{it} db")) {
        std::fs::write(format!("/proc/{node}/root/etc/hosts"), &line).unwrap();
        job.feed(b"\n");
        assert_eq!(job.read_line(), line, "it lags");
    }
    job.finish();
}

/// Every other change replaces the file, which takes the stage's copy off.
#[test]
fn so_do_its_lookups() {
    let (rig, node) = with_own_etc();
    let code = "import socket, sys\nfor _ in sys.stdin: print(*map(socket.gethostbyname, ['db', socket.gethostname()]))";
    rig.write("look.py", code);
    let mut job = rig.start("", "/usr/bin/python3 -u look.py");
    let [hosts, new] = ["hosts", "new"].map(|it| format!("/proc/{node}/root/etc/{it}"));
    for number in 1..40 {
        std::fs::write([&hosts, &new][number % 2], format!("127.0.0.{number} db")).unwrap();
        if number % 2 == 1 {
            bash(&rig, &format!("nsenter -m -t {node} mv /etc/new /etc/hosts"))
                .finish()
                .expect(0, &[]);
        }
        job.feed(b"\n");
        assert_eq!(job.read_line(), format!("127.0.0.{number} 127.0.0.1"));
    }
    job.finish().expect(0, &[]);
}

/// Expected to fail: the warden does not note where its mount has gone.
#[test]
#[should_panic(expected = "mounted something")]
fn a_stage_moves_after_that_file_has_become_a_link() {
    let (rig, node) = with_own_etc();
    let job = rig.start("", "exec cat -u");
    rig.await_blocked("cat -u", libc::SYS_read);
    let change = "mv /etc/hosts /etc/real; ln -s real /etc/hosts";
    let warden = super::warden_of(
        rig.processes().into_iter().find(|it| it.command.trim() == "cat -u").unwrap().pid,
    );
    let paused = super::Paused::new(warden);
    bash(&rig, &format!("nsenter -m -t {node} sh -c '{change}'")).finish().expect(0, &[]);
    drop(paused);
    rig.ok(&rig.move_command("exec cat"));
    job.finish();
}
