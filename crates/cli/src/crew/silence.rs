//! Telling the user that a stage's node has stopped answering, and that it answers again.
//!
//! It polls, since a call that waited on a stage's socket would keep that open after the stage's end.

use std::collections::BTreeSet;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftline_client::{Interest, Result};

use super::Member;
use super::home::Home;
use super::portable::Key;
use crate::output;

/// A node reports a peer after 4.4 s, and the user must know within 5 s. A look is read when the next begins.
const LOOK_GAP: Duration = Duration::from_millis(200);

pub struct Silences {
    due: Instant,
    /// On a thread, since this command's own node may be paused.
    look: Option<JoinHandle<Result<Found>>>,
    told: BTreeSet<Key>,
}

struct Found {
    unreachable: BTreeSet<Key>,
    /// A loss ends the report too, and is no news of an answer.
    lost: BTreeSet<Key>,
}

impl Silences {
    pub fn new() -> Self {
        Self { due: Instant::now() + LOOK_GAP, look: None, told: BTreeSet::new() }
    }

    /// Until `look` is due.
    pub fn time_left(&self) -> Duration {
        self.due.saturating_duration_since(Instant::now())
    }

    pub(super) fn look(&mut self, home: &Home, members: &[Member], noun: &str) {
        if !self.time_left().is_zero() {
            return;
        }
        self.due = Instant::now() + LOOK_GAP;
        if let Some(Ok(Ok(found))) = self.look.take_if(|it| it.is_finished()).map(JoinHandle::join)
        {
            self.tell(&found, members, noun);
        }
        self.look.get_or_insert_with(|| {
            let (node, streams, has_told) =
                (home.node.clone(), home.streams.clone(), !self.told.is_empty());
            thread::spawn(move || {
                let unreachable = streams.showing(&node, Interest::Unreachable)?;
                let lost = if has_told { streams.losses_of(&node)? } else { BTreeSet::new() };
                Ok(Found { unreachable, lost })
            })
        });
    }

    fn tell(&mut self, found: &Found, members: &[Member], noun: &str) {
        for (member, number) in members.iter().zip(1..) {
            let Some(key) = member.line.as_ref().map(|it| it.key()) else { continue };
            let who = || format!("{noun} {number} (`{}`)", member.title);
            let node = member.name.as_deref().map_or("its node".into(), |it| format!("node {it}"));
            if found.unreachable.contains(&key) {
                if self.told.insert(key) {
                    output::warning(format_args!("{} waits: {node} does not answer", who()));
                }
            } else if self.told.remove(&key) && !found.lost.contains(&key) {
                output::note(format_args!("driftline: {} goes on: {node} answers again", who()));
            }
        }
    }
}
