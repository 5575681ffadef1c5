//! A worker that exits with bytes of its client unread resets that client, whenever a move comes.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};

use rustix::process::{Pid, Signal, kill_process};

use super::{serve, stop};
use crate::sandbox::eventually;

use crate::{Job, Paused, Rig, large};

const WORKER: &str = "python3 worker.py";
const PRELUDE: &str = "
import os, threading, time
def answer_and_wait():
    os.write(1, b'.')
    while not os.path.exists('go'): time.sleep(0.01)
";

/// Returns once the program has answered.
fn call(rig: &Rig, flags: &str, program: &str, request: &[u8]) -> (Job, TcpStream) {
    rig.write("worker.py", &format!("{PRELUDE}{program}"));
    let command = Vec::from_iter(WORKER.split(' '));
    let (server, address) = serve(rig, &format!("{flags} --workers 1"), &command);
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(request).unwrap();
    socket.read_exact(&mut [0]).unwrap();
    (server, socket)
}

fn program(rig: &Rig) -> String {
    let is_program = |command: &str| command.trim().ends_with(WORKER) && !command.contains(" -- ");
    rig.processes().into_iter().find(|it| is_program(&it.command)).unwrap().pid.to_string()
}

fn have_it_exit(rig: &Rig, program: String) {
    rig.write("go", "");
    let status = || std::fs::read_to_string(format!("/proc/{program}/status"));
    eventually("it has exited", || status().ok().is_none_or(|it| it.contains("zombie")));
}

/// The program is told to exit when its stage is frozen, and before its warden can stop it.
fn exit_during_a_move(rig: &Rig, meanwhile: impl FnOnce()) {
    let (program, command) = (program(rig), rig.move_command(WORKER));
    let warden = Pid::from_raw(large::figure(&program, "status", "PPid:") as i32).unwrap();
    let paused = Paused::new(warden);
    let mover = Job::start(&mut rig.command(&command));
    let is_frozen = |it: &serde_json::Value| it["command"] == WORKER && it["state"] != "running";
    eventually("it is frozen", || rig.list("ps").iter().any(is_frozen));
    meanwhile();
    have_it_exit(rig, program);
    drop(paused);
    // A worker that is exiting may refuse.
    mover.finish();
}

fn is_reset(server: Job, socket: TcpStream) {
    assert_eq!(io::read_to_string(socket).map_err(|it| it.kind()), Err(ErrorKind::ConnectionReset));
    stop(server);
}

#[test]
fn bytes_in_the_pipe_of_a_worker_that_exits_during_a_move_reset_its_client() {
    let rig = Rig::by_criu();
    let (server, socket) =
        call(&rig, "--buffered-writes", "os.read(0, 1); answer_and_wait()", b"ab");
    exit_during_a_move(&rig, || ());
    is_reset(server, socket);
}

#[test]
fn so_do_bytes_that_came_for_its_last_read() {
    let program = "threading.Thread(target=os.read, args=(0, 9)).start()
time.sleep(0.5); answer_and_wait(); os._exit(0)";
    for flags in crate::MODES {
        let rig = Rig::by_criu();
        let (server, mut socket) = call(&rig, flags, program, b"");
        exit_during_a_move(&rig, || {
            socket.write_all(b"late").unwrap();
            let is_saved = |it: &serde_json::Value| it["queued_bytes"] == 4;
            eventually("they are saved", || rig.list("streams").iter().any(is_saved));
        });
        is_reset(server, socket);
    }
}

#[test]
fn so_do_those_in_an_ended_pipe_that_it_had_closed_before_a_move() {
    let rig = Rig::by_criu();
    let program = "os.read(0, 1); os.close(0); answer_and_wait()";
    let (server, socket) = call(&rig, "--buffered-writes", program, b"ab");
    socket.shutdown(Shutdown::Write).unwrap();
    // The end reaches the first warden or the second, before the move that follows.
    (0..2).for_each(|_| _ = rig.ok(&rig.move_command(WORKER)));
    rig.write("go", "");
    is_reset(server, socket);
}

/// The node hears of the exit before it does of the end of its own write to the pipe.
#[test]
fn an_exit_in_the_middle_of_an_upload_leaves_the_node_running() {
    let rig = Rig::new();
    let (server, mut socket) = call(&rig, "--buffered-writes", "answer_and_wait()", b"");
    socket.set_write_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    while socket.write_all(&[0; 100_000]).is_ok() {}
    let (program, name) = (program(&rig), rig.stage(WORKER)["node"].clone());
    let daemon = || rig.list("nodes").into_iter().find(|it| it["name"] == name)?["pid"].as_i64();
    let pid = daemon().unwrap();
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::STOP).unwrap();
    have_it_exit(&rig, program);
    std::thread::sleep(std::time::Duration::from_millis(100));
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::CONT).unwrap();
    is_reset(server, socket);
    assert_eq!(daemon(), Some(pid));
}
