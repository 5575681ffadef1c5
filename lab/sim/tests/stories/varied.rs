//! A pipe or a FIFO whose writer may go on, and whose readers borrow, move and pass their ends, while
//! nodes drain and the arbiter fails. Faults aim at the steps of moves too, and so leave some in doubt.

use bytes::Bytes;
use driftline_sim::FIRST_BACKLOG;
use driftline_sim::{FaultId, Impairment};
use fastrand::Rng;

use crate::account::{Account, Take, WORD, read_to_the_end};
use crate::support::*;

/// The steps that faults aim at.
const STEPS: [Mark; 9] = [
    Mark::Swapped,
    Mark::StandbySeeded,
    Mark::StandbyDemoted,
    Mark::StandbyWon,
    Mark::StandbyLost,
    Mark::HolderWon,
    Mark::HolderDeposed,
    Mark::HolderGaveUp,
    Mark::Unshared,
];

/// By then the arbiter has dropped the first era for its age.
const FIRST_ERA_FORGOTTEN: Micros = 180 * SECOND;

struct Story {
    s: Scenario,
    rng: Rng,
    kind: Kind,
    /// The numbers from which its calls are drawn, and its faults.
    repertoire: [Vec<u8>; 2],
    /// The machines that hold the stream or stand by, once for each copy, as of so much of the log.
    copies: (Vec<Machine>, usize),
    inbox: InboxId,
    writer: Option<End>,
    /// The first was saved before any fault.
    writes: Vec<(CallId, Bytes)>,
    readers: Vec<End>,
    takes: Vec<Take>,
    /// The datagram socket to which reading ends are passed.
    mailbox: End,
    /// Each first reader's way to it.
    senders: Vec<End>,
    passes: Vec<(CallId, Bytes)>,
    /// The calls that may bring their processes new reading ends.
    openings: Vec<(ProcessId, CallId)>,
    /// Ends that came in a message which was not saved. Nothing is owed to them.
    unsaved: Vec<(End, CallId)>,
    faults: Vec<FaultId>,
    /// The frames that are held up.
    delays: Vec<Frames>,
    /// How many writes had been saved when the first fault struck.
    saved_before_faults: Option<usize>,
    has_closed_reader: bool,
    has_died: bool,
    has_switched_off: bool,
    has_forgotten: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Varied,
    /// It is longer, on fewer machines, and keeps to some kinds of calls and faults, so that rare series of
    /// those come up. A node that is left with the only copy may die at that instant.
    Harsh,
    /// Nodes and links are only slow, so every election is needless. Any report of a loss fails it.
    Faultless,
}

pub fn story(kind: Kind, seed: u64) -> Result<(), String> {
    let mut story = Story::new(kind, seed);
    for _ in 0..story.rng.usize(4..if kind == Kind::Varied { 16 } else { 40 }) {
        story.take_new_readers();
        let happened = match kind {
            _ if story.rng.bool() => story.act(),
            Kind::Varied | Kind::Harsh => story.strike(),
            Kind::Faultless => story.delay(),
        };
        if happened.is_some() {
            story.let_time_pass();
        }
    }
    story.heal();
    story.judge()
}

fn fifo(end: Direction) -> Request {
    Request::OpenFifo { name: "jobs".into(), end }
}

impl Story {
    fn new(kind: Kind, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let machines = rng.usize(3..if kind == Kind::Varied { 7 } else { 6 });
        let lossless = kind == Kind::Faultless;
        let mut setup = Setup {
            seed,
            limits: crate::limits(seed),
            lossless,
            random_ids: true,
            ..Setup::plain(machines)
        };
        setup.conditions.latency = MS..=rng.u64(1..4) * MS;
        if seed >= FIRST_BACKLOG {
            setup.limits.backlog_percent = 0;
        }
        let mut s = Scenario::with(setup);
        let [near, far, post] = [(); 3].map(|()| rng.usize(..machines));
        let (writer, first) = match rng.bool() {
            true => s.pipe(far, near),
            false => (s.open(far, fifo(Direction::Write)), s.open(near, fifo(Direction::Read))),
        };
        let inbox = s.node(near).references()[0].inbox;
        let mut readers = vec![first];
        readers.extend((0..rng.usize(..3)).map(|_| s.share(first, rng.usize(..machines))));
        let mailbox = s.open(post, Request::BindDatagram { name: "mail".into() });
        let senders = Vec::from_iter(readers.iter().map(|reader| {
            let call = s.start(reader.process, Request::Connect { name: "mail".into() });
            s.opened(reader.process, call)
        }));
        let (writes, takes, passes, openings, unsaved, faults) = Default::default();
        let repertoire = [16, 20].map(|count| {
            Vec::from_iter((0..count).filter(|_| kind == Kind::Varied || rng.u8(..5) < 3))
        });
        let mut story = Self {
            s,
            rng,
            kind,
            repertoire,
            copies: Default::default(),
            inbox,
            writer: Some(writer),
            writes,
            readers,
            takes,
            mailbox,
            senders,
            passes,
            openings,
            unsaved,
            faults,
            delays: Vec::new(),
            saved_before_faults: None,
            has_closed_reader: false,
            has_died: false,
            has_switched_off: false,
            has_forgotten: false,
        };
        let write = story.send(writer, 8 * WORD, vec![]);
        story.s.result(write.0).unwrap();
        story.writes.push(write);
        if kind != Kind::Varied && story.rng.u8(..3) == 0 {
            let call = story.s.start_read(first, 8 * WORD as u32);
            story.takes.push(Take {
                reader: first,
                call,
                words: 8,
                is_loan: false,
                give_back: None,
            });
        }
        story.s.run(2 * SECOND);
        story
    }

    fn send(&mut self, to: End, len: usize, pass: Vec<Descriptor>) -> (CallId, Bytes) {
        let data = self.s.payload(len);
        let request =
            Request::Write { to: to.descriptor, data: data.clone(), pass, chained: false };
        (self.s.start(to.process, request), data)
    }

    /// Has a process do something, if it can.
    fn act(&mut self) -> Option<()> {
        let choice = *self.rng.choice(&self.repertoire[0])?;
        let end = match choice {
            0..3 => self.writer?,
            3..5 => self.mailbox,
            _ => *self.rng.choice(&self.readers)?,
        };
        let End { process, descriptor } = Some(end).filter(|it| self.s.can_act(it.process))?;
        let mut open = |request| self.openings.push((process, self.s.start(process, request)));
        match choice {
            3 => open(Request::Read { from: descriptor, max: 64 }),
            5 => open(Request::Duplicate(descriptor)),
            0 => {
                let write = self.send(end, 2 * WORD, vec![]);
                self.writes.push(write);
            }
            1 => _ = self.s.start_close(self.writer.take()?),
            2 | 4 | 6 | 7 => {
                let target = Some(self.any_machine()).filter(|&it| self.s.is_alive(it))?;
                self.s.start_move(process, target);
            }
            8 | 9 => {
                let sender = *self.senders.iter().find(|it| it.process == process)?;
                let pass = self.send(sender, WORD, vec![descriptor]);
                self.passes.push(pass);
            }
            // One that closes in a read may take bytes along.
            10..13 if self.takes.iter().all(|it| it.reader != end || self.has_bytes(it)) => {
                (self.readers.len() + self.passes.len() > 1).then_some(())?;
                self.readers.retain(|&it| it != end);
                self.has_closed_reader = true;
                self.s.start_close(end);
            }
            _ => self.take(end)?,
        }
        Some(())
    }

    fn has_bytes(&self, take: &Take) -> bool {
        matches!(self.s.poll(take.call), Some(Ok(Reply::Data { .. })))
    }

    /// Reads, borrows, or gives a word of a loan back.
    fn take(&mut self, reader: End) -> Option<()> {
        let End { process, descriptor } = reader;
        if let Some(at) = self.takes.iter().rposition(|it| it.reader == reader) {
            let last = &self.takes[at];
            _ = self.s.poll(last.give_back.unwrap_or(last.call))?;
            if last.is_loan && last.give_back.is_none() && self.has_bytes(last) {
                let request = Request::GiveBack { to: descriptor, bytes: WORD as u32 };
                self.takes[at].give_back = Some(self.s.start(process, request));
                return Some(());
            }
        }
        let (is_loan, words) = (self.rng.bool(), self.rng.usize(1..3));
        let (from, max) = (descriptor, (words * WORD) as u32);
        let request =
            if is_loan { Request::Borrow { from, max } } else { Request::Read { from, max } };
        let call = self.s.start(process, request);
        self.takes.push(Take { reader, call, words, is_loan, give_back: None });
        Some(())
    }

    fn take_new_readers(&mut self) {
        for (process, call) in std::mem::take(&mut self.openings) {
            let end = |opened: &Opened| End { process, descriptor: opened.descriptor };
            match self.s.poll(call) {
                None => self.openings.push((process, call)),
                Some(Ok(Reply::Opened(opened))) => self.readers.push(end(opened)),
                Some(Ok(Reply::Data { chunks, passed, .. })) => {
                    let pass =
                        self.passes.iter().find(|it| it.1 == chunks[0]).expect("it was sent");
                    self.readers.extend(passed.iter().map(end));
                    self.unsaved.extend(passed.iter().map(|it| (end(it), pass.0)));
                }
                Some(_) => {}
            }
        }
        self.unsaved.retain(|&(_, pass)| !matches!(self.s.poll(pass), Some(Ok(_))));
    }

    fn any_machine(&mut self) -> Machine {
        self.rng.usize(..self.s.machines())
    }

    /// The living machines that hold the stream, or else those that have a copy of its bytes.
    fn keepers(&self, holders: bool) -> Vec<Machine> {
        let keeps = |node: &Node| match holders {
            true => node.inboxes().iter().any(|it| it.id == self.inbox),
            false => {
                node.copies().iter().any(|it| it.inbox == self.inbox && it.place != Place::Outbox)
            }
        };
        let living = (0..self.s.machines()).filter(|&it| self.s.is_alive(it));
        living.filter(|&it| keeps(self.s.node(it))).collect()
    }

    /// Strikes, heals or drains, if it can.
    fn strike(&mut self) -> Option<()> {
        // Under many faults at once no node reaches another, and nothing more happens.
        if self.kind == Kind::Harsh && self.faults.len() > self.rng.usize(1..4) {
            return self.heal_one();
        }
        let (any, aim, machines) = (self.any_machine(), self.rng.u8(..4), self.s.machines());
        let keepers = self.keepers(aim > 1);
        let victim = self.rng.choice(keepers).filter(|_| aim > 0).unwrap_or(any);
        let side = &[victim, any][..self.rng.usize(1..3)];
        let fault = match *self.rng.choice(&self.repertoire[1])? {
            0 | 1 => Fault::Pause(victim),
            2..5 => Fault::Partition(side.to_vec()),
            5..8 => division(side, machines),
            8 => {
                let mut ends = [vec![victim], (0..machines).filter(|&it| it != victim).collect()];
                self.rng.shuffle(&mut ends);
                let [from, to] = ends;
                Fault::Cut { from, to, one_way: true, traffic: Traffic::All }
            }
            9 => Fault::ArbiterCut(victim),
            10 => {
                self.rng.choice([Fault::ArbiterDown, Fault::ArbiterMute, Fault::ArbiterForgets])?
            }
            11 => return self.drain(victim),
            12..16 => return self.heal_one(),
            _ if self.has_died || self.faults.is_empty() => return None,
            _ => self.rng.choice([Fault::Crash(victim), Fault::PowerLoss(victim)])?,
        };
        self.inflict(fault)
    }

    fn heal_one(&mut self) -> Option<()> {
        let at = self.rng.choice(0..self.faults.len())?;
        self.s.heal(self.faults.remove(at));
        Some(())
    }

    fn inflict(&mut self, fault: Fault) -> Option<()> {
        self.s.can_strike(&fault).then_some(())?;
        let saved = self.writes.iter().take_while(|it| matches!(self.s.poll(it.0), Some(Ok(_))));
        self.saved_before_faults.get_or_insert(saved.count());
        self.has_died |= matches!(fault, Fault::Crash(_) | Fault::PowerLoss(_));
        self.has_forgotten |= fault == Fault::ArbiterForgets;
        self.faults.push(self.s.strike(fault));
        Some(())
    }

    /// Lets one thing happen, unless nothing does until `limit`.
    fn step(&mut self, limit: Micros) -> bool {
        let has_stepped = self.s.step(limit);
        if self.kind == Kind::Harsh
            && !self.has_died
            && let Some(machine) = self.newly_single_copy()
            && self.rng.bool()
        {
            self.inflict(Fault::PowerLoss(machine));
        }
        has_stepped
    }

    fn run(&mut self, span: Micros) {
        let limit = self.s.now() + span;
        while self.step(limit) {}
    }

    fn run_for_up_to_long(&mut self, halvings: u8) {
        let span = LONG >> self.rng.u8(..halvings);
        self.run(span);
    }

    /// The one machine that could still serve a reader elsewhere, if another has just ceased to.
    fn newly_single_copy(&mut self) -> Option<Machine> {
        let ((copies, seen), mut has_left) = (&mut self.copies, false);
        let is_copy =
            |role: &Role| [Role::Holder, Role::Standby].map(|it| it(self.inbox)).contains(role);
        for notice in &self.s.log[std::mem::replace(seen, self.s.log.len())..] {
            match notice {
                Notice::Placed(machine, Placement::Took(role)) if is_copy(role) => {
                    copies.push(*machine)
                }
                Notice::Placed(machine, Placement::Left(role)) if is_copy(role) => {
                    copies
                        .remove(copies.iter().position(|it| it == machine).expect("it was taken"));
                    has_left = true;
                }
                _ => {}
            }
        }
        let last =
            *copies.first().filter(|&first| has_left && copies.iter().all(|it| it == first))?;
        let ends = self.readers.iter().chain(self.passes.first().map(|_| &self.mailbox));
        let mut living = ends.filter(|end| self.s.can_act(end.process));
        living.any(|end| self.s.machine_of(end.process) != last).then_some(last)
    }

    /// Holds frames up, starves a node or breaks a link, or ends a delay. The mesh loses no node for that.
    fn delay(&mut self) -> Option<()> {
        let (any, aim) = (self.any_machine(), self.rng.u8(..4));
        let [victim, other] = [self.keepers(aim > 1), self.keepers(false)]
            .map(|keepers| self.rng.choice(keepers).filter(|_| aim > 0).unwrap_or(any));
        let delayed = match *self.rng.choice(&self.repertoire[1])? {
            0..3 => frames(Frames::ANY).from(victim),
            3..6 => frames(Frames::ANY).to(victim),
            6..9 => all_frames(victim, other),
            9 => all_frames(victim, any),
            10 | 11 => {
                let gap = self.rng.u64(100..4_000) * MS;
                return self.inflict(Fault::Starve(victim, gap));
            }
            12 => {
                let slow =
                    Impairment { delay: 100 * MS, loss_percent: 0, bytes_per_second: 125_000 };
                return self.inflict(Fault::Slow(victim, slow));
            }
            13 => return (victim != any).then(|| _ = self.s.strike(Fault::BreakLink(victim, any))),
            _ => {
                let at = self.rng.choice(0..self.delays.len())?;
                self.s.release(self.delays.remove(at));
                return Some(());
            }
        };
        self.s.hold(delayed);
        self.delays.push(delayed);
        Some(())
    }

    /// A node that has been drained is switched off, and that counts as no death.
    fn drain(&mut self, machine: Machine) -> Option<()> {
        let is_open = |&it: &Machine| self.s.node(it).duty() == Duty::Open && self.s.is_alive(it);
        // In a cluster of two a copy may go on alone, and one death can then lose its bytes.
        (self.s.is_up(machine) && (0..self.s.machines()).filter(is_open).count() > 3)
            .then_some(())?;
        if self.s.drains_within(LONG >> self.rng.u8(..8), &[machine]) {
            self.has_switched_off = true;
            self.faults.push(self.s.strike(Fault::PowerLoss(machine)));
        }
        Some(())
    }

    /// Mostly until just after the next step of a failover or a move, or until a copy comes or goes.
    fn let_time_pass(&mut self) {
        if self.rng.u8(..3) == 0 {
            return self.run_for_up_to_long(14);
        }
        let limit = self.s.now() + LONG;
        for _ in 0..self.rng.u8(1..4) {
            let progress = |story: &Self| {
                let marks = story.s.marks();
                (STEPS.map(|mark| marks.count(mark)), story.keepers(false))
            };
            let (before, mut seen) = (progress(self), self.s.log.len());
            while self.step(limit) && progress(self) == before {
                let news = &self.s.log[std::mem::replace(&mut seen, self.s.log.len())..];
                if news.iter().any(|it| matches!(it, Notice::MoveStep { .. } | Notice::Proposed(_)))
                {
                    break;
                }
            }
        }
    }

    fn heal(&mut self) {
        self.run(LONG);
        for delayed in std::mem::take(&mut self.delays) {
            self.s.release(delayed);
            self.run_for_up_to_long(14);
        }
        self.rng.shuffle(&mut self.faults);
        while !self.faults.is_empty() {
            self.s.heal(self.faults.remove(0));
            self.run_for_up_to_long(6);
        }
        self.s.run(2 * PROMISED);
        if let Some(writer) = self.writer.filter(|it| self.s.can_act(it.process)) {
            self.s.start_close(writer);
        }
        let mailbox = self.mailbox;
        for _ in 0..if self.s.can_act(mailbox.process) { self.passes.len() } else { 0 } {
            self.openings.push((mailbox.process, self.s.start_read(mailbox, 64)));
        }
        self.s.run(2 * SECOND);
        self.take_new_readers();
    }

    fn judge(mut self) -> Result<(), String> {
        self.readers.retain(|it| self.s.can_act(it.process));
        let (s, mut account) = (&mut self.s, Account::default());
        // A clean end waits for every loan, and a loan for its borrower's next read.
        for &reader in &self.readers {
            let call = s.start_read(reader, WORD as u32);
            self.takes.push(Take { reader, call, words: 1, is_loan: false, give_back: None });
        }
        let mut endings = Vec::new();
        for &reader in &self.readers {
            endings.push(read_to_the_end(s, reader, &mut self.takes));
        }
        let may_be_forgotten = self.has_forgotten || s.now() >= FIRST_ERA_FORGOTTEN;
        if self.has_died && may_be_forgotten && s.marks().count(Mark::QuestionRefused) > 0 {
            self.readers.iter().for_each(|&reader| account.recover(s, reader));
        }
        // A reader that has been given up is owed only what was saved before, unless it is the last.
        let has_every_reader = !self.has_closed_reader && !self.has_died && self.passes.is_empty();
        let owed = match self.saved_before_faults {
            _ if self.readers.iter().all(|&end| self.unsaved.iter().any(|it| it.0 == end)) => 0,
            Some(saved) if !has_every_reader && endings.iter().all(Result::is_err) => saved,
            _ => self.writes.len(),
        };
        for (at, (call, data)) in self.writes.iter().enumerate() {
            account.enter_write(data, s.poll(*call), at < owed);
        }
        self.takes.iter().for_each(|it| account.enter(s, it, self.readers.contains(&it.reader)));
        account.judge(&endings, |error| match error {
            CallError::Lost => self.saved_before_faults.is_some(),
            CallError::CutOff => self.has_died || self.has_switched_off,
            _ => false,
        })
    }
}
