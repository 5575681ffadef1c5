//! A program's own sockets move with it. The programs and their peers are in `cases.py`.

mod connections;
mod differences;
mod endings;
mod fifos;
mod local;
mod losses;
mod passing;
mod sequences;
mod servers;
mod sharing;
mod unix;

use std::process::Command;

use rustix::process::Signal;

use super::sandbox::{eventually, text};
use super::{Ended, Job, Rig, as_nobody};

const COMMAND: &str = "/usr/bin/python3 cases.py";

/// An ordinary user's stage, and its peer outside the cluster.
struct Case<'a> {
    rig: &'a Rig,
    job: Job,
    peer: Job,
    /// The node that the stage was on when it last asked to leave.
    left: String,
}

impl<'a> Case<'a> {
    /// `arguments` are those of `cases.py`.
    fn start(rig: &'a Rig, flags: &str, arguments: &str) -> Self {
        let mut run = as_nobody(rig, &format!("run {flags}"));
        rig.write("cases.py", include_str!("cases.py"));
        let mut peer = Command::new("sh");
        peer.args(["-c", &format!("exec {COMMAND} {arguments} peer")]).current_dir(rig.path());
        let mut peer = Job::start(&mut peer);
        assert_eq!(peer.read_line(), "ready", "{}", peer.last_words());
        let job = Job::start(run.arg(format!("{COMMAND} {arguments}")).env_remove("TMPDIR"));
        Self { rig, job, peer, left: String::new() }
    }

    fn node(&self) -> String {
        self.rig.stage(COMMAND)["node"].as_str().unwrap().to_owned()
    }

    /// Does what the stage asks, until it ends or waits to be looked at.
    fn attend(&mut self) {
        let rig = self.rig;
        loop {
            let line = self.job.read_line();
            match line.split_once(' ').unwrap_or((&line, "")) {
                ("move", count) => (0..count.parse().unwrap()).for_each(|_| self.move_once()),
                ("stay", why) => rig.fails(&rig.move_command(COMMAND), 1, &[why]),
                ("isolate" | "leave", _) => {
                    self.left = self.node();
                    rig.move_to_empty_node(COMMAND);
                }
                ("kill", _) => {
                    let is_saved = |it: &serde_json::Value| {
                        it["outbox_bytes"] == 0
                            || it["queued_bytes"] != 0 && it["blocked"].is_null()
                    };
                    eventually("all is saved", || rig.list("streams").iter().all(is_saved));
                    rig.signal_node(&self.left, Signal::KILL);
                }
                ("look" | "", _) => return,
                _ => panic!("it said {line}"),
            }
            self.job.feed(b"\n");
        }
    }

    /// A program that keeps making connections is sometimes found halfway through one.
    fn move_once(&self) {
        eventually("it moves", || {
            assert!(!self.job.logger.is_finished(), "{}", self.job.last_words());
            let output = self.rig.run(&self.rig.move_command(COMMAND));
            let why = text(&output.stderr);
            assert!(
                output.status.success()
                    || ["has connected", "yet to accept"].iter().any(|it| why.contains(it)),
                "{why}"
            );
            output.status.success()
        });
    }

    fn go_on(&mut self) {
        self.job.feed(b"\n");
        self.attend();
    }

    #[track_caller]
    fn finish(self, status: i32) -> Ended {
        let ended = self.job.finish();
        ended.expect(status, &[]);
        self.peer.finish().expect(0, &[]);
        eventually("no anchor is left", || self.rig.list("ps").is_empty());
        ended
    }
}

/// Runs the case over each of these families of addresses.
#[track_caller]
fn holds(rig: &Rig, case: &str, families: &str) {
    for family in families.split(' ') {
        println!("{case} {family}");
        let mut case = Case::start(rig, "", &format!("{case} {family}"));
        case.attend();
        case.finish(0);
    }
}

/// Its CRIU is not that of `scripts/install-criu`, so the filter reports no call on a client's sockets. Twins make its moves.
fn cluster_with_unheard_sockets() -> Rig {
    Rig::with(|sandbox| {
        let mut up = sandbox.command("up --detach --nodes 5");
        up.env("DRIFTLINE_CRIU", "/bin/false");
        up
    })
}

fn cluster(flags: &str) -> Rig {
    Rig::with(|sandbox| sandbox.command(&format!("up --detach --users everyone {flags}")))
}
