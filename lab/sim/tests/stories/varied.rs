//! A pipe or a FIFO whose writer may go on, and whose readers borrow, move and pass their ends, while
//! nodes drain and the arbiter fails. Faults aim at the steps of moves too, and so leave some in doubt.

use bytes::Bytes;
use driftline_sim::FaultId;
use fastrand::Rng;

use crate::account::{Account, Take, WORD};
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

struct Story {
    s: Scenario,
    rng: Rng,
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
    has_died: bool,
    has_forgotten: bool,
}

pub fn story(seed: u64) -> Result<(), String> {
    let mut story = Story::new(seed);
    for _ in 0..story.rng.usize(4..16) {
        story.take_new_readers();
        let happened = if story.rng.bool() { story.act() } else { story.strike() };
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
    fn new(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed).fork();
        let machines = rng.usize(3..7);
        let mut setup = Setup { seed, random_ids: true, ..Setup::plain(machines) };
        setup.conditions.latency = MS..=rng.u64(1..4) * MS;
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
        let mut story = Self {
            s,
            rng,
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
            has_died: false,
            has_forgotten: false,
        };
        let write = story.send(writer, 8 * WORD, vec![]);
        story.s.result(write.0).unwrap();
        story.writes.push(write);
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
        let choice = self.rng.u8(..16);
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
        let (any, aim, machines) = (self.any_machine(), self.rng.u8(..4), self.s.machines());
        let keepers = self.keepers(aim > 1);
        let victim = self.rng.choice(keepers).filter(|_| aim > 0).unwrap_or(any);
        let side = &[victim, any][..self.rng.usize(1..3)];
        let fault = match self.rng.u8(..20) {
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
            12..16 => {
                let at = self.rng.choice(0..self.faults.len())?;
                self.s.heal(self.faults.remove(at));
                return Some(());
            }
            _ if self.has_died || self.faults.is_empty() => return None,
            _ => self.rng.choice([Fault::Crash(victim), Fault::PowerLoss(victim)])?,
        };
        self.s.can_strike(&fault).then_some(())?;
        self.has_died |= matches!(fault, Fault::Crash(_) | Fault::PowerLoss(_));
        self.has_forgotten |= fault == Fault::ArbiterForgets;
        self.faults.push(self.s.strike(fault));
        Some(())
    }

    /// A node that has been drained is switched off, and that counts as no death.
    fn drain(&mut self, machine: Machine) -> Option<()> {
        let is_open = |&it: &Machine| self.s.node(it).duty() == Duty::Open && self.s.is_alive(it);
        // In a cluster of two a copy may go on alone, and one death can then lose its bytes.
        (self.s.is_up(machine) && (0..self.s.machines()).filter(is_open).count() > 3)
            .then_some(())?;
        if self.s.drains_within(LONG >> self.rng.u8(..8), &[machine]) {
            self.faults.push(self.s.strike(Fault::PowerLoss(machine)));
        }
        Some(())
    }

    /// Mostly until just after the next step of a failover or a move, or until a copy comes or goes.
    fn let_time_pass(&mut self) {
        if self.rng.u8(..3) == 0 {
            return self.s.run(LONG >> self.rng.u8(..14));
        }
        let limit = self.s.now() + LONG;
        for _ in 0..self.rng.u8(1..4) {
            let progress = |story: &Self| {
                let marks = story.s.marks();
                (STEPS.map(|mark| marks.count(mark)), story.keepers(false))
            };
            let (before, mut seen) = (progress(self), self.s.log.len());
            while self.s.step(limit) && progress(self) == before {
                let news = &self.s.log[std::mem::replace(&mut seen, self.s.log.len())..];
                if news.iter().any(|it| matches!(it, Notice::MoveStep { .. } | Notice::Proposed(_)))
                {
                    break;
                }
            }
        }
    }

    fn heal(&mut self) {
        self.s.run(LONG);
        self.rng.shuffle(&mut self.faults);
        for fault in std::mem::take(&mut self.faults) {
            self.s.heal(fault);
            self.s.run(LONG >> self.rng.u8(..6));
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
        let endings = Vec::from_iter(self.readers.iter().map(|&it| account.drain(s, it)));
        if self.has_forgotten && self.has_died {
            self.readers.iter().for_each(|&reader| account.recover(s, reader));
        }
        self.takes.iter().for_each(|it| account.enter(s, it, self.readers.contains(&it.reader)));
        if self.readers.iter().any(|&reader| self.unsaved.iter().all(|it| it.0 != reader)) {
            // A reader that has been given up is owed only what was saved before.
            let owed = if endings.iter().any(Result::is_ok) { self.writes.len() } else { 1 };
            let saved = self.writes[..owed].iter().filter(|it| matches!(s.poll(it.0), Some(Ok(_))));
            saved.for_each(|(_, data)| account.owe(data));
        }
        account.check().map_err(|error| format!("{error}; the readers ended with {endings:?}"))
    }
}
