//! The source's side of a move: rounds of copying while the program runs, and a last stop that is kept short.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Original;
use crate::memory::{self, PAGE, Ranges, Sender, Tracker};
use crate::state::{Moment, State};
use crate::trace::Thread;
use crate::wire::{self, Answer, CHUNK_PAGES, Order, Outbox};
use crate::witness::{Heard, Tracepoint, Witness};

/// Sending so many in the last stop takes less time than the stop of another round.
const FEW_PAGES: u64 = 96;
/// A program that keeps more than this written is throttled.
const LAST_PAGES_MAX: u64 = 1024;
/// Reading `smaps` for so many pages costs about as much as sending one.
const WALKED_PER_SENT: u64 = 64;
const ROUNDS_MAX: u32 = 12;
/// After this many, a last stop takes as long as it must.
const GIVEN_UP_MAX: u32 = 3;
/// A throttled program runs for this long at a time.
const TURN: Duration = Duration::from_micros(250);
/// It is then held until so many pages have been sent for each that it has written. All its holds together so take
/// a fifteenth longer than one plain copy, and leave a sixteenth for the next round.
const SENT_PER_WRITTEN: u64 = 16;

pub struct Source {
    root: i32,
    external: Vec<String>,
    /// Without this, all pages go in the last stop.
    can_track: bool,
    witness: Option<Witness>,
    /// As of the last stop.
    threads: Vec<(i32, i32)>,
    memories: BTreeMap<i32, Sender>,
    state: Option<State>,
    /// `Original::look` has yet to see the latest change.
    is_look_due: bool,
    outbox: Outbox,
    chunk: Vec<u8>,
    /// How many pages were due after the last round.
    expected_pages: u64,
    given_up: u32,
    /// The program writes pages about as fast as they are sent.
    throttles: bool,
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
    /// Without a `tracepoint`, all state is read again in each stop.
    pub fn new(root: i32, external: Vec<String>, tracepoint: Option<Tracepoint>) -> Self {
        Self {
            root,
            external,
            can_track: Tracker::is_available(),
            witness: tracepoint.map(Witness::new),
            threads: Vec::new(),
            memories: BTreeMap::new(),
            state: None,
            is_look_due: true,
            outbox: Outbox::default(),
            chunk: vec![0; (CHUNK_PAGES * PAGE) as usize],
            expected_pages: 0,
            given_up: 0,
            throttles: false,
            figures: Figures::default(),
        }
    }

    /// Copies in rounds, until little is left or no more is gained. The program runs before and after.
    pub fn copy_ahead(&mut self, original: &mut impl Original) -> io::Result<()> {
        if self.state.is_none() {
            // This spares the stop the opening of most events.
            self.witness
                .iter_mut()
                .for_each(|it| it.watch(Thread(self.root).siblings().into_iter()));
            self.stop_briefly(original, |it, original| {
                it.learn_changes(original).map(|()| it.watch())
            })?;
        }
        for _ in 0..ROUNDS_MAX {
            self.figures.rounds += 1;
            let sent =
                if self.throttles { self.throttled_round(original) } else { self.round(original) }?;
            let is_stuck = self.expected_pages * 2 > sent;
            let is_bearable = self.expected_pages <= LAST_PAGES_MAX;
            let is_done = match self.throttles {
                true => is_stuck || is_bearable,
                false => is_stuck && (is_bearable || !self.can_track),
            };
            if is_done || self.expected_pages <= FEW_PAGES {
                break;
            }
            self.throttles |= is_stuck;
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
        let segments = memory::survey_segments(&mut self.memories)?;
        if !segments.is_empty() {
            let owned: u64 = self.memories.values().map(Sender::owned_pages).sum();
            self.outbox.post(&Order::Size(owned + self.due_pages() - cost))?;
            self.outbox.post(&Order::Segments(segments))?;
        }
        self.figures.last_pages = self.due_pages();
        let chunks = &mut self.take_chunks();
        self.send_pages(original, chunks, Sender::read_held, u64::MAX)?;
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
    fn round(&mut self, original: &mut impl Original) -> io::Result<u64> {
        if self.memories.values().any(Sender::has_untracked_area) {
            self.stop_briefly(original, |it, _| it.cover_again())?;
        }
        let due = self.survey_running(true)?;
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
        self.send_pages(original, chunks, Sender::read, u64::MAX)?;
        self.end_round(original).map(|()| due)
    }

    /// The same, with the program held for all but its turns.
    fn throttled_round(&mut self, original: &mut impl Original) -> io::Result<u64> {
        let (mut due, mut chunks, mut faults) = (0, None, 0);
        loop {
            let stop = self.stop_briefly(original, |it, original| {
                if chunks.is_none() {
                    it.learn_changes(original)?;
                    it.cover_again()?;
                    due = it.survey_running(true)?;
                    it.prepare_release(original)?;
                    faults = it.faults();
                }
                let chunks = chunks.get_or_insert_with(|| it.take_chunks());
                let before = std::mem::replace(&mut faults, it.faults());
                let owed = SENT_PER_WRITTEN * faults.saturating_sub(before);
                it.send_pages(original, chunks, Sender::read, owed.max(CHUNK_PAGES))?;
                if chunks.len() == 0 { it.end_round(original) } else { Ok(()) }
            })?;
            self.figures.throttled += stop;
            if std::mem::take(&mut self.is_look_due) {
                original.look(false)?;
            }
            if chunks.as_ref().is_some_and(|it| it.len() == 0) {
                return Ok(due);
            }
            std::thread::sleep(TURN);
        }
    }

    fn cover_again(&self) -> io::Result<()> {
        self.memories.values().try_for_each(Sender::cover_again)
    }

    /// The first write to each protected page is one of these.
    fn faults(&self) -> u64 {
        let of = |&pid: &i32| {
            let stat = Thread(pid).text("../../stat");
            stat.rsplit(')').next()?.split_whitespace().nth(7)?.parse::<u64>().ok()
        };
        self.memories.keys().filter_map(of).sum()
    }

    fn end_round(&mut self, original: &mut impl Original) -> io::Result<()> {
        self.outbox.post(&Order::Confirm)?;
        self.outbox.flush(original)?;
        wire::receive::<Answer>(original)?.map_err(io::Error::other)?;
        self.survey_running(false).map(|due| self.expected_pages = due)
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
        }
        self.watch();
        Ok(())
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
        for process in threads.chunk_by(|one, next| one.0 == next.0).filter(|it| is_living(it[0].0))
        {
            let mut heard =
                Heard { is_anything_possible: self.witness.is_none(), ..Heard::default() };
            if let Some(witness) = &mut self.witness {
                process.iter().for_each(|it| witness.hear(Thread(it.1), &mut heard));
            }
            has_new_state |= heard.is_anything_possible || heard.has_changed_state;
            match self.memories.entry(process[0].0) {
                Entry::Occupied(mut memory) => {
                    memory.get_mut().hear(original, &heard)?;
                    has_new_flags |= !memory.get().knows_flags();
                }
                Entry::Vacant(place) => {
                    place.insert(Sender::new(original, Thread(process[0].0), self.can_track)?);
                }
            }
        }
        if self.state.is_none() {
            self.outbox.post(&Order::Vdso(crate::vdso::digest()))?;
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
    fn survey_running(&mut self, protects: bool) -> io::Result<u64> {
        self.survey(|it| {
            it.survey(protects).or_else(|why| it.is_ending().then_some(None).ok_or(why))
        })
    }

    fn survey_held(&mut self) -> io::Result<u64> {
        self.survey(|it| it.survey(false))
    }

    fn survey(
        &mut self,
        survey: impl Fn(&mut Sender) -> io::Result<Option<memory::Layout>>,
    ) -> io::Result<u64> {
        for (&pid, memory) in &mut self.memories {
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

    /// Until none is left, or `enough` have gone.
    fn send_pages(
        &mut self,
        original: &mut impl Original,
        chunks: &mut Chunks,
        read: fn(&mut Sender, &Ranges, &mut [u8]) -> Ranges,
        enough: u64,
    ) -> io::Result<()> {
        let before = self.figures.pages;
        while self.figures.pages - before < enough
            && let Some((pid, wanted)) = chunks.next()
        {
            let memory = self.memories.get_mut(&pid).expect("no change was learnt since");
            let pages = read(memory, &wanted, &mut self.chunk);
            let count = pages.pages();
            self.figures.pages += count;
            self.outbox.post(&Order::Pages(pid, pages))?;
            self.outbox.append(&self.chunk[..(count * PAGE) as usize]);
            self.outbox.flush(original)?;
        }
        Ok(())
    }
}

/// Pages that are to be sent, with their processes.
type Chunks = std::vec::IntoIter<(i32, Ranges)>;
