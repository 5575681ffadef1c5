//! The source's side of a move: rounds of copying while the program runs, and a last stop that is kept short.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Original;
use crate::memory::{self, PAGE, Ranges, Sender, Tracker};
use crate::procfs::field;
use crate::state::{Moment, State};
use crate::trace::Thread;
use crate::wire::{self, Answer, CHUNK_PAGES, Order, Outbox};
use crate::witness::{Heard, Witness};

/// Sending so many in the last stop takes less time than the stop of another round.
const FEW_PAGES: u64 = 96;
/// A program that keeps more than this written is throttled.
const LAST_PAGES_MAX: u64 = 1024;
/// Reading `smaps` for so many pages costs about as much as sending one.
const WALKED_PER_SENT: u64 = 64;
/// To read more than this only in stops would hold a program up for too long: 1.5 s for each GiB.
const SHY_BYTES_MAX: u64 = 32 << 20;
const ROUNDS_MAX: u32 = 12;
/// After this many, a last stop takes as long as it must.
const GIVEN_UP_MAX: u32 = 3;
/// A throttled program is held for the first of these at a time, and runs for the second.
const THROTTLE: [Duration; 2] = [Duration::from_millis(2), Duration::from_micros(250)];

pub struct Source {
    root: i32,
    external: Vec<String>,
    /// Without this, all pages go in the last stop.
    can_track: bool,
    witness: Option<Witness>,
    /// As of the last stop.
    threads: Vec<(i32, i32)>,
    memories: BTreeMap<i32, Sender>,
    /// The processes that are read only in stops. See `Original::keeps_file_busy`.
    shy: BTreeSet<i32>,
    state: Option<State>,
    /// `Original::look` has yet to see the latest change.
    is_look_due: bool,
    outbox: Outbox,
    chunk: Vec<u8>,
    /// How many pages were due after the last round.
    expected_pages: u64,
    given_up: u32,
    figures: Figures,
}

pub enum Stop {
    /// The program is to be released, for more rounds.
    TooLong,
    /// If it `is_unchanged`, what `Original::look` has found still holds.
    Ready { is_unchanged: bool },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    pub rounds: u32,
    pub pages: u64,
    pub last_pages: u64,
    /// All the stops before the last, with those for throttling.
    pub stops: Duration,
    pub longest_stop: Duration,
    pub throttled: Duration,
}

impl std::fmt::Display for Figures {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [all, longest, throttled] =
            [self.stops, self.longest_stop, self.throttled].map(|it| it.as_secs_f64() * 1e3);
        write!(f, "{} of {} pages in the freeze; ", self.last_pages, self.pages)?;
        write!(f, "earlier stops of {all:.1} ms, the longest {longest:.1} ms")?;
        if throttled > 0.0 { write!(f, "; throttled for {throttled:.1} ms") } else { Ok(()) }
    }
}

impl Source {
    /// `external` names the open files for which the target has others, such as `pipe:[7]` or `file[1a:2]`.
    pub fn new(root: i32, external: Vec<String>) -> Self {
        Self {
            root,
            external,
            can_track: Tracker::is_available(),
            witness: Witness::new().ok(),
            threads: Vec::new(),
            memories: BTreeMap::new(),
            shy: BTreeSet::new(),
            state: None,
            is_look_due: true,
            outbox: Outbox::default(),
            chunk: vec![0; (CHUNK_PAGES * PAGE) as usize],
            expected_pages: 0,
            given_up: 0,
            figures: Figures::default(),
        }
    }

    /// The first `new` on a machine waits for every processor, which takes tens of milliseconds. None does while
    /// some process has the result of this.
    pub fn prepare_machine() -> Option<std::fs::File> {
        Witness::new().ok().map(|it| it.first)
    }

    /// Whoever closes this last may wait for every processor, which takes about 0.1 s.
    pub fn slow_to_close(&self) -> Option<&std::fs::File> {
        self.witness.as_ref().map(|it| &it.first)
    }

    /// Copies in rounds, until little is left or no more is gained. The program runs before and after.
    pub fn copy_ahead(&mut self, original: &mut impl Original) -> io::Result<()> {
        if self.state.is_none() {
            // This spares the stop the opening of most events.
            let threads = original.threads()?;
            self.witness.iter_mut().for_each(|it| it.watch(threads.iter().map(|it| Thread(it.1))));
            self.stop_briefly(original, |it, original| {
                it.learn_changes(original)?;
                it.find_shy(original);
                it.cover();
                it.watch();
                Ok(())
            })?;
        }
        let mut throttles = false;
        for _ in 0..ROUNDS_MAX {
            let sent = self.round(original, throttles)?;
            self.expected_pages = self.survey_running(original, false)?;
            let is_stuck = self.expected_pages * 2 > sent;
            let is_hopeless = throttles || !self.can_track || self.expected_pages <= LAST_PAGES_MAX;
            if self.expected_pages <= FEW_PAGES || is_stuck && is_hopeless {
                break;
            }
            throttles |= is_stuck;
        }
        self.outbox.flush(original)
    }

    /// Sends the last mappings and pages, unless that would take too long. The program must be held.
    pub fn catch_up(&mut self, original: &mut impl Original) -> io::Result<Stop> {
        self.learn_changes(original)?;
        let may_give_up = self.can_track && self.given_up < GIVEN_UP_MAX;
        let allowed = LAST_PAGES_MAX.max(2 * self.expected_pages);
        let unknown =
            self.memories.values().filter(|it| !it.knows_flags() && self.witness.is_some());
        let walk = unknown.map(Sender::owned_pages).sum::<u64>() / WALKED_PER_SENT;
        let cost = if may_give_up && walk > allowed { walk } else { self.survey_held()? };
        if may_give_up && cost > allowed {
            self.given_up += 1;
            self.prepare_release(original)?;
            return Ok(Stop::TooLong);
        }
        self.figures.last_pages = self.due_pages();
        let chunks = &mut self.take_chunks();
        self.send_pages(original, chunks, Sender::read_held, Duration::MAX)?;
        if self.due_pages() > 0 {
            return Err(io::Error::other("it has a page that cannot be read"));
        }
        Ok(Stop::Ready { is_unchanged: !self.is_look_due })
    }

    /// Sends the rest, and awaits no answer. The program must have been held since `Stop::Ready`.
    pub fn finish(
        &mut self,
        original: &mut impl Original,
        external: Vec<String>,
    ) -> io::Result<Figures> {
        let state = self.state.as_ref().expect("it has caught up");
        self.outbox.post(&Order::Finish)?;
        self.outbox.post(&Moment::read(original, state, &external)?)?;
        self.outbox.flush(original).map(|()| self.figures)
    }

    /// Returns how many pages it has sent, once the twin has them.
    fn round(&mut self, original: &mut impl Original, throttles: bool) -> io::Result<u64> {
        self.figures.rounds += 1;
        if self.memories.iter().any(|(pid, it)| !self.shy.contains(pid) && it.has_uncovered_area())
        {
            self.stop_briefly(original, |it, _| {
                it.cover();
                Ok(())
            })?;
        }
        let due = self.survey_running(original, true)?;
        self.outbox.flush(original)?;
        // A direct read pins its pages first and fills them later, unseen. No thread stops until its read
        // is over, so after this stop every pin that is older than the protection has gone.
        self.stop_briefly(original, |it, original| {
            it.learn_changes(original)?;
            it.prepare_release(original)
        })?;
        if std::mem::take(&mut self.is_look_due) {
            original.look(false)?;
        }
        let chunks = &mut if self.can_track { self.take_chunks() } else { Chunks::default() };
        let mut released_at = Instant::now();
        while throttles && chunks.len() > 0 {
            let send = |it: &mut Self, original: &mut _| {
                // Else most of a round could go to waiting for a program that is slow to stop.
                let time = THROTTLE[0].max(released_at.elapsed());
                it.send_pages(original, chunks, Sender::read, time)?;
                released_at = Instant::now();
                Ok(())
            };
            let stop = self.stop_briefly(original, send)?;
            self.figures.throttled += stop;
            // Nothing is sent meanwhile, as on a slow link that would let it run for far longer.
            std::thread::sleep(THROTTLE[1]);
        }
        let (shy, others): (Vec<_>, Vec<_>) = chunks.partition(|it| self.shy.contains(&it.0));
        for batch in shy.chunks((LAST_PAGES_MAX / CHUNK_PAGES) as usize) {
            self.stop_briefly(original, |it, _| {
                batch.iter().try_for_each(|(pid, pages)| it.post_pages(*pid, pages, Sender::read))
            })?;
            self.outbox.flush(original)?;
        }
        self.send_pages(original, &mut others.into_iter(), Sender::read, Duration::MAX)?;
        self.outbox.post(&Order::Confirm)?;
        self.outbox.flush(original)?;
        wire::receive::<Answer>(original)?.map(|()| due).map_err(io::Error::other)
    }

    /// Returns how long the stop was.
    fn stop_briefly<O: Original>(
        &mut self,
        original: &mut O,
        work: impl FnOnce(&mut Self, &mut O) -> io::Result<()>,
    ) -> io::Result<Duration> {
        let began = Instant::now();
        original.hold().and_then(|()| work(self, original)).and(original.release())?;
        let stop = began.elapsed();
        self.figures.stops += stop;
        self.figures.longest_stop = stop.max(self.figures.longest_stop);
        Ok(stop)
    }

    fn prepare_release(&mut self, original: &mut impl Original) -> io::Result<()> {
        if self.is_look_due {
            original.look(true)?;
            self.find_shy(original);
        }
        self.watch();
        Ok(())
    }

    fn find_shy(&mut self, original: &impl Original) {
        let mut room = SHY_BYTES_MAX;
        let fits = |&pid: &i32| {
            let status = Thread(pid).text("status");
            let size = field(&status, "RssAnon:").and_then(|it| it.parse::<u64>().ok());
            room.checked_sub(size.unwrap_or(0) << 10).inspect(|&left| room = left).is_some()
        };
        let all = self.memories.keys().copied();
        self.shy = all.filter(|&it| original.keeps_file_busy(Thread(it))).filter(fits).collect();
    }

    fn cover(&mut self) {
        self.memories.values_mut().for_each(Sender::cover);
    }

    fn watch(&mut self) {
        if let Some(witness) = &mut self.witness {
            let living = self.threads.iter().filter(|it| self.memories.contains_key(&it.0));
            witness.watch(living.map(|it| Thread(it.1)));
        }
    }

    /// The program must be held.
    fn learn_changes(&mut self, original: &mut impl Original) -> io::Result<()> {
        let (threads, known) = (original.threads()?, self.memories.len());
        let is_living = |pid: i32| threads.contains(&(pid, pid)) && Thread(pid).mask().is_some();
        self.memories.retain(|&pid, memory| is_living(pid) && !memory.is_gone());
        let (mut has_new_state, mut has_new_flags) =
            (threads != self.threads || self.memories.len() != known, false);
        let mut newborn = Vec::new();
        for process in threads.chunk_by(|one, next| one.0 == next.0).filter(|it| is_living(it[0].0))
        {
            let has_same_threads =
                self.threads.iter().filter(|it| it.0 == process[0].0).eq(process);
            let is_anything_possible = self.witness.is_none() || !has_same_threads;
            let mut heard = Heard { is_anything_possible, ..Heard::default() };
            if let Some(witness) = &mut self.witness {
                process.iter().for_each(|it| witness.hear(Thread(it.1), &mut heard));
            }
            has_new_state |= heard.is_anything_possible || heard.has_changed_state;
            match self.memories.get_mut(&process[0].0) {
                Some(memory) => {
                    memory.hear(original, &heard)?;
                    has_new_flags |= !memory.knows_flags();
                }
                None => newborn.push(Thread(process[0].0)),
            }
        }
        let own = original.own_files().cloned();
        let memories = original
            .inject_all(&newborn, |all| Sender::new_all(all, self.can_track, own.as_ref()))?;
        self.memories.extend(newborn.iter().map(|it| it.0).zip(memories));
        if self.state.is_none() {
            self.outbox.post(&Order::Vdso(memory::vdso_digest()?))?;
        }
        if has_new_state || self.state.is_none() {
            let state = State::read(original, self.root, &threads, &self.external)?;
            self.outbox.post(&Order::State)?;
            self.outbox.post(self.state.insert(state))?;
        }
        self.threads = threads;
        self.is_look_due |= has_new_state || has_new_flags;
        Ok(())
    }

    /// Returns how many pages are due. A process that has just ended is left for the next stop to notice.
    fn survey_running(&mut self, original: &mut impl Original, protects: bool) -> io::Result<u64> {
        let survey = |it: &mut Sender| {
            it.survey(protects).or_else(|why| it.is_ending().then_some(None).ok_or(why))
        };
        let shy = self.shy.clone();
        if !shy.is_empty() {
            let survey = |it: &mut Sender| {
                if protects {
                    it.cover();
                }
                survey(it)
            };
            self.stop_briefly(original, |it, _| {
                it.survey(|pid| shy.contains(pid), survey).map(drop)
            })?;
        }
        self.survey(|pid| !shy.contains(pid), survey)
    }

    fn survey_held(&mut self) -> io::Result<u64> {
        self.survey(|_| true, |it| it.survey(false))
    }

    fn survey(
        &mut self,
        is_wanted: impl Fn(&i32) -> bool,
        survey: impl Fn(&mut Sender) -> io::Result<Option<memory::Layout>>,
    ) -> io::Result<u64> {
        for (&pid, memory) in self.memories.iter_mut().filter(|it| is_wanted(it.0)) {
            if let Some(layout) = survey(memory)? {
                self.outbox.post(&Order::Layout(pid, layout.into()))?;
            }
        }
        self.outbox.post(&Order::Size(self.memories.values().map(Sender::owned_pages).sum()))?;
        Ok(self.due_pages())
    }

    fn due_pages(&self) -> u64 {
        self.memories.values().map(Sender::due_pages).sum()
    }

    fn take_chunks(&mut self) -> Chunks {
        let of = |(&pid, memory): (&i32, &mut Sender)| {
            memory.take_due().chunks(CHUNK_PAGES).into_iter().map(move |it| (pid, it))
        };
        Vec::from_iter(self.memories.iter_mut().flat_map(of)).into_iter()
    }

    /// Until none is left, or the time is up.
    fn send_pages(
        &mut self,
        original: &mut impl Original,
        chunks: &mut Chunks,
        read: Reader,
        time: Duration,
    ) -> io::Result<()> {
        let began = Instant::now();
        while began.elapsed() < time
            && let Some((pid, wanted)) = chunks.next()
        {
            self.post_pages(pid, &wanted, read)?;
            self.outbox.flush(original)?;
        }
        Ok(())
    }

    fn post_pages(&mut self, pid: i32, wanted: &Ranges, read: Reader) -> io::Result<()> {
        let memory = self.memories.get_mut(&pid).expect("no change was learnt since");
        let pages = read(memory, wanted, &mut self.chunk);
        let count = pages.pages();
        self.figures.pages += count;
        self.outbox.post(&Order::Pages(pid, pages))?;
        self.outbox.append(&self.chunk[..(count * PAGE) as usize]);
        Ok(())
    }
}

type Reader = fn(&mut Sender, &Ranges, &mut [u8]) -> Ranges;
/// Pages that are to be sent, with their processes.
type Chunks = std::vec::IntoIter<(i32, Ranges)>;
