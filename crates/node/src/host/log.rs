//! The log of programs' starts and moves: who ran what, and from which node it came.
//!
//! Processes that run only inside the node, such as a benchmark's, are not in it.

use std::time::Duration;

use driftline_arbiter::Ration;
use driftline_core::{MoveRefusal, ProcessId};
use rustc_hash::FxHashMap;
use tracing::{debug, info};

use super::process::Process;

/// For each user, so that none can fill the disk, or push another's lines out of the log.
const LINES_AT_ONCE: u32 = 200;
const LINE_GAP: Duration = Duration::from_millis(100);
const USERS_KEPT: usize = 4096;

pub(super) enum Change<'a> {
    Started,
    Arrived,
    Left,
    Stayed(&'a MoveRefusal),
}

/// For each user, a rate limiter and how many lines it has held back since the last one.
#[derive(Default)]
pub(super) struct Log(FxHashMap<u32, (Ration, u64)>);

impl Log {
    pub fn note(&mut self, id: ProcessId, process: &Process, change: Change) {
        let passport = &process.passport;
        // A client that has connected by itself was not started by the node.
        let was_started = process.has_been_launched || !matches!(change, Change::Started);
        if !passport.stands_for_a_program() || !passport.started || !was_started {
            return;
        }
        let from = process.came_from.as_deref();
        let to = process.bound_for.as_ref().and_then(|(_, name)| name.as_deref());
        let (what, from, to, reason) = match change {
            Change::Started => ("started a program", from, None, None),
            Change::Arrived => ("a program has arrived", from, None, None),
            Change::Left => ("a program has left", None, to, None),
            Change::Stayed(why) => {
                ("a program's move was refused", None, to, Some(why.to_string()))
            }
        };
        if self.0.len() > USERS_KEPT {
            self.0.clear();
        }
        // The rest of a command line, like the value of an assignment before it, may be a secret.
        let command = passport.command.trim_start().split([' ', '\t', '\n', '=']).next();
        let user = passport.owner.uid;
        let way =
            process.way().filter(|_| matches!(change, Change::Arrived)).map(ToString::to_string);
        let fresh = || (Ration::new(LINES_AT_ONCE, LINE_GAP), 0);
        let (ration, held_back) = self.0.entry(user).or_insert_with(fresh);
        if ration.allows_one() {
            let unlogged = Some(std::mem::take(held_back)).filter(|&count| count > 0);
            info!(target: "driftline::programs", process = %id, user, from, to, command, reason, way, unlogged, "{what}");
        } else {
            *held_back += 1;
            debug!(target: "driftline::programs", process = %id, user, from, to, command, reason, way, "{what}");
        }
    }
}
