//! One shared pipe whose writer has closed, under an arbiter that stays up.

use fastrand::Rng;

use crate::account::{Account, Take, read_to_the_end};
use crate::support::*;

const MACHINES: usize = 5;
const SAVED: usize = 64;

pub fn story(seed: u64) -> Result<(), String> {
    let (mut s, mut rng) = (
        Scenario::with(Setup { seed, limits: crate::limits(seed), ..Setup::plain(MACHINES) }),
        Rng::with_seed(seed).fork(),
    );
    let pipe = s.shared_pipe();
    let (to, data) = (pipe.writer.descriptor, s.payload(SAVED));
    let write = Request::Write { to, data: data.clone(), pass: vec![], chained: false };
    let saved = s.call(pipe.writer.process, write).unwrap();
    s.close(pipe.writer).unwrap();
    let mut readers = vec![pipe.at_holder, pipe.at_standby, pipe.elsewhere];
    let (mut reads, mut faults, mut has_died) = (Vec::<(End, CallId)>::new(), Vec::new(), false);
    for _ in 0..rng.usize(3..10) {
        let at = rng.usize(..readers.len());
        let (reader, any) = (readers[at], rng.usize(..MACHINES));
        let holders =
            (0..MACHINES).filter(|&it| s.is_alive(it) && !s.node(it).inboxes().is_empty());
        let victim = rng.choice(Vec::from_iter(holders)).filter(|_| rng.u8(..3) > 0).unwrap_or(any);
        let may_close = readers.len() > 1 && reads.iter().all(|it| it.0 != reader);
        match rng.u8(..10) {
            0 | 1 if s.can_act(reader.process) && may_close => {
                _ = s.start_close(readers.remove(at))
            }
            2 if s.can_act(reader.process) => reads.push((reader, s.start_read(reader, 8))),
            3 if s.can_act(reader.process) && s.is_alive(any) => {
                _ = s.start_move(reader.process, any)
            }
            4 if s.is_up(victim) => faults.push(s.strike(Fault::Pause(victim))),
            5 => faults.push(s.strike(Fault::Partition(vec![victim]))),
            6 => faults.push(s.strike(division(&[victim, any][..rng.usize(1..3)], MACHINES))),
            7 if !faults.is_empty() => s.heal(faults.remove(rng.usize(..faults.len()))),
            8 | 9 if !has_died && !faults.is_empty() => {
                has_died = true;
                faults.push(s.strike([Fault::Crash, Fault::PowerLoss][rng.usize(..2)](victim)));
            }
            _ => continue,
        }
        let steps = [Mark::Swapped, Mark::StandbyWon, Mark::HolderWon, Mark::StandbySeeded];
        let taken = |s: &Scenario| steps.map(|mark| s.marks().count(mark));
        let (before, is_aimed) = (taken(&s), rng.u8(..3) > 0);
        let limit = s.now() + if is_aimed { LONG } else { LONG >> rng.u8(..14) };
        while s.step(limit) && !(is_aimed && taken(&s) != before) {}
    }
    s.run(LONG);
    rng.shuffle(&mut faults);
    for fault in faults {
        s.heal(fault);
        s.run(LONG >> rng.u8(..6));
    }
    s.run(2 * PROMISED);
    readers.retain(|it| s.can_act(it.process));
    let take = |(reader, call)| Take { reader, call, words: 1, is_loan: false, give_back: None };
    let mut takes = Vec::from_iter(reads.into_iter().map(take));
    let endings = Vec::from_iter(readers.iter().map(|&it| read_to_the_end(&mut s, it, &mut takes)));
    let mut account = Account::default();
    account.enter_write(&data, Some(&Ok(saved)), !readers.is_empty());
    takes.iter().for_each(|it| account.enter(&s, it, readers.contains(&it.reader)));
    let is_explained =
        |it: &CallError| *it == CallError::Lost || *it == CallError::CutOff && has_died;
    account.judge(&endings, is_explained)
}
