//! What a sharer is told at the end of its stream claims no more than the holder knows.

use crate::stragglers::{MACHINES, drains, two_sharers};
use crate::stranded::mute;
use crate::support::*;
use crate::surviving_copy::{holds_for_every_seed, with_seed};

/// An open defect, asserted to fail: the end does not wait until a silent sharer can say what it got.
#[test]
#[should_panic(expected = "every byte was read")]
fn a_stream_ends_cleanly_if_a_sharer_that_was_cut_off_has_had_its_bytes() {
    let (mut s, pipe, away) = two_sharers(0);
    let read = s.start_read(pipe.elsewhere, 64);
    s.stop_after(frames("claim"));
    let cuts = mute(&mut s, away);
    assert_eq!(bytes(s.result(read)), 24);
    s.close(pipe.writer).unwrap();
    let last = s.start_read(pipe.at_holder, 64);
    s.run(LONG);
    cuts.into_iter().for_each(|cut| s.heal(cut));
    assert_eq!(s.within(PROMISED, last), Ok(Reply::End), "every byte was read");
}

/// Limit H. The holder hears the same whether the grant has arrived or not, so it must say the same.
#[test]
fn an_unconfirmed_read_is_reported_as_skipped_and_no_writer_as_lost() {
    for arrives in [false, true] {
        let (mut s, pipe, away) = two_sharers(0);
        let late = s.share(pipe.at_holder, 0);
        let read = s.start_read(pipe.elsewhere, 64);
        s.stop_after(frames("claim"));
        let mut cuts = Vec::from(mute(&mut s, away));
        cuts.extend((!arrives).then(|| s.strike(isolation(away, MACHINES))));
        s.close(pipe.writer).unwrap();
        assert_eq!(s.drain(pipe.at_holder), "0 bytes, Skipped, end");
        assert_eq!(s.status(pipe.at_holder).writers_lost, 0);
        assert_eq!(s.result(read).is_ok(), arrives);

        cuts.into_iter().for_each(|cut| s.heal(cut));
        s.run(PROMISED);
        let kept = if arrives { "0 bytes, Lost" } else { "24 bytes, Lost" };
        assert_eq!(s.drain(pipe.elsewhere), kept);
        assert_eq!(s.drain(late), "0 bytes, end");
        s.finish();
    }
}

/// The standby wins, saves a write, and loses its only other reader.
#[test]
fn the_sharers_of_an_empty_holder_that_gets_no_verdict_can_read_what_the_winner_saves() {
    for (is_at_holder, waits) in [(false, false), (false, true), (true, false), (true, true)] {
        holds_for_every_seed(|seed| {
            let mut s = with_seed(seed, MACHINES);
            let pipe = s.shared_pipe();
            let reader = if is_at_holder { pipe.at_holder } else { pipe.elsewhere };
            let read = waits.then(|| s.start_read(reader, 64));
            s.run(PROMPT);
            let side = [0, s.machine_of(pipe.elsewhere.process)];
            let cuts = [division(&side, MACHINES), Fault::ArbiterCut(0)].map(|it| s.strike(it));
            let limit = s.now() + PROMISED;
            s.write(pipe.writer, 24).unwrap();
            s.close(pipe.at_standby).unwrap();
            let mut refusals = Vec::from_iter(read.map(|it| s.within(limit - s.now(), it).err()));
            s.run(LONG);
            assert_eq!(s.node(0).marks().count(Mark::HolderGaveUp), 1);
            refusals.push(s.read(reader, 64).err());
            cuts.into_iter().for_each(|cut| s.heal(cut));
            s.run(PROMISED);
            if refusals.iter().any(|it| *it != Some(CallError::CutOff)) {
                return Err(format!("{refusals:?}, and then {}", s.drain(reader)));
            }
            drains(s, reader, "24 bytes, Lost")
        });
    }
}

/// Its search runs out in the pause, and on waking its node still takes the winner's for answering.
#[test]
fn a_straggler_that_is_paused_in_its_search_asks_again_before_it_ends() {
    for delay in (0..100).map(|it| it * MS) {
        let mut s = Scenario::new(MACHINES);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        let [cut, outage] = mute(&mut s, 0);
        s.heal(outage);
        s.stop_on(Mark::StandbyLost);
        let read = s.start_read(pipe.at_holder, 8);
        s.run(10 * MS);
        s.heal(cut);
        s.run(delay);
        s.endure(Fault::Pause(0), LONG);
        let rest = match s.result(read) {
            Ok(_) => "16 bytes, Lost",
            Err(CallError::CutOff) => "24 bytes, Lost",
            Err(error) => panic!("{error:?} if it is paused after {delay} us"),
        };
        s.run(PROMISED);
        drains(s, pipe.at_holder, rest).unwrap();
    }
}
