//! The Python package, as pip installs it from the checkout.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use driftline_client::{Direction, Framing, Interest};
use driftline_local::{Cause, Kind};

use crate::rig::{Rig, Running, eventually};
use crate::{examples, moves};

crate::tests! {
    its_own_tests,
    it_does_not_wait_for_ever_to_join_a_paused_node,
    select_asyncio_ssl_and_subprocess_take_its_streams,
    cpythons_tests_of_sockets,
    random_reads_give_what_a_kernel_sockets_file_gives,
    nothing_that_it_holds_is_lost_or_overtaken,
    it_keeps_the_directory_and_the_umask_that_it_has_set,
    it_survives_exceptions_handlers_and_finalizers,
    only_an_end_in_good_order_is_a_clean_close,
    its_numbers_are_the_protocols,
    its_last_writes_ahead_hold_up_no_drain,
    shout,
    redis_counter,
    no_byte_is_lost_or_repeated_while_bytes_flow,
    it_moves_while_blocked_in_a_read_or_a_write,
    a_failed_save_or_restore_leaves_it_on_its_source,
    an_original_that_cannot_say_why_it_stops_runs_no_handler,
    what_steps_wrote_to_a_file_outlives_a_move,
    it_stays_while_it_writes_a_compressed_file,
    a_step_that_has_exited_is_not_run_again,
    nor_is_one_in_whose_end_a_handler_makes_a_call,
    a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited,
    a_fileno_gives_the_saved_bytes_after_a_wait_for_a_verdict,
    a_stream_with_a_fileno_gets_its_saved_bytes_after_it_was_cut_off,
    a_write_ahead_that_was_refused_says_only_once_to_try_again,
}

static INSTALLED: LazyLock<PathBuf> = LazyLock::new(|| {
    let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("python");
    let mut pip = Command::new("python3");
    pip.args(["-m", "pip", "install", "--upgrade", "--target"]).arg(&target).arg(package());
    let output = pip.output().expect("python3 is installed");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    target
});

fn package() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../python")
}

pub fn python(script: &str) -> Command {
    let mut command = Command::new("python3");
    command.arg(package().join(script)).env("PYTHONPATH", &*INSTALLED);
    command
}

fn it_does_not_wait_for_ever_to_join_a_paused_node() {
    const PROGRAM: &str = "
import driftline, signal
signal.alarm(30)
try: driftline.connect()
except TimeoutError as error: print(error.cause.name)";
    let (rig, mut python) = (Rig::start(), Command::new("python3"));
    python.args(["-c", PROGRAM]).env("PYTHONPATH", &*INSTALLED);
    rig.0.pause(1);
    assert_eq!(rig.run(1, &mut python).finish(), "TIMED_OUT\n");
}

fn its_last_writes_ahead_hold_up_no_drain() {
    const PROGRAM: &str = "
import driftline
class Leaver(driftline.Movable):
    def __init__(self, node):
        [self.output] = node.inherited()
        self.output.write(bytes(300_000))
    def step(self, node):
        self.output.write_ahead(b'last words')
        return False
driftline.run(Leaver)";
    let mut python = Command::new("python3");
    python.args(["-c", PROGRAM]).env("PYTHONPATH", &*INSTALLED);
    crate::declaring::is_drained_behind_its_last_words(&python);
}

fn its_own_tests() {
    Rig::start().run(0, &mut python("tests/test_streams.py")).finish();
}

fn select_asyncio_ssl_and_subprocess_take_its_streams() {
    Rig::start().run(0, &mut python("tests/test_fileno.py")).finish();
}

fn nothing_that_it_holds_is_lost_or_overtaken() {
    Rig::start().run(0, &mut python("tests/test_sharing.py")).finish();
}

fn it_keeps_the_directory_and_the_umask_that_it_has_set() {
    moves::settled(&python("tests/settler.py"));
}

fn cpythons_tests_of_sockets() {
    Rig::start().run(0, &mut python("tests/test_cpython.py")).finish();
}

fn random_reads_give_what_a_kernel_sockets_file_gives() {
    Rig::start().run(0, &mut python("tests/test_kernel.py")).finish();
}

fn it_survives_exceptions_handlers_and_finalizers() {
    Rig::start().run(0, &mut python("tests/test_interruptions.py")).finish();
}

fn only_an_end_in_good_order_is_a_clean_close() {
    Rig::start().run(0, &mut python("tests/test_endings.py")).finish();
}

fn its_numbers_are_the_protocols() {
    let kinds = Kind::ALL.iter().map(|&kind| format!("{kind:?} {}\n", kind as u16));
    let causes = Cause::ALL.iter().map(|&it| format!("{it:?} {} {}\n", it as u16, it.errno()));
    let theirs = python("tests/print_numbers.py").output().unwrap().stdout;
    assert_eq!(String::from_utf8(theirs).unwrap(), kinds.chain(causes).collect::<String>());
}

fn shout() {
    examples::shouting(python("examples/shout.py"));
}

fn redis_counter() {
    examples::counting(python("examples/redis_counter.py"), 25);
}

fn no_byte_is_lost_or_repeated_while_bytes_flow() {
    moves::flowing(&python("tests/relay.py"), 25);
}

fn it_moves_while_blocked_in_a_read_or_a_write() {
    moves::blocked(&python("tests/relay.py"));
}

fn a_failed_save_or_restore_leaves_it_on_its_source() {
    moves::failing(python("tests/relay.py"), &[("save fails", "no ink")]);
}

fn an_original_that_cannot_say_why_it_stops_runs_no_handler() {
    moves::orphaned(python("tests/relay.py").env("STATUS_IF_UNWOUND", "7"));
}

fn what_steps_wrote_to_a_file_outlives_a_move() {
    let rig = Rig::start();
    let (node, copy) = (rig.node(0), rig.0.dir().join("copy"));
    let (mut ours, theirs) = node.socket_pair(Framing::Bytes).unwrap();
    let id = node.spawn(python("tests/copier.py").arg(&copy), vec![theirs.into()], None).unwrap();
    for line in [b"one\n", b"two\n"] {
        ours.send(line).unwrap();
        ours.read_exact(&mut [0; 4]).unwrap();
        rig.move_around(id, 1);
    }
    ours.send(b"end\n").unwrap();
    ours.read_exact(&mut [0; 4]).unwrap();
    ours.half_close(Direction::Write).unwrap();
    let copied = || fs::read_to_string(&copy).ok().filter(|it| it.ends_with("end\n"));
    assert_eq!(eventually("its last line", copied), "one\ntwo\nend\n");
}

fn a_step_that_has_started_a_child_moves_and_still_gets_what_it_has_inherited() {
    moves::late(&python("tests/latecomer.py"));
}

fn it_stays_while_it_writes_a_compressed_file() {
    let rig = Rig::start();
    let (node, copy) = (rig.node(0), rig.0.dir().join("copy.bz2"));
    let (mut ours, theirs) = node.socket_pair(Framing::Bytes).unwrap();
    let id = node.spawn(python("tests/copier.py").arg(&copy), vec![theirs.into()], None).unwrap();
    ours.send(b"one\n").unwrap();
    ours.read_exact(&mut [0; 4]).unwrap();
    rig.refuses(id, "is whole only once it is closed");
}

fn a_step_that_has_exited_is_not_run_again() {
    let rig = Rig::start();
    let (node, ledger) = (rig.node(0), rig.0.dir().join("ledger"));
    let (mut ours, theirs) = node.socket_pair(Framing::Bytes).unwrap();
    let id =
        node.spawn(python("tests/quitter.py").arg(&ledger), vec![theirs.into()], None).unwrap();
    let entries = || fs::read_to_string(&ledger).ok().filter(|it| !it.is_empty());
    eventually("its entry", entries);
    rig.refuses(id, "it is exiting");
    assert_eq!(ours.read_to_end(&mut Vec::new()).unwrap(), 800 << 10);
    assert_eq!(entries().unwrap(), "done\n");
}

fn nor_is_one_in_whose_end_a_handler_makes_a_call() {
    let rig = Rig::start();
    for kind in ["lambda", "method", "partial", "forgetful", "__del__", "finalize"] {
        let (node, ledger) = (rig.node(0), rig.0.dir().join(kind));
        let (mut ours, theirs) = node.socket_pair(Framing::Bytes).unwrap();
        let mut program = python("tests/signalled.py");
        let id = node.spawn(program.arg(&ledger).arg(kind), vec![theirs.into()], None).unwrap();
        ours.read_exact(&mut [0]).unwrap();
        rig.refuses(id, "a signal handler or a finalizer is in a call");
        ours.send(b"!").unwrap();
        ours.read_exact(&mut [0]).unwrap();
        rig.move_around(id, 1);
        assert_eq!(fs::read_to_string(&ledger).unwrap(), "done\n", "{kind}");
    }
}

/// Waits until `stalled_reader.py` has taken a step, and lets it take the next after `meanwhile`.
fn between_steps(reader: &mut Running, meanwhile: impl FnOnce()) {
    reader.0.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("it has taken its step");
    meanwhile();
    reader.0.stdin.as_mut().unwrap().write_all(b"!").unwrap();
}

fn stalled_reader(rig: &Rig, node: usize, fault: &str) -> Running {
    rig.run(node, python("tests/stalled_reader.py").arg(fault).stdin(Stdio::piped()))
}

fn a_fileno_gives_the_saved_bytes_after_a_wait_for_a_verdict() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let mut reader = stalled_reader(&rig, fifo.standby, "stalled");
    between_steps(&mut reader, || rig.stall(&fifo));
    between_steps(&mut reader, || rig.0.resume(fifo.holder));
    assert_eq!(reader.finish(), "saved\n");
}

fn a_write_ahead_that_was_refused_says_only_once_to_try_again() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let mut writer = rig.run(fifo.standby, python("tests/stalled_writer.py").stdin(Stdio::piped()));
    between_steps(&mut writer, || rig.stall(&fifo));
    assert_eq!(writer.finish(), "ARBITER_UNAVAILABLE\nLOST\nLOST\n");
}

fn a_stream_with_a_fileno_gets_its_saved_bytes_after_it_was_cut_off() {
    let rig = Rig::start();
    let fifo = rig.shared_fifo("kept");
    let (mut reader, copies) =
        (stalled_reader(&rig, fifo.third, "cut off"), [fifo.holder, fifo.standby]);
    between_steps(&mut reader, || {
        copies.into_iter().for_each(|node| rig.0.pause(node));
        let beside_it = fifo.readers[fifo.third].as_ref();
        fifo.nodes[fifo.third].wait(&[(beside_it, Interest::Loss)], None).unwrap();
    });
    between_steps(&mut reader, || copies.into_iter().for_each(|node| rig.0.resume(node)));
    assert_eq!(reader.finish(), "saved\n");
}
