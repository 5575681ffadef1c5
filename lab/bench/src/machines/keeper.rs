//! The harness's thread for one machine: it sets the machine up, files what the agent sends, notices
//! a loss of power, and sets it up again when it is back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, Write};
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::fleet::Shared;
use super::protocol::{Finish, Hello, Notes, Setup, Tidings, Used};
use crate::archive::Archive;
use crate::clock::{MILLISECOND, Nanos, SECOND, now};

/// A machine whose power is to be cut is taken for dead after this long without a probe.
const EXPECTED_SILENCE: Nanos = SECOND;
/// Any other fails the run after this long.
const SILENCE_MAX: Nanos = 20 * SECOND;
/// How long an agent may take to start its nodes and answer.
const WELCOME_WITHIN: Nanos = 30 * SECOND;
const NAP: Nanos = 100 * MILLISECOND;

/// What one machine's agents have said in a run.
#[derive(Default)]
pub struct Log {
    pub mtu: u32,
    pub notes: Notes,
    /// For each start of the machine.
    pub used: Vec<Vec<Used>>,
    pub blackout: Option<Blackout>,
    pub crashes: Vec<String>,
}

#[derive(Clone, Debug)]
pub struct Blackout {
    /// When its last probe came.
    pub heard: Nanos,
    /// From when its records are missing, unless they were found when it came back.
    pub unrecorded: Option<Nanos>,
    /// The files that it had begun.
    pub files: Vec<String>,
    /// When we set it up again, and when its nodes were ready.
    pub back: Option<(Nanos, Nanos)>,
}

pub struct Keeper<'a> {
    shared: &'a Shared,
    setup: Setup,
    may_lose_power: bool,
    files: BTreeMap<String, (File, u64)>,
    sent: Nanos,
    log: Log,
}

enum Ending {
    Finished,
    /// The agent cannot be reached, or has fallen silent.
    Lost(io::Error),
}

impl<'a> Keeper<'a> {
    pub fn new(shared: &'a Shared, setup: Setup, may_lose_power: bool) -> Self {
        Self { shared, setup, may_lose_power, files: BTreeMap::new(), sent: 0, log: Log::default() }
    }

    /// Returns when the fleet finishes, or with what went wrong.
    pub fn run(mut self) -> Result<Log, String> {
        loop {
            let (machine, starts) = (self.setup.machine, self.log.used.len());
            let Ending::Lost(error) = self.attend()? else { return Ok(self.log) };
            self.shared.hang_up(machine);
            if self.sent == 0 {
                return Err(format!("{error}; is `driftline machine` running there?"));
            } else if self.log.used.len() > starts {
                self.black_out(&error)?;
            }
            if self.shared.finishing.load(Ordering::Relaxed) {
                return Ok(self.log);
            }
            std::thread::sleep(Duration::from_nanos(NAP));
        }
    }

    fn black_out(&mut self, error: &io::Error) -> Result<(), String> {
        if !std::mem::take(&mut self.may_lose_power) {
            return Err(format!(
                "it was lost ({error}); announce a loss of power with --power-cut"
            ));
        }
        let heard = self.shared.heard(self.setup.machine);
        let files = self.files.keys().cloned().collect();
        self.log.blackout =
            Some(Blackout { heard, unrecorded: Some(self.sent), files, back: None });
        let sizes = self.files.iter().map(|(name, &(_, size))| (name.clone(), size));
        self.setup.resumed = Some(sizes.collect());
        Ok(())
    }

    fn attend(&mut self) -> Result<Ending, String> {
        let (began, starts) = (now(), self.log.used.len());
        let mut wire = match self.shared.dial(self.setup.machine) {
            Ok(wire) => wire,
            Err(error) => return Ok(Ending::Lost(error)),
        };
        wire.send(&Hello::Run(self.setup.clone()));
        let (mut told_to_finish, mut spoke) = (false, began);
        loop {
            let (welcomed, time) = (self.log.used.len() > starts, now());
            let finishing = self.shared.finishing.load(Ordering::Relaxed);
            if finishing && !std::mem::replace(&mut told_to_finish, true) {
                wire.send(&Finish);
            }
            let patience = match () {
                () if !welcomed => {
                    if finishing {
                        0
                    } else {
                        WELCOME_WITHIN
                    }
                }
                () if self.may_lose_power && self.sent > 0 && !finishing => EXPECTED_SILENCE,
                () => SILENCE_MAX,
            };
            if spoke.max(self.shared.heard(self.setup.machine)) + patience < time {
                return Ok(Ending::Lost(io::Error::other("it does not answer")));
            }
            match wire.receive_by(time + NAP) {
                Ok(Some(Tidings::Finished)) => return Ok(Ending::Finished),
                Ok(Some(tidings)) => {
                    self.take(tidings, began)?;
                    spoke = now();
                }
                Ok(None) => {}
                Err(error) => return Ok(Ending::Lost(error)),
            }
        }
    }

    fn take(&mut self, tidings: Tidings, began: Nanos) -> Result<(), String> {
        let log = &mut self.log;
        match tidings {
            Tidings::Welcome { intact, mtu } => {
                log.mtu = mtu;
                log.used.push(Vec::new());
                if let Some(blackout) = log.blackout.as_mut().filter(|_| intact) {
                    blackout.unrecorded = None;
                }
            }
            Tidings::Records { name, bytes } => {
                self.file(name, &bytes)
                    .map_err(|error| format!("cannot keep its history: {error}"))?;
            }
            Tidings::Sent(time) => self.sent = time,
            Tidings::Ready => {
                log.blackout.iter_mut().for_each(|it| it.back = Some((began, now())));
                self.shared.post(self.setup.machine, Ok(()));
            }
            Tidings::Probed(notes) => log.notes.absorb(notes),
            Tidings::Used(used) => log.used.last_mut().into_iter().for_each(|it| it.push(used)),
            Tidings::Overloaded(overloads) => self.shared.add_overloads(overloads),
            Tidings::Crashed(crash) if self.shared.is_up(self.setup.machine) => {
                log.crashes.push(crash)
            }
            Tidings::Crashed(problem) | Tidings::Failed(problem) => return Err(problem),
            Tidings::Finished => {}
        }
        Ok(())
    }

    fn file(&mut self, name: String, bytes: &[u8]) -> io::Result<()> {
        if !Archive::is_name(&name) {
            return Err(io::Error::other(format!("`{name}` is no name for one of its files")));
        }
        let (file, size) = match self.files.entry(name) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let file = File::create_new(self.shared.archive.join(new.key()))?;
                new.insert((file, 0))
            }
        };
        *size += bytes.len() as u64;
        file.write_all(bytes)
    }
}

impl Notes {
    fn absorb(&mut self, later: Self) {
        self.errors.extend(later.errors);
        self.least_transit = self.least_transit.into_iter().chain(later.least_transit).min();
        self.round_trips.extend(later.round_trips);
        self.silences.extend(later.silences);
        if later.offset != 0 {
            (self.offset, self.drift) = (later.offset, later.drift);
        }
    }
}
