//! Unix sockets and FIFOs at declared paths.

use super::*;

#[test]
fn a_unix_client_and_its_server_both_move_or_stay() {
    let rig = fickle_rig();
    let socket = format!("{}/run/talk.sock", rig.path().display());
    let answer = format!("{CONVERSATIONS} answer {socket} >answers");
    let server = moving(&rig, "--listen-unix run/talk.sock", &answer);
    eventually("it listens", || read(&rig, "answers").contains("listening"));
    let call = format!("{CONVERSATIONS} call {socket}");
    let mut caller = moving(&rig, "--connect-unix run/talk.sock", &call);
    caller.collect();
    await_more_moves(&caller, MOVES / 2);
    await_more_moves(&server, 3);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
    server.signal(Signal::TERM);
    assert_no_complaint(&server.finish().stderr);
}

#[test]
fn a_unix_client_moves_while_it_talks_to_a_server_on_the_callers_machine() {
    let rig = rig();
    let socket = format!("{}/talk.sock", rig.path().display());
    let _server = Server::answering(&rig, &socket);
    let mut caller =
        moving(&rig, "--connect-unix talk.sock", &format!("{CONVERSATIONS} call {socket}"));
    caller.collect();
    await_more_moves(&caller, MOVES);
    assert_each_answered_once(finish_calls(caller), || read(&rig, "answers"));
}

#[test]
fn a_fifo_loses_and_repeats_nothing_whether_it_is_open_or_not() {
    const ROUNDS: usize = 40;
    const LINES: usize = 20_000;
    let rig = rig();
    // Each opens it anew in each round, and the reader lags so that moves find it full.
    let write = format!(
        "for i in $(seq 0 {}); do seq $((i * {LINES} + 1)) $((i * {LINES} + {LINES})) >queue; done",
        ROUNDS - 1
    );
    let read = "for i in $(seq 30); do { sleep 0.05; head -c 100000; } <queue; sleep 0.05; done; cat queue queue";
    let mut reader = moving(&rig, "--read-fifo queue", read);
    reader.collect();
    let writer = moving(&rig, "--write-fifo queue", &write).finish();
    let reader = reader.finish();
    assert!(reader.expect(0, &[]) == super::super::numbers(ROUNDS * LINES), "the bytes differ");
    writer.expect(0, &[]);
    assert_eq!(reader.stderr + &writer.stderr, "");
    assert!(reader.moves >= 3 && writer.moves >= 3, "{} and {} moves", reader.moves, writer.moves);
}

#[test]
fn the_loss_of_a_unix_peer_is_reported_since_the_socket_cannot_show_it() {
    let rig = rig();
    let python = |code: &str| format!("/usr/bin/python3 -uc 'from socket import *; {code}'");
    let serve = python(
        "s = create_server(\"run/s\", family=AF_UNIX); c, _ = s.accept(); c.send(b\"hi\"); input()",
    );
    let server = staying(&rig, "--listen-unix run/s", &serve);
    server.await_said(&["started on"], 1);
    let call =
        python("s = socket(AF_UNIX); s.connect(\"run/s\"); print(s.recv(9)); print(s.recv(9))");
    let mut caller = staying(&rig, "--connect-unix run/s", &call);
    assert_eq!(caller.read_line(), "b'hi'");
    server.signal(Signal::KILL);
    assert_eq!(caller.finish().expect(125, &["the peer of a connection at", "was lost"]), "b''\n");
    server.finish();
}

#[test]
fn a_declared_path_covers_nothing_that_is_not_the_users_to_replace() {
    let rig = rig();
    let fails =
        |flags: &str, phrase: &str| staying(&rig, flags, "true").finish().expect(125, &[phrase]);
    fails("--read-fifo /etc/passwd", "a file of another kind");
    fails("--connect-unix /etc/made-by-a-stage", "Permission denied");
    fails("--listen-unix /etc/pam.d/s", "its user's own");
    fails("--listen-unix s", "a directory of its own");
    // Nor can it mislead a set-user-ID program about a socket of the machine's.
    let status = staying(&rig, "--connect-unix s", "grep NoNewPrivs /proc/self/status").finish();
    assert_eq!(status.expect(0, &[]), "NoNewPrivs:\t1\n");
}

#[test]
fn what_is_not_carried_runs_and_keeps_its_stage_where_it_is() {
    let rig = rig();
    let stays = |flags: &str, code: &str, phrase: &str| {
        let python = format!("/usr/bin/python3 -uc 'from socket import *; {code}; print(input())'");
        let mut job = moving(&rig, flags, &python);
        job.await_said(&["stays on", phrase], 1);
        job.feed(b"it runs\n");
        assert_eq!(job.finish().expect(0, &[]), "it runs\n");
    };
    let listen = |path| format!("s = create_server(\"{path}\", family=AF_UNIX)");
    stays(
        "--carry-sockets",
        "s = socket(type=SOCK_DGRAM); s.bind((\"\", 9))",
        "for UDP, which cannot move",
    );
    stays("--listen-unix run/s", &listen("other"), "other, a path that was not declared");
    stays(
        "--listen-unix run/s",
        &(listen("run/s") + "; open(\"run/pid\", \"w\")"),
        "run/pid in the directory",
    );
    let inner =
        "s = create_server((\"::1\", 9), family=AF_INET6); c = create_connection((\"::1\", 9))";
    stays("--carry-sockets", inner, "a connection to itself at [::1]");
    stays("", "s = create_server((\"\", 0))", "moves only under `run --carry-sockets`");
}
