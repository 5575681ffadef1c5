//! All that the kernel keeps for a stage besides its memory: reading it, and giving it to a twin.
//!
//! Only what is known to be carried is admitted. Anything else fails with a reason, and the move is left
//! to CRIU, as far as `portrait` allows. The warden carries the general registers, the signal masks, the rest of each interrupted
//! call, and the settings that CRIU would drop too.

mod builder;
mod descriptors;
mod events;
mod family;
mod keys;
mod oddities;
mod openings;
mod overruns;
mod pairs;
mod pipes;
mod portrait;
mod process;
mod processor;
mod sharing;
mod signal_watcher;
mod signals;
mod task;
mod tickers;
mod timers;

use std::fmt::Display;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

pub use self::builder::Builder;
use self::descriptors::Tables;
use self::family::Family;
use self::openings::Openings;
pub use self::overruns::Overruns;
pub use self::pipes::ReaderlessPipes;
pub use self::portrait::Portrait;
use self::process::{Process, ProcessMoment};
use self::processor::Processor;
use crate::Original;
use crate::script::{Outcome, Script};
use crate::trace::Thread;

/// Has a held thread run a script.
pub type Run<'a> = &'a mut dyn FnMut(Thread, &Script) -> io::Result<Outcome>;

/// What only a call of the program's can change.
#[derive(Serialize, Deserialize)]
pub struct State {
    processor: Processor,
    family: Family,
    tables: Tables,
    /// The living members of the family, in its order.
    processes: Vec<Process>,
}

/// What harmless calls, time, signals and outsiders change too, and so is read in the last stop.
#[derive(Serialize, Deserialize)]
pub struct Moment {
    openings: Openings,
    processes: Vec<ProcessMoment>,
}

impl State {
    /// The stage must be held. Each of the `threads` comes after its process.
    pub fn read(
        original: &mut impl Original,
        root: i32,
        threads: &[(i32, i32)],
        external: &[String],
    ) -> io::Result<Self> {
        let family = Family::read(root, threads, &mut injecting(original))?;
        sharing::check_usual(family.living().map(|it| &it.threads[..]))?;
        let tables = Tables::read(family.living().map(|it| it.first), external)?;
        // This spares the rounds of a move that would be refused in the end.
        Openings::read(original, &tables, None)?;
        let processes = Process::read_all(original, family.living(), &tables)?;
        Ok(Self { processor: Processor::here(), family, tables, processes })
    }
}

impl Moment {
    /// The stage must be held, and must have made only harmless calls since `state` was read.
    pub fn read(
        original: &mut impl Original,
        state: &State,
        external: &[String],
    ) -> io::Result<Self> {
        let openings = Openings::read(original, &state.tables, Some(external))?;
        let processes = state.processes.iter().map(|it| ProcessMoment::read(original, it));
        Ok(Self { openings, processes: processes.collect::<io::Result<_>>()? })
    }
}

fn injecting(original: &mut impl Original) -> impl FnMut(Thread, &Script) -> io::Result<Outcome> {
    |thread, script| original.inject(thread, |it| it.run(script))
}

/// `what` completes a sentence about the thread's program.
fn refusal(thread: Thread, what: impl Display) -> io::Error {
    io::Error::other(format!("`{}` {what}", thread.text("comm").trim_end()))
}

fn require(holds: bool, thread: Thread, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(refusal(thread, otherwise)) }
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the parts of its state do not fit together")
}

/// Whether a link in `/proc` says that its file has lost that name.
fn is_deleted(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().ends_with(b" (deleted)")
}

fn readiness(file: &OwnedFd) -> io::Result<PollFlags> {
    let mut watched = [PollFd::new(file, PollFlags::IN | PollFlags::PRI | PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut watched, Some(&Timespec::default())))?;
    Ok(watched[0].revents())
}

/// The rest of the line that starts with `name`, or nothing.
fn line<'a>(text: &'a str, name: &str) -> &'a str {
    text.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim()
}

/// The number on the line that starts with `name`.
fn number(text: &str, name: &str, radix: u32) -> io::Result<u64> {
    u64::from_str_radix(line(text, name), radix)
        .map_err(|_| io::Error::other(format!("the kernel does not show its `{name}`")))
}
