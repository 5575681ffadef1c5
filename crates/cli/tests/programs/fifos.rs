//! Unmodified programs on one named FIFO.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use super::{Ended, Job, MODES, Rig, numbers};
use crate::sandbox::{Process, eventually};

#[test]
fn each_record_goes_to_exactly_one_of_the_moving_readers() {
    share_records_among_moving_readers("");
}

#[test]
fn so_it_does_if_they_read_through_kernel_pipes() {
    share_records_among_moving_readers("--buffered-writes");
}

fn share_records_among_moving_readers(flags: &str) {
    // Whole records in every read and write, so that they can be told apart afterwards.
    const RECORDS: usize = 3_000;
    let rig = Rig::new();
    let mut readers = [0, 1, 2].map(|_| {
        rig.start(&format!("{flags} --churn 10 --stdin-fifo jobs"), "dd bs=16 status=none")
    });
    let mut writers = [0, 1].map(|_| {
        rig.start("--churn 10 --stdout-fifo jobs", "dd bs=16 iflag=fullblock status=none")
    });
    readers.iter_mut().for_each(|reader| reader.collect());
    let record = |writer, number| format!("{writer} {number:13}\n");
    for round in 0..5 {
        readers.iter().chain(&writers).for_each(|job| job.await_moves(round + 1));
        for (index, writer) in writers.iter_mut().enumerate() {
            let numbers = round * RECORDS / 5..(round + 1) * RECORDS / 5;
            writer.feed(numbers.map(|number| record(index, number)).collect::<String>().as_bytes());
        }
    }
    writers.into_iter().for_each(|writer| assert_eq!(writer.finish().expect(0, &[]), ""));
    let mut all = Vec::new();
    for output in readers.map(|reader| reader.finish().expect(0, &[])) {
        let lines: Vec<_> = output.split_inclusive('\n').map(String::from).collect();
        assert!(
            ["0 ", "1 "]
                .iter()
                .all(|it| lines.iter().filter(|line| line.starts_with(it)).is_sorted())
        );
        all.extend(lines);
    }
    all.sort();
    assert!(all.into_iter().eq((0..2 * RECORDS).map(|it| record(it / RECORDS, it % RECORDS))));
}

#[test]
fn a_sharer_takes_bytes_only_when_it_reads() {
    let rig = Rig::new();
    let mut sipper = rig.start(
        "--stdin-fifo jobs",
        "dd bs=4 count=1 status=none; until [ -e go ]; do sleep 0.1; done",
    );
    rig.await_blocked("dd bs=4 count=1 status=none", libc::SYS_read);
    rig.ok(&rig.move_command("dd"));
    let mut writer = rig.start("--stdout-fifo jobs", "cat");
    writer.feed(numbers(1_000).as_bytes());
    assert_eq!([sipper.read_line(), sipper.read_line()], ["1", "2"]);
    let mut rest = rig.start("--stdin-fifo jobs", "cat");
    assert_eq!(rest.read_line(), "3");
    writer.finish().expect(0, &[]);
    assert_eq!(rest.finish().expect(0, &[]), numbers(1_000)[6..]);
    rig.write("go", "");
    assert_eq!(sipper.finish().expect(0, &[]), "");
}

#[test]
fn bytes_in_a_kernel_pipe_move_with_their_reader() {
    let rig = Rig::new();
    let mut reader = rig.start(
        "--buffered-writes --stdin-fifo jobs",
        "head -c 2; until [ -e go ]; do sleep 0.1; done; cat",
    );
    rig.start("--stdout-fifo jobs", "seq 10000").finish().expect(0, &[]);
    assert_eq!(reader.read_line(), "1");
    rig.ok(&rig.move_command("head"));
    rig.write("go", "");
    assert_eq!(reader.finish().expect(0, &[]), numbers(10_000)[2..]);
}

#[test]
fn bytes_that_a_sharer_leaves_in_its_kernel_pipe_go_to_the_others() {
    for stays in [false, true] {
        let rig = Rig::new();
        let command = "dd bs=2 count=1 status=none; until [ -e go ]; do sleep 0.1; done";
        let mut sipper = rig.start("--buffered-writes --stdin-fifo jobs", command);
        let mut writer = rig.start("--stdout-fifo jobs", "cat");
        writer.feed(b"1\n2\n");
        assert_eq!(sipper.read_line(), "1");
        let late = "sh -c 'echo ready; until [ -e read ]; do sleep 0.1; done; exec cat'";
        let mut rest = rig.start("--stdin-fifo jobs", late);
        assert_eq!(rest.read_line(), "ready");
        let mut sipper = Some(sipper);
        let mut end_sipper = || {
            rig.write("go", "");
            sipper.take().into_iter().for_each(|it| _ = it.finish().expect(0, &[]));
        };
        if !stays {
            end_sipper();
        }
        rig.write("read", "");
        writer.finish().expect(0, &[]);
        assert_eq!(rest.read_line(), "2");
        rest.finish().expect(0, &[]);
        end_sipper();
    }
}

#[test]
fn so_they_do_if_it_is_killed_because_its_run_is_lost() {
    let rig = Rig::new();
    let command = "dd bs=2 count=1 status=none; exec sleep 600";
    let mut sipper = rig.start("--buffered-writes --stdin-fifo jobs", command);
    let mut writer = rig.start("--stdout-fifo jobs", "cat");
    writer.feed(b"1\n2\n");
    assert_eq!(sipper.read_line(), "1");
    let late = "sh -c 'echo ready; until [ -e read ]; do sleep 0.1; done; exec cat'";
    let mut rest = rig.start("--stdin-fifo jobs", late);
    assert_eq!(rest.read_line(), "ready");
    sipper.signal(Signal::KILL);
    let is_sipper = |it: &Value| it["command"].as_str().unwrap().starts_with("dd ");
    eventually("the stage has gone", || !rig.list("ps").iter().any(is_sipper));
    rig.write("read", "");
    writer.finish().expect(0, &[]);
    assert_eq!(rest.finish().expect(0, &[]), "2\n");
}

#[test]
fn a_reader_fails_if_a_writer_of_its_fifo_is_lost() {
    let rig = Rig::new();
    for (index, flags) in MODES.into_iter().enumerate() {
        let mut reader = rig.start(&format!("{flags} --stdin-fifo {index}"), "cat");
        let writer = rig.start(&format!("--stdout-fifo {index}"), "echo half; sleep 600");
        assert_eq!(reader.read_line(), "half");
        writer.signal(Signal::KILL);
        writer.finish();
        reader.finish().expect(125, &["a writer was lost"]);
    }
}

#[test]
fn so_it_does_if_an_earlier_stage_of_that_writer_is_lost() {
    let rig = Rig::new();
    for (index, flags) in MODES.into_iter().enumerate() {
        let mut reader = rig.start(&format!("--stdin-fifo {index}"), "cat");
        let line = "{ echo half; sleep 600; } | cat -u | cat -u";
        let writer = rig.start(&format!("{flags} --stdout-fifo {index}"), line);
        assert_eq!(reader.read_line(), "half");
        rig.ok(&rig.move_command("{ echo").replacen("move", "kill", 1));
        writer.finish().expect(125, &["was lost"]);
        reader.finish().expect(125, &["a writer was lost"]);
    }
}

#[test]
fn or_if_one_of_its_programs_is_killed_but_not_if_that_only_fails() {
    let rig = Rig::new();
    rig.write("dies", "echo half; kill -9 $$");
    let cases = [
        ("echo half; kill -9 $$", 137, 125),
        ("sh dies | cat | cat", 137, 125),
        ("echo half; exit 3", 3, 0),
        ("yes half | head -1", 141, 0),
    ];
    for (mode, flags) in MODES.into_iter().enumerate() {
        for (index, (line, status, readers)) in cases.into_iter().enumerate() {
            let reader = rig.start(&format!("--stdin-fifo {mode}{index}"), "cat");
            reader.await_said(&["started on"], 1);
            let writer = rig.start(&format!("{flags} --stdout-fifo {mode}{index}"), line);
            writer.await_said(&["started on"], line.split('|').count());
            writer.finish().expect(status, &[]);
            assert_eq!(reader.finish().expect(readers, &[]), "half\n", "{flags} {line}");
        }
    }
}

/// Until so many writers of `jobs` wait for its first reader.
fn await_writers(rig: &Rig, count: usize) {
    eventually("the writers wait", || {
        let all = rig.list("streams");
        all.iter().any(|it| {
            it.to_string().contains("no-reader") && it["writers"].as_array().unwrap().len() == count
        })
    });
}

#[test]
fn a_writer_starts_only_once_it_has_a_reader_which_then_gets_even_an_empty_end() {
    let rig = Rig::new();
    let writer = rig.start("--stdout-fifo jobs", ": >began");
    await_writers(&rig, 1);
    assert!(!rig.path().join("began").exists());
    assert_eq!(rig.start("--stdin-fifo jobs", "cat").finish().expect(0, &[]), "");
    writer.finish().expect(0, &[]);
}

#[test]
fn one_that_is_ended_before_then_leaves_no_trace_for_the_next_run() {
    let rig = Rig::new();
    for signal in [Signal::TERM, Signal::KILL] {
        let earlier = rig.start("--stdout-fifo jobs", "no-such-command");
        await_writers(&rig, 1);
        earlier.signal(signal);
        earlier.finish().expect(128 + signal.as_raw(), &[]);
        eventually("its process has gone", || rig.list("ps").is_empty());
        let reader = rig.start("--stdin-fifo jobs", "wc -l");
        reader.await_said(&["started on"], 1);
        rig.start("--stdout-fifo jobs", "seq 1000").finish().expect(0, &[]);
        assert_eq!(reader.finish().expect(0, &[]), "1000\n");
    }
}

#[test]
fn a_second_writer_does_not_hide_the_death_of_the_first() {
    let rig = Rig::new();
    let dying = rig.start("--stdout-fifo jobs", "kill -9 $$");
    await_writers(&rig, 1);
    let writer = rig.start("--stdout-fifo jobs", "echo whole");
    await_writers(&rig, 2);
    let reader = rig.start("--stdin-fifo jobs", "cat");
    assert_eq!(reader.finish().expect(125, &["a writer was lost"]), "whole\n");
    dying.finish().expect(137, &[]);
    writer.finish().expect(0, &[]);
}

#[test]
fn two_lines_may_each_write_what_the_other_reads() {
    let rig = Rig::new();
    let echo = rig.start("--stdin-fifo there --stdout-fifo back", "head -n 1");
    let asker = rig.start("--stdin-fifo back --stdout-fifo there", "echo word; cat >heard");
    [echo, asker].into_iter().for_each(|it| _ = it.finish().expect(0, &[]));
    assert_eq!(std::fs::read_to_string(rig.path().join("heard")).unwrap(), "word\n");
}

#[test]
fn a_writer_that_awaits_its_reader_holds_up_no_drain() {
    let rig = Rig::new();
    let mut command = rig.command("run --stdout-fifo jobs");
    let writer =
        Job::start(command.env("DRIFTLINE_SOCKET", "cluster/sockets/n0.clients").arg("seq 3"));
    await_writers(&rig, 1);
    rig.ok("drain n0");
    assert_eq!(rig.start("--stdin-fifo jobs", "cat").finish().expect(0, &[]), numbers(3));
    writer.finish().expect(0, &[]);
}

/// Makes one read once it is told to, and passes on what it gets.
const SIP: &str = "
import ctypes, os, signal, time
signal.signal(signal.SIGUSR1, lambda *_: None)
print('ready', flush=True)
while not os.path.exists('go'): time.sleep(0.01)
room = ctypes.create_string_buffer(4)
count = ctypes.CDLL(None).read(0, room, 4)
os.write(1, room.raw[:max(count, 0)])
";

/// The holder's node is stopped while the read is interrupted, so that the bytes win the race with
/// the cancellation. They must then be the result of that read.
#[test]
fn an_interrupted_read_takes_nothing_from_the_other_sharers() {
    let rig = Rig::new();
    rig.write("sip.py", SIP);
    let mut rest =
        rig.start("--stdin-fifo jobs", "echo ready; until [ -e rest ]; do sleep 0.1; done; cat");
    assert_eq!(rest.read_line(), "ready");
    let mut sipper = rig.start("--stdin-fifo jobs", "python3 sip.py");
    assert_eq!(sipper.read_line(), "ready");
    rig.move_to_empty_node("python3");
    rig.start("--stdout-fifo jobs", "printf abcdefgh").finish().expect(0, &[]);
    let holder = rig.list("streams jobs")[0]["holder"].as_str().unwrap().to_owned();
    assert_ne!(rig.stage("python3")["node"], holder.as_str());
    let node = rig.list("nodes").into_iter().find(|node| node["name"] == holder).unwrap();
    let holder_pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    let program = only_sipper(&rig);

    kill_process(holder_pid, Signal::STOP).unwrap();
    rig.write("go", "");
    // The standby soon takes over and ends the read, so there is no time to list all processes.
    eventually("the program to read", || {
        let call = std::fs::read_to_string(format!("/proc/{}/syscall", program.pid));
        call.ok().is_none_or(|it| it.starts_with(&format!("{} 0x0 ", libc::SYS_read)))
    });
    kill_process(program.pid, Signal::USR1).ok();
    std::thread::sleep(std::time::Duration::from_millis(100));
    kill_process(holder_pid, Signal::CONT).unwrap();

    let sipped = sipper.finish().expect(0, &[]);
    rig.write("rest", "");
    assert_eq!(sipped + &rest.finish().expect(0, &[]), "abcdefgh");
}

/// Two sharers of a FIFO with eight bytes, of which the first got the signal while it was frozen for a
/// move. Its warden is stopped meanwhile, so that the move waits. A move by a twin would wait before the freeze.
fn signal_a_sharer_in_its_move(signal: Signal) -> [Ended; 2] {
    let rig = Rig::by_criu();
    rig.write("sip.py", SIP);
    rig.write("go", "");
    let mut rest =
        rig.start("--stdin-fifo jobs", "echo ready; until [ -e rest ]; do sleep 0.1; done; cat");
    assert_eq!(rest.read_line(), "ready");
    let mut sipper = rig.start("--stdin-fifo jobs", "exec python3 sip.py");
    assert_eq!(sipper.read_line(), "ready");
    let program = only_sipper(&rig);
    rig.await_blocked(program.command.trim(), libc::SYS_read);
    let warden = super::warden_of(program.pid);
    let mut writer = rig.start("--stdout-fifo jobs", "cat");
    writer.await_said(&["started on"], 1);

    let command = rig.move_command("exec python3");
    let paused = super::Paused::new(warden);
    let mover = Job::start(&mut rig.command(&command));
    let is_frozen = |it: &Value| {
        it["command"].as_str().unwrap().starts_with("exec python3") && it["state"] != "running"
    };
    eventually("it is frozen", || rig.list("ps").iter().any(is_frozen));
    writer.feed(b"abcdefgh");
    writer.finish().expect(0, &[]);
    kill_process(program.pid, signal).ok();
    drop(paused);
    mover.finish();

    let sipped = sipper.finish();
    rig.write("rest", "");
    [sipped, rest.finish()]
}

/// Once no copy that a move has left behind is there any more.
fn only_sipper(rig: &Rig) -> Process {
    let is_program =
        |it: &Process| it.command.ends_with(" sip.py ") && !it.command.contains(" run ");
    let mut found = Vec::new();
    eventually("one program is left", || {
        found = rig.processes().into_iter().filter(is_program).collect();
        found.len() == 1
    });
    found.remove(0)
}

#[test]
fn nor_does_a_read_that_a_signal_interrupts_during_a_move() {
    let outputs = signal_a_sharer_in_its_move(Signal::USR1).map(|it| it.expect(0, &[]));
    assert_eq!(outputs.concat(), "abcdefgh");
}

#[test]
fn bytes_that_were_taken_for_a_program_that_is_killed_in_its_move_are_reported() {
    let [sipped, rest] = signal_a_sharer_in_its_move(Signal::KILL);
    let is_whole = [sipped.stdout, rest.stdout].concat() == b"abcdefgh";
    assert!(is_whole || (sipped.status, rest.status) == (125, 125), "{}", sipped.stderr);
}

#[test]
fn sharers_that_read_through_kernel_pipes_get_whole_records() {
    let rig = Rig::new();
    rig.write(
        "read.py",
        "import os, time\nwhile not os.path.exists('go'): time.sleep(0.01)\n\
         while record := os.read(0, 3000): assert len(record) == 3000; print(end='.')",
    );
    let readers =
        [(); 2].map(|()| rig.start("--buffered-writes --stdin-fifo jobs", "python3 read.py"));
    readers.iter().for_each(|reader| _ = reader.await_said(&["started on"], 1));
    let line = "dd if=/dev/zero bs=3000 count=1000 status=none";
    let writer = rig.start("--stdout-fifo jobs", line);
    rig.await_blocked(line, libc::SYS_write);
    rig.write("go", "");
    writer.finish().expect(0, &[]);
    assert_eq!(readers.map(|it| it.finish().expect(0, &[])).concat().len(), 1000);
}

/// Starts a sharer whose command begins with `word`, with both `run` and its stage on `node`.
fn read_jobs_on(rig: &Rig, node: &str, word: &str, script: &str) -> Job {
    let mut command = rig.command("run --verbose --stdin-fifo jobs");
    command.env("DRIFTLINE_SOCKET", format!("cluster/sockets/{node}.clients")).arg(script);
    let job = Job::start(&mut command);
    job.await_said(&["started on"], 1);
    if rig.stage(word)["node"] != node {
        rig.ok(&format!("{} --to {node}", rig.move_command(word)));
    }
    job
}

/// A `cat` that was given an end would exit, and a last reader that exits frees the saved bytes.
#[test]
fn a_sharer_that_is_cut_off_from_both_copies_is_told_so_and_gets_its_bytes_when_they_are_back() {
    let rig = Rig::new();
    let idle = read_jobs_on(&rig, "n0", "exec", "exec sleep 600");
    rig.start("--stdout-fifo jobs", "printf saved").finish().expect(0, &[]);
    let has_copy = |node: &Value| {
        let stream = rig.list("streams jobs").remove(0);
        stream["holder"] == node["name"]
            || stream["mirrors"].as_array().unwrap().contains(&node["name"])
    };
    let (copies, others): (Vec<_>, Vec<_>) = rig.list("nodes").into_iter().partition(has_copy);
    let away = others[0]["name"].as_str().unwrap();
    let reader = read_jobs_on(&rig, away, "until", "until [ -e go ]; do sleep 0.1; done; cat");
    assert!(!has_copy(&others[0]));

    let pids = copies.iter().map(|it| Pid::from_raw(it["pid"].as_i64().unwrap() as i32).unwrap());
    pids.clone().for_each(|pid| kill_process(pid, Signal::STOP).unwrap());
    rig.write("go", "");
    reader.await_said(&["out of reach"], 1);
    pids.for_each(|pid| kill_process(pid, Signal::CONT).unwrap());
    assert_eq!(reader.finish().expect(125, &[]), "saved");
    idle.signal(Signal::TERM);
}
