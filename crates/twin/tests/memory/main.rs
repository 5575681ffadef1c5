//! Moves programs that check their own memory back and forth between two pid namespaces, without any daemon.
//! After each move every byte and every flag of the twin's memory is compared with the original's.
//!
//! This binary is also the nodes and the programs. `DRIFTLINE_TWIN_MOVES` sets how often each is moved.

mod node;
mod programs;

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use libtest_mimic::{Arguments, Failed, Trial};

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(words.iter().map(String::as_str))[..] {
        ["node", rank, program, moves] => node::run(rank == "0", program, moves.parse().unwrap()),
        ["program", name] => {
            // SAFETY: nothing writes to it.
            unsafe { libc::close(libc::STDOUT_FILENO) };
            programs::ALL.iter().find(|it| it.0 == name).unwrap().1();
        }
        _ => {
            let can_run = cfg!(target_arch = "x86_64") && rustix::process::geteuid().is_root();
            let trial = |(name, _, moves)| {
                Trial::test(name, move || shuttle(name, moves)).with_ignored_flag(!can_run)
            };
            libtest_mimic::run(&Arguments::from_args(), programs::ALL.map(trial).into()).exit()
        }
    }
}

fn shuttle(program: &str, moves: u32) -> Result<(), Failed> {
    let moves = std::env::var("DRIFTLINE_TWIN_MOVES").unwrap_or(moves.to_string());
    let ((complaints, errors), (one, other)) = (std::io::pipe()?, UnixStream::pair()?);
    let start = |rank, link: UnixStream| {
        Command::new("unshare")
            .args(["--pid", "--mount-proc", "--kill-child"])
            .arg(std::env::current_exe()?)
            .args(["node", rank, program, &moves])
            .stdin(OwnedFd::from(link))
            .stdout(Stdio::inherit())
            .stderr(errors.try_clone()?)
            .spawn()
    };
    let mut nodes = [start("0", one)?, start("1", other)?];
    drop(errors);
    let complaints = std::io::read_to_string(complaints)?;
    let have_succeeded = nodes[0].wait()?.success() & nodes[1].wait()?.success();
    let is_as_expected = match program.starts_with("known_issue") {
        true => complaints.contains("it is in two pieces"),
        false => have_succeeded && complaints.is_empty(),
    };
    if is_as_expected { Ok(()) } else { Err(complaints.into()) }
}
