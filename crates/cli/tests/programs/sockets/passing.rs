//! Programs that share descriptors with a Unix server of their machine, which is the test.

use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::Signal;

use super::cluster;
use super::differences::{CLIENT, start_with};
use crate::shell::open_to_all as rig;
use crate::{Job, Rig, as_nobody};

pub(super) fn receive_file(server: &UnixStream) -> OwnedFd {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut extras = RecvAncillaryBuffer::new(&mut space);
    recvmsg(server, &mut [IoSliceMut::new(&mut [0])], &mut extras, RecvFlags::CMSG_CLOEXEC)
        .unwrap();
    let Some(RecvAncillaryMessage::ScmRights(mut files)) = extras.drain().next() else {
        panic!("no descriptor came")
    };
    files.next().unwrap()
}

fn passes_and_hangs_up(file: &str) -> String {
    format!("import ctypes; socket.send_fds(it, [b'x'], [{file}]); it.close(); pause()")
}

#[test]
fn a_file_keeps_a_stage_while_a_server_has_it_in_its_queue_or_open_and_no_longer() {
    let rig = rig();
    for file in [
        "1",
        "os.pipe()[0]",
        "os.eventfd(0)",
        "os.memfd_create('shared')",
        "socket.socket().detach()",
        "ctypes.CDLL(None).timerfd_create(1, 0)",
        "os.open('client.py', os.O_RDONLY)",
    ] {
        println!("{file}");
        let (mut job, server) = start_with(&rig, "", &passes_and_hangs_up(file));
        rig.fails(&rig.move_command(CLIENT), 1, &["has yet to read descriptors"]);
        let file = receive_file(&server);
        rig.fails(&rig.move_command(CLIENT), 1, &["with a process outside its stage"]);
        drop(file);
        rig.ok(&rig.move_command(CLIENT));
        job.feed(b"\n");
        job.finish().expect(0, &[]);
        std::fs::remove_file(rig.path().join("server.sock")).unwrap();
    }
}

#[test]
fn a_node_that_cannot_see_the_server_keeps_its_client() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let program = passes_and_hangs_up("os.eventfd(0)");
    let (mut job, server) = start_with(&rig, "--buffered-writes", &program);
    let _file = receive_file(&server);
    rig.fails(&rig.move_command(CLIENT), 1, &["a process that this node cannot see"]);
    job.feed(b"\n");
    job.finish().expect(0, &[]);
}

#[test]
#[should_panic(expected = "a process that this node cannot see")]
fn a_node_that_is_not_root_moves_a_client_that_has_passed_nothing() {
    const SERVER: &str = "
import socket, sys
listener = socket.create_server('own.sock', family=socket.AF_UNIX)
print(flush=True); sys.stdin.read()
";
    const PROGRAM: &str = "
import os, pwd, socket
it = socket.socket(socket.AF_UNIX); it.connect('own.sock'); pwd.getpwuid(0); os.pipe()
print(flush=True); input()
";
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let (mut run, mut python) =
        (as_nobody(&rig, "run --buffered-writes"), Command::new("/usr/bin/python3"));
    let mut server =
        Job::start(python.args(["-c", SERVER]).current_dir(rig.path()).uid(65534).gid(65534));
    server.read_line();
    rig.write("client.py", PROGRAM);
    let mut job = Job::start(run.arg(CLIENT));
    job.read_line();
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command(CLIENT))));
    job.feed(b"\n");
    [job, server].into_iter().for_each(|it| drop(it.finish().expect(0, &[])));
}

#[test]
fn a_server_reads_the_same_at_its_nodes_death_whether_or_not_its_client_has_moved() {
    let [stayed, moved] = [false, true].map(|moves| {
        let rig = cluster("--nodes 3");
        let (mut job, mut server) = start_with(&rig, "", "pause(); it.send(b'half'); input()");
        let node = rig.stage(CLIENT)["node"].as_str().unwrap().to_owned();
        if moves {
            rig.ok(&rig.move_command(CLIENT));
        }
        job.feed(b"\n");
        server.read_exact(&mut [0; 4]).unwrap();
        rig.signal_node(&node, Signal::KILL);
        let ending = io::read_to_string(&server).map_err(|it| it.kind());
        (ending, server.write(b"x").map_err(|it| it.kind()))
    });
    assert_eq!(moved, stayed);
    assert_eq!(moved.1, Err(io::ErrorKind::BrokenPipe));
}

#[test]
fn a_program_whose_sockets_are_unheard_is_kept_by_what_it_passes() {
    const PROGRAM: &str = "
import os, socket
print(flush=True); input()
with socket.socket(socket.AF_UNIX) as it:
    it.connect('server.sock'); socket.send_fds(it, [b'x'], [os.eventfd(0)])
print(flush=True); input()
";
    let rig = super::cluster_with_unheard_sockets();
    let listener = std::os::unix::net::UnixListener::bind(rig.path().join("server.sock")).unwrap();
    rig.write("client.py", PROGRAM);
    let mut job = rig.start("", CLIENT);
    job.read_line();
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command(CLIENT))));
    job.feed(b"\n");
    job.read_line();
    listener.set_nonblocking(true).unwrap();
    let _file = receive_file(&listener.accept().unwrap().0);
    rig.fails(&rig.move_command(CLIENT), 1, &["with a process outside its stage"]);
    job.feed(b"\n");
    job.finish().expect(0, &[]);
}
