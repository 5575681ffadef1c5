//! What peers see when a Rust program ends: the table "Endings" of docs/client.md.

use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind, Read};
use std::os::unix::net::UnixListener;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::task::Poll;
use std::thread;
use std::time::{Duration, Instant};

use driftline_client::asynchronous::Node;
use driftline_client::{Direction, Framing, Stream};
use driftline_core::InboxView;
use driftline_local::{Cause, Decoder, Kind, VERSION};
use driftline_node::control::Client;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::rig::{PATIENCE, Rig, cause, eventually, role, should_panic};

crate::tests! {
    joining_a_paused_node_fails_in_time,
    a_panic_in_main_loses_the_streams_of_other_tasks,
    a_task_that_the_end_of_main_cuts_short_is_lost,
    a_stream_that_was_dropped_in_a_panic_is_lost_though_the_program_then_exits,
    a_panic_that_was_caught_does_not_spoil_later_drops,
    returning_from_main_closes_cleanly_after_all_that_was_written,
    the_end_of_main_does_not_wait_for_a_reader_that_it_cuts_short,
    an_abort_after_a_dropped_send_loses_only_that_stream,
    a_connection_that_was_never_taken_is_reset_at_the_exit,
    an_error_is_a_loss_once_closes_are_required,
    an_error_is_a_loss_unless_drops_are_to_close,
    what_only_reads_is_closed_by_a_drop,
    known_issue_so_is_a_reading_end_that_was_passed,
    so_is_a_socket_whose_writing_was_closed,
    what_was_given_to_a_refused_spawn_is_lost,
    an_abort_or_a_spawn_that_is_cut_short_is_no_clean_close,
    a_spawn_that_was_sent_gives_its_child_the_stream_though_it_is_dropped,
    a_send_that_was_refused_can_be_made_again,
    a_send_that_was_saved_does_not_fail_with_a_later_write,
    a_write_ahead_that_was_refused_says_only_once_to_try_again,
    an_exit_reports_a_write_ahead_that_has_failed_before_it,
    an_empty_stream_that_is_read_by_offset_does_not_end_for_want_of_a_verdict,
    a_programs_own_read_by_offset_makes_no_write_wait_for_one,
    bytes_that_a_dropped_read_took_are_not_hidden_behind_a_clean_end,
    a_write_ahead_that_was_refused_makes_every_end_a_loss,
    what_a_forked_child_drops_stays_open_in_its_parent,
}

/// Several of these are races between a runtime's threads.
const ROUNDS: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Clean,
    Loss,
}

/// Runs `main` as `#[tokio::main]` does, with drops that close unless they see a failure, and says whether it returned.
fn run(rig: &Rig, main: impl AsyncFnOnce(Node) + Send) -> bool {
    let socket = rig.socket(0);
    let program = move || {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        runtime.block_on(async {
            let node = Node::connect_at(socket).await.unwrap();
            node.close_on_drop();
            main(node).await
        });
    };
    thread::scope(|scope| scope.spawn(program).join().is_ok())
}

fn read_all(mut stream: Stream) -> (usize, Ending) {
    let mut data = Vec::new();
    let ending = match stream.read_to_end(&mut data) {
        Ok(_) => Ending::Clean,
        Err(error) if error.kind() == ErrorKind::ConnectionReset => Ending::Loss,
        Err(error) => panic!("{error}"),
    };
    (data.len(), ending)
}

/// In every round, `program` connects to the name that it is given and writes.
#[track_caller]
fn peer_sees(expected: (usize, Ending), program: impl Fn(&Rig, &str)) {
    let rig = Rig::start();
    let listener = rig.node(1).listen("peer", Framing::Bytes, 1).unwrap();
    for round in 0..ROUNDS {
        let seen = thread::scope(|scope| {
            let reader = scope.spawn(|| read_all(listener.accept().unwrap()));
            program(&rig, "peer");
            reader.join().unwrap()
        });
        assert_eq!(seen, expected, "in round {round}");
    }
}

/// Writes half an answer, and returns the work that would never finish it.
async fn half_an_answer(node: &Node, name: &str) -> impl Future<Output = ()> + use<> {
    let out = node.connect_to(name, None).await.unwrap();
    out.send("half").await.unwrap();
    async move {
        pending::<()>().await;
        drop(out);
    }
}

fn a_panic_in_main_loses_the_streams_of_other_tasks() {
    /// Gives the workers time to drop the aborted task before the runtime shuts down.
    struct SlowCleanUp;
    impl Drop for SlowCleanUp {
        fn drop(&mut self) {
            thread::sleep(Duration::from_millis(10));
        }
    }
    peer_sees((4, Ending::Loss), |rig, name| {
        assert!(!run(rig, async |node| {
            let (_slow, mut tasks) = (SlowCleanUp, JoinSet::new());
            tasks.spawn(half_an_answer(&node, name).await);
            panic!("main fails, as this test wants");
        }));
    });
}

fn a_task_that_the_end_of_main_cuts_short_is_lost() {
    peer_sees((4, Ending::Loss), |rig, name| {
        assert!(run(rig, async |node| drop(tokio::spawn(half_an_answer(&node, name).await))));
    });
}

fn a_stream_that_was_dropped_in_a_panic_is_lost_though_the_program_then_exits() {
    peer_sees((4, Ending::Loss), |rig, name| {
        assert!(run(rig, async |node| {
            let mut socket = node.connect_to(name, None).await.unwrap();
            let task = tokio::spawn(async move {
                socket.send("half").await.unwrap();
                let answer = timeout(Duration::from_millis(5), socket.read_u8()).await;
                answer.expect("the task fails, as this test wants").ok();
            });
            assert!(task.await.unwrap_err().is_panic());
            node.exit().await.ok();
        }));
    });
}

fn a_panic_that_was_caught_does_not_spoil_later_drops() {
    peer_sees((3, Ending::Clean), |rig, name| {
        assert!(run(rig, async |node| {
            catch_unwind(AssertUnwindSafe(|| panic!("this test catches it"))).ok();
            let out = node.connect_to(name, None).await.unwrap();
            tokio::spawn(async move { out.send("all").await.unwrap() }).await.unwrap();
        }));
    });
}

fn returning_from_main_closes_cleanly_after_all_that_was_written() {
    peer_sees((1 << 20, Ending::Clean), |rig, name| {
        assert!(run(rig, async |node| {
            let mut out = node.connect_to(name, None).await.unwrap();
            for _ in 0..16 {
                out.write_all(&[0; 64 << 10]).await.unwrap();
            }
        }));
    });
}

/// One thread drops the tasks, so it must not wait for one connection before it has seen to the other.
fn the_end_of_main_does_not_wait_for_a_reader_that_it_cuts_short() {
    let rig = Rig::start();
    for round in 0..8 {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let mut nodes = Vec::new();
            for node in 0..2 {
                nodes.push(Node::connect_at(rig.socket(node)).await.unwrap());
            }
            nodes.rotate_left(round % 2);
            let name = format!("stalled {round}");
            let from = nodes[0].open_fifo(&name, Direction::Read).await.unwrap();
            let to = nodes[1].open_fifo(&name, Direction::Write).await.unwrap();
            tokio::spawn(async move {
                pending::<()>().await;
                drop(from);
            });
            for _ in 0..2 {
                to.write_ahead(vec![0; 4 << 20]).await.unwrap();
            }
        });
    }
}

fn an_abort_after_a_dropped_send_loses_only_that_stream() {
    assert!(run(&Rig::start(), async |node| {
        let (other, feed) = node.pipe().await.unwrap();
        feed.send("saved").await.unwrap();
        let (mut stalled, out) = node.pipe().await.unwrap();
        let send = || timeout(Duration::from_millis(300), out.send_with(&[0; 1 << 16], &[]));
        while send().await.is_ok() {}
        out.abort().await;
        assert_eq!(other.receive(100).await.unwrap().unwrap().data, "saved");
        let ending = stalled.read_to_end(&mut Vec::new()).await;
        assert_eq!(ending.unwrap_err().kind(), ErrorKind::ConnectionReset);
    }));
}

fn a_connection_that_was_never_taken_is_reset_at_the_exit() {
    let rig = Rig::start();
    let far = rig.node(1);
    let mut connection = None;
    assert!(run(&rig, async |node| {
        let listener = node.listen("service", Framing::Bytes, 1).await.unwrap();
        let mut accept = Box::pin(listener.accept());
        assert!(timeout(Duration::ZERO, &mut accept).await.is_err());
        connection = Some(eventually("a connection", || far.connect_to("service", None).ok()));
        drop(accept);
        node.exit().await.unwrap();
    }));
    assert_eq!(read_all(connection.unwrap()), (0, Ending::Loss));
}

fn an_error_is_a_loss_once_closes_are_required() {
    for (fails, ending) in [(true, Ending::Loss), (false, Ending::Clean)] {
        peer_sees((4, ending), |rig, name| {
            let main = || -> io::Result<()> {
                let node = rig.node(0);
                node.require_close();
                let out = node.connect_to(name, None)?;
                out.send(b"some")?;
                if fails {
                    return Err(ErrorKind::NotFound.into());
                }
                Ok(node.exit()?)
            };
            assert_eq!(main().is_err(), fails);
        });
    }
}

fn an_error_is_a_loss_unless_drops_are_to_close() {
    let rig = Rig::start();
    let cases =
        [(true, false, Ending::Loss), (false, false, Ending::Clean), (true, true, Ending::Clean)];
    for (round, (fails, closes_on_drop, ending)) in cases.into_iter().enumerate() {
        let name = format!("report {round}");
        let reader = rig.node(1).open_fifo(&name, Direction::Read).unwrap();
        let main = || -> io::Result<()> {
            let node = driftline_client::Node::connect_at(rig.socket(0))?;
            if closes_on_drop {
                node.close_on_drop();
            }
            let out = node.open_fifo(&name, Direction::Write)?;
            out.send(b"some")?;
            if fails {
                return Err(ErrorKind::NotFound.into());
            }
            Ok(out.close()?)
        };
        assert_eq!(main().is_err(), fails);
        assert_eq!(read_all(reader), (4, ending));
    }
}

fn what_only_reads_is_closed_by_a_drop() {
    let rig = Rig::start();
    let node = driftline_client::Node::connect_at(rig.socket(0)).unwrap();
    let fifo = [Direction::Read, Direction::Write].map(|it| node.open_fifo("f", it).unwrap());
    for (reader, writer) in [node.pipe().unwrap(), fifo.into()] {
        drop((reader.duplicate().unwrap(), reader));
        let refusal = eventually("a refusal", || writer.send(b"!").err());
        assert_eq!(refusal.cause(), Cause::BrokenPipe);
    }
}

fn known_issue_so_is_a_reading_end_that_was_passed() {
    should_panic("it was lost", || {
        let rig = Rig::start();
        let node = driftline_client::Node::connect_at(rig.socket(0)).unwrap();
        let (reader, writer) = node.pipe().unwrap();
        let (sender, receiver) = node.socket_pair(Framing::Messages).unwrap();
        sender.send_with(b"!", &[reader.as_ref()]).unwrap();
        reader.close().unwrap();
        drop(receiver.receive(1).unwrap());
        let refusal = eventually("a refusal", || writer.send(b"!").err());
        assert_eq!(refusal.cause(), Cause::BrokenPipe, "it was lost");
    });
}

fn so_is_a_socket_whose_writing_was_closed() {
    let rig = Rig::start();
    let peer = rig.node(1);
    let listener = peer.listen("peer", Framing::Bytes, 1).unwrap();
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let node = runtime.block_on(Node::connect_at(rig.socket(0))).unwrap();
    for is_by_tokio in [false, true] {
        let accepted = thread::scope(|scope| {
            let accepting = scope.spawn(|| listener.accept().unwrap());
            runtime.block_on(async {
                let mut stream = node.connect_to("peer", None).await.unwrap();
                stream.write_all(b"some").await.unwrap();
                match is_by_tokio {
                    true => stream.shutdown().await.unwrap(),
                    false => stream.half_close(Direction::Write).await.unwrap(),
                }
            });
            accepting.join().unwrap()
        });
        let status = eventually("the drop", || {
            accepted.status().ok().filter(|it| it.broken || it.writing_lost)
        });
        assert!(!status.writing_lost);
        assert_eq!(read_all(accepted), (4, Ending::Clean));
    }
}

fn what_was_given_to_a_refused_spawn_is_lost() {
    let rig = Rig::start();
    let node = rig.node(0);
    let from = node.open_fifo("output", Direction::Read).unwrap();
    let to = node.open_fifo("output", Direction::Write).unwrap();
    node.spawn(&Command::new("true"), vec![to.into()], Some("nowhere")).unwrap_err();
    assert_eq!(read_all(from), (0, Ending::Loss));
}

fn bytes_that_a_dropped_read_took_are_not_hidden_behind_a_clean_end() {
    let rig = Rig::start();
    let far = rig.node(1);
    for way in ["close", "drop", "shutdown", "exit"] {
        let staying = far.open_fifo(way, Direction::Read).unwrap();
        let to = far.open_fifo(way, Direction::Write).unwrap();
        to.send(b"taken").unwrap();
        assert!(run(&rig, async |node| {
            let mut leaving = node.open_fifo(way, Direction::Read).await.unwrap();
            // The library takes a reply for a buffer that has room, and hands it to one that has less.
            let mut buffer = [0; 5];
            let mut read = Box::pin(leaving.read(&mut buffer));
            assert!(poll_fn(|cx| Poll::Ready(read.as_mut().poll(cx))).await.is_pending());
            drop(read);
            assert_eq!(leaving.read_u8().await.unwrap(), b't');
            match way {
                "close" => leaving.close().await.unwrap(),
                "drop" => drop(leaving),
                "shutdown" => leaving.half_close(Direction::Read).await.unwrap(),
                _ => node.exit().await.unwrap(),
            }
        }));
        to.close().unwrap();
        assert_eq!(read_all(staying), (0, Ending::Loss), "{way}");
    }
}

/// A real node refuses so only while a stream waits for a verdict, so this test plays the node.
fn a_write_ahead_that_was_refused_makes_every_end_a_loss() {
    for way in ["close", "drop", "exit"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node");
        let listener = UnixListener::bind(&path).unwrap();
        let program = thread::spawn(move || {
            let node = driftline_client::Node::connect_at(path).unwrap();
            node.close_on_drop();
            let to = node.open_fifo("out", Direction::Write).unwrap();
            to.write_ahead("refused").unwrap();
            match way {
                "close" => assert!(to.close().is_err()),
                "drop" => drop(to),
                _ => assert!(node.exit().is_err()),
            }
        });
        let (mut socket, _) = listener.accept().unwrap();
        let (mut decoder, mut calls) = (Decoder::default(), 0..);
        let ending = loop {
            let Some(frame) = decoder.take(usize::MAX).unwrap() else {
                poll(&mut [PollFd::new(&socket, PollFlags::IN)], None).unwrap();
                decoder.fill(&socket).unwrap();
                continue;
            };
            let (kind, numbers) = match frame.kind {
                Kind::Hello => (Kind::Welcome, vec![VERSION, 1, 1, 0, 0]),
                Kind::OpenFifo => (Kind::Opened, vec![calls.next().unwrap(), 0]),
                Kind::Write => {
                    (Kind::Failed, vec![calls.next().unwrap(), Cause::ArbiterUnavailable as u64])
                }
                Kind::Thread | Kind::Closing => continue,
                ending => break ending,
            };
            let mut reply = Vec::new();
            driftline_local::head(kind, &numbers, 0, &mut reply);
            std::io::Write::write_all(&mut socket, &reply).unwrap();
        };
        assert_eq!(ending, Kind::Abandon, "{way}");
        drop(socket);
        program.join().unwrap();
    }
}

fn what_a_forked_child_drops_stays_open_in_its_parent() {
    let rig = Rig::start();
    let from = rig.node(1).open_fifo("forked", Direction::Read).unwrap();
    rig.run(0, &mut role("forker")).finish();
    assert_eq!(read_all(from), (b"before, after".len(), Ending::Clean));
}

fn an_abort_or_a_spawn_that_is_cut_short_is_no_clean_close() {
    for way in ["abort", "spawn", "spawn of an impossible command", "spawn that waits"] {
        peer_sees((4, Ending::Loss), |rig, name| {
            assert!(run(rig, async |node| {
                let out = node.connect_to(name, None).await.unwrap();
                out.send("half").await.unwrap();
                let command = Command::new("true");
                match way {
                    "abort" => drop(out.abort()),
                    "spawn" => drop(node.spawn(&command, vec![out.into()], None)),
                    "spawn that waits" => {
                        let unread = node.open_fifo("unread", Direction::Write).await.unwrap();
                        unread.write_ahead("in flight").await.unwrap();
                        let spawn = node.spawn(&command, vec![unread.into(), out.into()], None);
                        assert!(timeout(Duration::ZERO, spawn).await.is_err());
                    }
                    _ => {
                        let mut command = Command::new("true");
                        command.arg("x".repeat(1 << 20));
                        node.spawn(&command, vec![out.into()], None).await.unwrap_err();
                    }
                }
            }));
        });
    }
}

fn a_spawn_that_was_sent_gives_its_child_the_stream_though_it_is_dropped() {
    let rig = Rig::start();
    assert!(run(&rig, async |node| {
        let (mut ours, theirs) = node.socket_pair(Framing::Bytes).await.unwrap();
        let command = role("greeter");
        rig.0.pause(0);
        let spawn = node.spawn(&command, vec![theirs.into()], None);
        assert!(timeout(Duration::ZERO, spawn).await.is_err());
        rig.0.resume(0);
        let mut heard = String::new();
        ours.read_to_string(&mut heard).await.unwrap();
        assert_eq!(heard, "hello");
    }));
}

fn a_send_that_was_refused_can_be_made_again() {
    let rig = Rig::on_etcd("");
    let mut fifo = rig.shared_fifo("kept");
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let node = Node::connect_at(rig.socket(fifo.standby)).await.unwrap();
        let to = node.open_fifo("kept", Direction::Write).await.unwrap();
        to.send(", early").await.unwrap();
        rig.stall(&fifo);
        assert_eq!(cause(to.send(", refused").await), Cause::ArbiterUnavailable);
        rig.signal_arbiter(Signal::CONT);
        let began = Instant::now();
        while let Err(error) = to.send(", late").await {
            assert_eq!(error.cause(), Cause::ArbiterUnavailable);
            assert!(began.elapsed() < PATIENCE / 4, "it is refused for good");
            node.wait(&[], Some(Duration::from_millis(10))).await.unwrap();
        }
        to.close().await.unwrap();
    });
    let mut read = [0; 18];
    fifo.readers[fifo.standby].read_exact(&mut read).unwrap();
    assert_eq!(&read, b"saved, early, late");
}

fn a_write_ahead_that_was_refused_says_only_once_to_try_again() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let to = rig.node(fifo.standby).open_fifo("kept", Direction::Write).unwrap();
    rig.stall(&fifo);
    to.write_ahead(", refused").unwrap();
    assert_eq!(cause(to.saved()), Cause::ArbiterUnavailable);
    assert_eq!(cause(to.write_ahead(", later")), Cause::Lost);
    assert_eq!(cause(to.close()), Cause::Lost);
}

fn an_empty_stream_that_is_read_by_offset_does_not_end_for_want_of_a_verdict() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let reader = &fifo.readers[fifo.standby];
    assert_eq!(reader.receive_patiently_at(0, 9).unwrap().unwrap(), "saved");
    thread::scope(|scope| {
        let waiting = scope.spawn(|| reader.receive_patiently_at(5, 9));
        let mut holder = Client::connect(&rig.0.node(fifo.holder).socket).unwrap();
        let is_empty = |it: InboxView| (it.queued_bytes == 0).then_some(());
        eventually("it is empty", || holder.inboxes(PATIENCE).unwrap().pop().and_then(is_empty));
        rig.stall(&fifo);
        assert_eq!(cause(waiting.join().unwrap()), Cause::ArbiterUnavailable);
    });
}

fn a_programs_own_read_by_offset_makes_no_write_wait_for_one() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let to = rig.node(fifo.standby).open_fifo("kept", Direction::Write).unwrap();
    assert_eq!(fifo.readers[fifo.standby].receive_at(0, 9).unwrap().unwrap(), "saved");
    rig.signal_arbiter(rustix::process::Signal::STOP);
    rig.0.pause(fifo.holder);
    let writing = thread::spawn(move || to.send(b", in doubt"));
    eventually("the write ends", || writing.is_finished().then_some(()));
    assert!(writing.join().unwrap().is_err());
}

fn an_exit_reports_a_write_ahead_that_has_failed_before_it() {
    let rig = Rig::start();
    let node = rig.node(0);
    let (from, to) = node.pipe().unwrap();
    from.close().unwrap();
    to.write_ahead("the report").unwrap();
    // The node has failed that write by the time that it answers this.
    eventually("the pipe is broken", || to.status().unwrap().broken.then_some(()));
    assert_eq!(cause(node.exit()), Cause::BrokenPipe);
}

fn a_send_that_was_saved_does_not_fail_with_a_later_write() {
    let rig = Rig::on_etcd("");
    let fifo = rig.shared_fifo("kept");
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let node = Node::connect_at(rig.socket(fifo.standby)).await.unwrap();
        let to = node.open_fifo("kept", Direction::Write).await.unwrap();
        let mut first = Box::pin(to.send(", early"));
        assert!(poll_fn(|cx| Poll::Ready(first.as_mut().poll(cx))).await.is_pending());
        to.saved().await.unwrap();
        rig.stall(&fifo);
        to.write_ahead(", refused").await.unwrap();
        assert_eq!(cause(to.saved().await), Cause::ArbiterUnavailable);
        first.await.expect("it was saved");
    });
}

fn joining_a_paused_node_fails_in_time() {
    let rig = Rig::start();
    let socket = rig.socket(1);
    rig.0.pause(1);
    let joining = std::thread::spawn(move || driftline_client::Node::connect_at(socket).is_err());
    std::thread::sleep(std::time::Duration::from_secs(6));
    assert!(joining.is_finished() && joining.join().unwrap(), "it waits in silence");
    let mut run = crate::services::driftline(&rig, "run true");
    let ended = run.env(driftline_local::SOCKET_VARIABLE, rig.socket(1)).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(125) && said.contains("is paused or overloaded"), "{said}");
    rig.0.resume(1);
    rig.node(1).exit().unwrap();
}
