//! Readers and copies that are back after a long cut, and find that the stream has gone on.

use crate::support::*;

/// The standby on its own node has no verdict, and keeps it waiting until the holder is back.
#[test]
fn a_straggler_that_has_waited_at_its_own_standby_goes_back_to_the_holder() {
    for length in (0..8).map(|step| LONG + step * 130 * MS) {
        let mut s = Scenario::new(2);
        let (writer, reader) = s.pipe(0, 0);
        let straggler = s.share(reader, 1);
        s.write(writer, 24).unwrap();
        s.endure(Fault::Pause(1), LONG);
        s.run(PROMISED);
        assert_eq!(s.mirrors(), [1]);
        let cut = s.strike(Fault::Partition(vec![1]));
        let read = s.start_read(straggler, 64);
        s.run(length);
        s.heal(cut);
        assert_eq!(bytes(s.persist(PROMISED, straggler, read)), 24, "after a cut of {length} us");
        s.finish();
    }
}

/// Its node says that they never came, but later bytes have been read, so they cannot rejoin the queue.
#[test]
fn no_clean_end_hides_the_bytes_of_a_read_that_was_cut_off() {
    for (closes, recovers) in [(false, false), (true, false), (false, true)] {
        let mut s = Scenario::new(5);
        let pipe = s.shared_pipe();
        s.write(pipe.writer, 24).unwrap();
        s.lose(frames("granted"));
        let read = s.start_read(pipe.elsewhere, 8);
        s.run(PROMPT);
        let cut = s.strike(isolation(s.machine_of(pipe.elsewhere.process), 5));
        assert_eq!(s.result(read), Err(CallError::CutOff));
        if closes {
            s.close(pipe.elsewhere).unwrap();
        }
        s.run(SECOND);
        s.release_and_reset();
        assert_eq!(s.read(pipe.at_holder, 64), Ok(16));
        s.heal(cut);
        s.run(PROMISED);
        if recovers {
            let got = s.call(pipe.at_holder.process, Request::Recover(pipe.at_holder.descriptor));
            assert!(matches!(got, Ok(Reply::SetAside { maybe_delivered: false, .. })), "{got:?}");
        }
        s.close(pipe.writer).unwrap();
        let end = match (recovers, closes) {
            (true, _) => "0 bytes, end",
            (_, true) => "0 bytes, Forfeited, end",
            _ => "0 bytes, Skipped, end",
        };
        assert_eq!(s.drain(pipe.at_holder), end);
        s.finish();
    }
}
