//! Moving programs that supply save and restore. The scenes are played by both libraries.

use std::fs::{self, Permissions};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use driftline_client::{Cause, Direction, Framing, Node, ProcessId, Stream};

use driftline_core::MoveOutcome;
use driftline_local::{Kind, VERSION};
use driftline_node::control::{Client, Incoming, Request, Response};

use crate::hostile::frame;
use crate::programs::RECORD_BYTES;
use crate::rig::{PATIENCE, ROLE, Rig, cause, eventually, pattern, role};

crate::tests! {
    a_program_keeps_the_directory_and_the_umask_that_it_has_set,
    no_byte_is_lost_or_repeated_while_bytes_flow,
    it_moves_while_blocked_in_a_read_or_a_write,
    it_moves_while_blocked_in_an_accept_and_runs_as_its_owner,
    a_failed_save_or_restore_leaves_it_on_its_source,
    one_that_is_slow_to_save_is_let_go_on,
    a_target_that_dies_in_the_restore_leaves_it_on_its_source,
    a_source_that_dies_in_the_restore_loses_it_and_its_copy,
    an_original_that_cannot_say_why_it_stops_runs_no_handler,
    a_large_state_moves,
    a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited,
    one_that_says_hello_only_once_it_has_its_state_is_not_waited_for,
    closes_stay_required_after_a_move_and_the_end_closes_the_state,
    on_tokio_no_byte_is_lost_or_repeated_while_bytes_flow,
    on_tokio_it_moves_while_blocked_in_a_read_or_a_write,
    on_tokio_a_move_is_refused_if_declined_or_a_stream_would_stay_behind,
    on_tokio_a_call_outside_the_select_does_not_wait_for_a_move,
    a_node_is_joined_by_its_name,
    one_without_hooks_refuses_with_the_reason,
}

pub struct Relay {
    pub id: ProcessId,
    into: Stream,
    pub out_of: Stream,
}

impl Relay {
    fn start(node: &Node, command: &Command) -> Self {
        Self::start_on(node, command, None)
    }

    pub fn start_on(node: &Node, command: &Command, on: Option<&str>) -> Self {
        let ((from, into), (out_of, to)) = (node.pipe().unwrap(), node.pipe().unwrap());
        Self { id: node.spawn(command, vec![from.into(), to.into()], on).unwrap(), into, out_of }
    }

    pub fn passes_a_record(&self) {
        let (record, mut read) = (pattern(RECORD_BYTES as usize), vec![0; RECORD_BYTES as usize]);
        self.into.send(&record).unwrap();
        (&self.out_of).read_exact(&mut read).unwrap();
        assert!(read == record);
    }

    pub fn ends_having_copied(self, bytes: u64) {
        self.into.close().unwrap();
        assert_eq!(io::read_to_string(self.out_of).unwrap(), bytes.to_string());
    }
}

fn no_byte_is_lost_or_repeated_while_bytes_flow() {
    flowing(&role("relay"), 100);
}

pub fn flowing(command: &Command, moves: usize) {
    let rig = Rig::start();
    let Relay { id, into, mut out_of } = Relay::start(&rig.node(0), command);
    let (moved, mut read) = (AtomicBool::new(false), Vec::new());
    let written = thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut written = 0;
            for size in [4, 4000, 70_000].into_iter().cycle() {
                let numbers = (written / 4..).take(size / 4);
                into.send(&numbers.flat_map(u32::to_le_bytes).collect::<Vec<_>>()).unwrap();
                written += size as u32;
                if moved.load(Ordering::Relaxed) || written > 1 << 30 {
                    break;
                }
            }
            into.close().unwrap();
            written as usize
        });
        scope.spawn(|| out_of.read_to_end(&mut read).unwrap());
        let moving = scope.spawn(|| rig.move_around(id, moves)).join();
        moved.store(true, Ordering::Relaxed);
        moving.unwrap();
        writer.join().unwrap()
    });
    assert!(read == [pattern(written), written.to_string().into()].concat());
}

fn it_moves_while_blocked_in_a_read_or_a_write() {
    blocked(&role("relay"));
}

pub fn blocked(command: &Command) {
    let rig = Rig::start();
    let mut relay = Relay::start(&rig.node(0), command);
    let all = pattern(100 * RECORD_BYTES as usize);
    // It holds half a record, and waits for the rest.
    let mut sent = RECORD_BYTES as usize / 2;
    relay.into.send(&all[..sent]).unwrap();
    rig.move_around(relay.id, 4);
    // Nobody reads its output, so in the end it waits in a write.
    relay.into.set_write_timeout(Some(Duration::from_millis(500)));
    while relay.into.send(&all[sent..][..10_000]).is_ok() {
        sent += 10_000;
    }
    rig.move_around(relay.id, 4);
    relay.into.close().unwrap();
    let mut read = Vec::new();
    relay.out_of.read_to_end(&mut read).unwrap();
    assert!(read == [&all[..sent], sent.to_string().as_bytes()].concat());
    eventually("its exit", || {
        rig.look_for(|it| it.id.to_string() == relay.id.to_string()).is_none().then_some(())
    });
}

/// A node that is not root runs only its own user's programs, and a user namespace may have no other.
fn another_user() -> (u32, u32) {
    let ours = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
    let possible = ours.0 == 0 && Command::new("true").uid(1234).current_dir("/").status().is_ok();
    if possible { (1234, 5678) } else { ours }
}

fn it_moves_while_blocked_in_an_accept_and_runs_as_its_owner() {
    let (rig, (uid, gid)) = (Rig::with("--users everyone"), another_user());
    let program = rig.0.dir().join("server");
    fs::copy(std::env::current_exe().unwrap(), &program).unwrap();
    fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let (node, service) = (rig.node(0), &format!("~{uid}/service"));
    let _listener = node.listen(service, Framing::Bytes, 8).unwrap();
    // Another test's child may have the copy open for a moment, between its fork and its exec.
    let mut command = Command::new(program);
    command.env(ROLE, "server").env("DRIFTLINE_SOCKET", rig.socket(1));
    command.current_dir("/").uid(uid).gid(gid);
    let mut first = eventually("its start", || command.spawn().ok());
    let (_, server) = rig.find("server");
    assert_eq!(server.owner, Some(uid));
    rig.move_around(server.id, 2);
    assert!(first.wait().unwrap().success());
    node.open_fifo(&format!("~{uid}/go"), Direction::Write).unwrap().send(b"!").unwrap();
    let is_kept_apart = uid != rustix::process::getuid().as_raw();
    for serial in 0..5 {
        rig.move_around(server.id, 1);
        let mut connection = node.connect_to(service, None).unwrap();
        connection.read_exact(&mut [0]).unwrap();
        rig.move_around(server.id, 1);
        connection.send(&[42]).unwrap();
        let answer = format!("42 {serial} {uid}:{gid} {is_kept_apart}");
        assert_eq!(io::read_to_string(connection).unwrap(), answer);
    }
}

fn a_failed_save_or_restore_leaves_it_on_its_source() {
    failing(role("relay"), &[("save fails", "no ink"), ("save panics", "`save` panicked")]);
}

fn one_that_is_slow_to_save_is_let_go_on() {
    failing(role("relay"), &[("save is slow", "did not answer")]);
}

/// Each of `saving` is a trouble, and what the refusal must say.
pub fn failing(mut command: Command, saving: &[(&str, &str)]) {
    let rig = Rig::start();
    let (trouble, home) = (rig.0.dir().join("trouble"), rig.0.dir().join("home"));
    fs::create_dir(&home).unwrap();
    let relay = Relay::start(&rig.node(0), command.env("TROUBLE", &trouble).current_dir(&home));
    let mut records = 0;
    // By the end of the second, a step has begun that knows of the trouble.
    let mut cause_trouble = |what: &str| {
        fs::write(&trouble, what).unwrap();
        (0..2).for_each(|_| relay.passes_a_record());
        records += 2;
    };
    let restoring = [("restore fails", "no glasses"), ("restore dies", "it ended")];
    for (what, phrase) in saving.iter().chain(&restoring) {
        cause_trouble(what);
        rig.refuses(relay.id, phrase);
    }
    cause_trouble("");
    // It is in the middle of a step once it has taken this byte.
    relay.into.send(&pattern(RECORD_BYTES as usize)[..1]).unwrap();
    let mut control = Client::connect(&rig.0.node(0).socket).unwrap();
    eventually("that it takes the byte", || {
        control.inboxes(PATIENCE).unwrap().iter().all(|it| it.queued_bytes == 0).then_some(())
    });
    fs::remove_dir(&home).unwrap();
    rig.refuses(relay.id, "cannot run");
    fs::create_dir(&home).unwrap();
    fs::write(&trouble, "diverge").unwrap();
    rig.refuses(relay.id, "did not repeat the calls");
    fs::write(&trouble, "").unwrap();
    assert_eq!(rig.look_for(|it| it.id.to_string() == relay.id.to_string()).unwrap().0, 0);
    rig.move_around(relay.id, 1);
    relay.into.send(&pattern(RECORD_BYTES as usize)[1..]).unwrap();
    (&relay.out_of).read_exact(&mut [0; RECORD_BYTES as usize]).unwrap();
    relay.ends_having_copied((records + 1) * RECORD_BYTES);
    assert!(!trouble.with_extension("handled").exists(), "a refused copy has run a handler");
}

/// Leaves a relay on its way from node 0 to node 1, with its peer on node 2. Returns the client that
/// asked for the move, and the pid of the copy that waits in its restore.
fn stuck_in_a_restore(rig: &Rig, relay: &mut Command) -> (Relay, Client, String) {
    let trouble = rig.0.dir().join("trouble");
    let relay = Relay::start(&rig.node(2), relay.env("TROUBLE", &trouble));
    rig.move_around(relay.id, 1);
    relay.passes_a_record();
    fs::write(&trouble, "restore waits").unwrap();
    let Response::Info(target) = rig.ask(1, Request::Info) else { panic!() };
    let (process, target) = (relay.id.to_string().parse().unwrap(), target.identity.id);
    let mut asker = Client::connect(&rig.0.node(0).socket).unwrap();
    asker.send(Request::Move { process, target });
    asker.flush().unwrap();
    let pid = eventually("the restore", || {
        fs::read_to_string(&trouble).ok()?.strip_suffix(" waits")?.parse::<u32>().ok()
    });
    (relay, asker, pid.to_string())
}

fn comes_to_an_end(pid: &str) {
    let status = || fs::read_to_string(format!("/proc/{pid}/status")).ok();
    eventually("the copy's end", || {
        status().is_none_or(|it| it.contains("State:\tZ")).then_some(())
    });
}

fn a_target_that_dies_in_the_restore_leaves_it_on_its_source() {
    let rig = Rig::start();
    let (relay, mut asker, copy) = stuck_in_a_restore(&rig, &mut role("relay"));
    rig.0.kill(1);
    fs::write(rig.0.dir().join("trouble"), "").unwrap();
    relay.passes_a_record();
    let answer = asker.wait(Duration::from_secs(60)).unwrap();
    assert!(matches!(
        answer,
        Some(Incoming::Reply(_, Ok(Response::Moved(MoveOutcome::Refused(_)))))
    ));
    comes_to_an_end(&copy);
    relay.ends_having_copied(2 * RECORD_BYTES);
}

/// The copy never leaves its restore, so the target has to kill it.
fn a_source_that_dies_in_the_restore_loses_it_and_its_copy() {
    let rig = Rig::start();
    let (relay, _, copy) = stuck_in_a_restore(&rig, &mut role("relay"));
    rig.0.kill(0);
    assert_eq!(cause(relay.out_of.receive(1)), Cause::WriterLost);
    comes_to_an_end(&copy);
    // The original cannot know that the copy never ran, so it must not go on to handle an error.
    let log = || fs::read_to_string(rig.0.node(0).log).unwrap();
    eventually("the original's end", || log().contains("may be running elsewhere").then_some(()));
}

fn an_original_that_cannot_say_why_it_stops_runs_no_handler() {
    orphaned(&role("relay"));
}

/// Another user's standard error is a pipe to the daemon, and so fails once that has died.
pub fn orphaned(relay: &Command) {
    let (rig, mut command) = (Rig::start(), Command::new("sh"));
    let script = r#""$@" 2>/dev/full; echo $? >>"$TROUBLE.exits""#;
    command.args(["-c", script, "sh"]).arg(relay.get_program()).args(relay.get_args());
    command.envs(relay.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let _stuck = stuck_in_a_restore(&rig, &mut command);
    rig.0.kill(0);
    let exits = || fs::read_to_string(rig.0.dir().join("trouble.exits")).ok();
    let status = eventually("the original's end", || {
        exits()?.lines().find(|&status| status != "0").map(String::from)
    });
    assert_eq!(status, "1", "it has unwound through the program's own code");
}

fn closes_stay_required_after_a_move_and_the_end_closes_the_state() {
    let rig = Rig::start();
    let node = rig.node(0);
    for moves in [0, 1] {
        let (mut kept, first) = node.socket_pair(Framing::Bytes).unwrap();
        let (dropped, second) = node.pipe().unwrap();
        let id = node.spawn(&role("strict"), vec![first.into(), second.into()], None).unwrap();
        kept.read_exact(&mut [0]).unwrap();
        rig.move_around(id, moves);
        kept.send(b"!").unwrap();
        assert_eq!(cause(dropped.receive(1)), Cause::WriterLost);
        assert_eq!(io::read_to_string(kept).unwrap(), "");
    }
}

fn a_large_state_moves() {
    let rig = Rig::start();
    let relay = Relay::start(&rig.node(0), role("relay").env("BALLAST", "10000000"));
    relay.passes_a_record();
    rig.move_around(relay.id, 3);
    relay.passes_a_record();
    relay.ends_having_copied(2 * RECORD_BYTES);
}

/// A program with no library and no state, which speaks only when it has heard all that it is owed.
pub fn say_hello_late() -> io::Result<()> {
    let socket = fs::File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let take = |bytes: usize| {
        let mut taken = vec![0; bytes];
        (&socket).read_exact(&mut taken).map(|()| taken)
    };
    let hello = frame(Kind::Hello, &[VERSION, 1, 0], b"/\0late\0");
    loop {
        let head = u64::from_le_bytes(take(8)?.try_into().unwrap());
        let numbers = take(8 * (head >> 48) as usize)?;
        let numbers = Vec::from_iter(numbers.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        take(head as u32 as usize)?;
        (&socket).write_all(&match Kind::from_number(head >> 32 & 0xffff).unwrap() {
            Kind::Welcome if numbers[4] == 0 => hello.clone(),
            Kind::Restore => [hello.clone(), frame(Kind::Restored, &[], b"")].concat(),
            Kind::Freeze => frame(Kind::State, &numbers[..1], b""),
            Kind::Departed => return Ok(()),
            _ => continue,
        })?;
    }
}

/// A node's patience with each start is 20 s.
fn one_that_says_hello_only_once_it_has_its_state_is_not_waited_for() {
    let rig = Rig::start();
    let id = rig.node(0).spawn(&role("late hello"), vec![], None).unwrap();
    let began = std::time::Instant::now();
    rig.move_around(id, 4);
    assert!(began.elapsed() < Duration::from_secs(40));
}

fn one_without_hooks_refuses_with_the_reason() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (mut from, to) = node.pipe().unwrap();
    rig.refuses(node.process(), "supplies no save and restore");
    from.set_read_timeout(Some(Duration::ZERO));
    assert_eq!(cause(from.receive(1)), Cause::WouldBlock);
    to.send(b"x").unwrap();
    assert_eq!(from.receive(1).unwrap().unwrap().data, "x");
}

fn on_tokio_no_byte_is_lost_or_repeated_while_bytes_flow() {
    flowing(&role("tokio_relay"), 100);
}

fn on_tokio_it_moves_while_blocked_in_a_read_or_a_write() {
    blocked(&role("tokio_relay"));
}

fn on_tokio_a_move_is_refused_if_declined_or_a_stream_would_stay_behind() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (mut from, to) = node.pipe().unwrap();
    let id = node.spawn(&role("forgetful"), vec![to.into()], None).unwrap();
    for phrase in ["declined to move", "not in its saved state"] {
        from.read_exact(&mut [0]).unwrap();
        rig.refuses(id, phrase);
    }
    assert_eq!(io::read_to_string(from).unwrap(), "2");
}

fn on_tokio_a_call_outside_the_select_does_not_wait_for_a_move() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (mut ours, theirs) = node.socket_pair(Framing::Bytes).unwrap();
    let id = node.spawn(&role("preoccupied"), vec![theirs.into()], None).unwrap();
    ours.read_exact(&mut [0]).unwrap();
    rig.refuses(id, "waiting in a call");
    ours.send(b"!").unwrap();
    ours.read_exact(&mut [0]).unwrap();
    rig.refuses(id, "waiting in a call");
    assert_eq!(io::read_to_string(ours).unwrap(), "2");
}

fn a_node_is_joined_by_its_name() {
    let (rig, mut command) = (Rig::start(), role("by name"));
    command.env("DRIFTLINE_DIR", rig.0.dir()).env("DRIFTLINE_SOCKET", rig.socket(0));
    assert_eq!(command.output().unwrap().stdout, b"n2\n");
}

fn a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited() {
    late(&role("latecomer"));
}

pub fn late(latecomer: &Command) {
    let rig = Rig::start();
    let node = rig.node(0);
    let (from, to) = node.pipe().unwrap();
    let id = node.spawn(latecomer, vec![to.into()], None).unwrap();
    node.open_fifo("ready", Direction::Read).unwrap().read_exact(&mut [0]).unwrap();
    rig.move_around(id, 2);
    node.open_fifo("go", Direction::Write).unwrap().send(b"!").unwrap();
    assert_eq!(io::read_to_string(from).unwrap(), "hello");
}

fn a_program_keeps_the_directory_and_the_umask_that_it_has_set() {
    settled(&role("settler"));
}

pub fn settled(settler: &Command) {
    let rig = Rig::start();
    let node = rig.node(0);
    let (ours, theirs) = node.socket_pair(Framing::Messages).unwrap();
    let id = node.spawn(settler, vec![theirs.into()], None).unwrap();
    for _ in 0..2 {
        ours.send(b"?").unwrap();
        assert_eq!(ours.receive(99).unwrap().unwrap().data, "/usr 77");
        rig.move_around(id, 1);
    }
}
