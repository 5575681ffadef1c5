//! The library under tokio, and above all the dropping of futures.

use std::future::poll_fn;
use std::pin::pin;
use std::process::Command;
use std::task::Poll;
use std::time::Duration;

use driftline_client::asynchronous::{Node, Stream};
use driftline_client::{Cause, Direction, Framing, Interest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Builder;

use crate::rig::{Rig, cause, pattern};

crate::tests! {
    no_byte_is_lost_with_a_dropped_read_or_write,
    no_connection_is_lost_with_a_dropped_accept,
    a_dropped_opening_of_a_fifo_goes_to_the_next_or_is_lost,
    a_dropped_read_leaves_later_bytes_to_other_sharers,
    an_aborted_sharer_tells_the_others_of_a_dropped_reads_bytes,
    receive_cuts_the_bytes_of_a_larger_dropped_read_and_no_message,
    a_dropped_async_read_takes_nothing_from_a_stream_that_is_passed,
    its_timeout_hides_no_bytes_from_a_later_read,
    known_issue_it_leaves_later_bytes_to_other_sharers,
    a_new_sharer_writes_behind_what_was_written_ahead,
    so_does_a_duplicate_of_a_duplicate_however_it_writes,
    a_duplicate_can_read_the_echo_that_writes_ahead_wait_for,
    many_tasks_share_one_connection,
    a_dead_node_fails_the_calls_in_progress,
    a_lost_sharer_leaves_bytes_to_recover,
    a_dropped_recovery_leaves_no_clean_end,
    a_stream_is_not_given_away_without_a_dropped_recoverys_bytes,
}

fn on_a_cluster(test: impl AsyncFnOnce(&Rig, Node, Node)) {
    let rig = Rig::start();
    Builder::new_multi_thread().worker_threads(3).enable_all().build().unwrap().block_on(async {
        let near = Node::connect_at(rig.socket(0)).await.unwrap();
        let far = Node::connect_at(rig.socket(1)).await.unwrap();
        [&near, &far].into_iter().for_each(Node::close_on_drop);
        test(&rig, near, far).await;
    });
}

/// Polls once, and drops the future a while later, whatever has come for it by then.
async fn impatiently<T>(micros: u64, future: impl Future<Output = T>) -> Option<T> {
    let mut future = pin!(future);
    if let Poll::Ready(result) = poll_fn(|cx| Poll::Ready(future.as_mut().poll(cx))).await {
        return Some(result);
    }
    std::thread::sleep(Duration::from_micros(micros % 400));
    None
}

fn no_byte_is_lost_with_a_dropped_read_or_write() {
    on_a_cluster(async |_, near, far| {
        let from = far.open_fifo("bytes", Direction::Read).await.unwrap();
        let to = near.open_fifo("bytes", Direction::Write).await.unwrap();
        let all = pattern(500_000);
        let chunks: Vec<_> = all.chunks(1000).map(<[u8]>::to_vec).collect();
        tokio::spawn(async move {
            for (turn, chunk) in (0..).zip(chunks) {
                impatiently(turn * 7, to.send(chunk)).await.transpose().unwrap();
            }
        });
        let mut read = Vec::new();
        // No read is ever awaited, so every byte comes by one that was dropped.
        for turn in 0.. {
            match impatiently(turn * 13, from.receive(700)).await.map(Result::unwrap) {
                Some(Some(message)) => read.extend(message.data),
                Some(None) => break,
                None => {}
            }
        }
        assert!(read == all);
    });
}

fn a_dropped_opening_of_a_fifo_goes_to_the_next_or_is_lost() {
    on_a_cluster(async |_, near, far| {
        for (name, tries_again) in [("again", true), ("never", false)] {
            let from = far.open_fifo(name, Direction::Read).await.unwrap();
            let mut opening = Box::pin(near.open_fifo(name, Direction::Write));
            if poll_fn(|cx| Poll::Ready(opening.as_mut().poll(cx))).await.is_ready() {
                continue;
            }
            // It is too late to call it off then.
            tokio::time::sleep(Duration::from_millis(200)).await;
            drop(opening);
            if tries_again {
                let early = tokio::time::timeout(Duration::from_millis(100), from.receive(9)).await;
                assert!(early.is_err(), "the stream has ended");
                let to = near.open_fifo(name, Direction::Write).await.unwrap();
                to.send("whole").await.unwrap();
                to.close().await.unwrap();
                assert_eq!(from.receive(9).await.unwrap().unwrap().data, "whole");
            } else {
                assert_eq!(cause(from.receive(9).await), Cause::WriterLost);
            }
            assert!(from.receive(9).await.unwrap().is_none());
        }
    });
}

fn no_connection_is_lost_with_a_dropped_accept() {
    on_a_cluster(async |_, near, far| {
        let listener = far.listen("service", Framing::Bytes, 128).await.unwrap();
        let connect = |number: u8| {
            let near = near.clone();
            tokio::spawn(async move {
                near.connect_to("service", None).await.unwrap().send(vec![number]).await.unwrap();
            })
        };
        let connecting: Vec<_> = (0..100).map(connect).collect();
        let (mut heard, mut turn) = (Vec::new(), 0);
        while heard.len() < 100 {
            turn += 13;
            if let Some(stream) = impatiently(turn, listener.accept()).await {
                heard.push(stream.unwrap().read_u8().await.unwrap());
            }
        }
        heard.sort_unstable();
        assert_eq!(heard, Vec::from_iter(0..100));
        for connection in connecting {
            connection.await.unwrap();
        }
        assert!(listener.stop_accepting().await.unwrap().is_none());
    });
}

fn a_dropped_read_leaves_later_bytes_to_other_sharers() {
    on_a_cluster(async |_, node, _| {
        let (first, to) = node.pipe().await.unwrap();
        let mut second = first.duplicate().await.unwrap();
        assert!(impatiently(0, first.receive(10)).await.is_none());
        assert!(first.stop_reading().await.unwrap().is_none());
        to.send("a").await.unwrap();
        assert_eq!(second.read_u8().await.unwrap(), b'a');

        // One that has been answered keeps its bytes, and they make the stream readable.
        to.send("b").await.unwrap();
        assert!(impatiently(0, first.receive(10)).await.is_none());
        assert_eq!(node.wait(&[(first.as_ref(), Interest::Readable)], None).await.unwrap(), [0]);
        assert_eq!(first.receive(10).await.unwrap().unwrap().data, "b");
    });
}

fn an_aborted_sharer_tells_the_others_of_a_dropped_reads_bytes() {
    on_a_cluster(async |_, node, _| {
        let (first, to) = node.pipe().await.unwrap();
        let second = first.duplicate().await.unwrap();
        to.send("ab").await.unwrap();
        assert!(impatiently(0, first.receive(10)).await.is_none());
        assert_eq!(first.receive(1).await.unwrap().unwrap().data, "a");
        to.close().await.unwrap();
        node.require_close();
        drop(first);
        assert_eq!(cause(second.receive(1).await), Cause::WriterLost);
    });
}

fn receive_cuts_the_bytes_of_a_larger_dropped_read_and_no_message() {
    on_a_cluster(async |_, near, _| {
        for (framing, sizes) in [(Framing::Bytes, &[600, 400][..]), (Framing::Messages, &[1000])] {
            let (mut from, to) = near.socket_pair(framing).await.unwrap();
            assert!(impatiently(0, from.read(&mut [0; 2000])).await.is_none());
            to.send(pattern(1000)).await.unwrap();
            to.close().await.unwrap();
            let mut parts = Vec::new();
            while let Some(message) = from.receive(600).await.unwrap() {
                parts.push(message.data);
            }
            assert_eq!(Vec::from_iter(parts.iter().map(|part| part.len())), sizes);
            assert_eq!(parts.concat(), pattern(1000));
        }
    });
}

fn many_tasks_share_one_connection() {
    on_a_cluster(async |_, near, far| {
        let listener = far.listen("bulk", Framing::Bytes, 128).await.unwrap();
        let mut tasks = tokio::task::JoinSet::new();
        for size in (0..32).map(|it| 1 + it * 170_000) {
            let (to, from) = tokio::join!(near.connect_to("bulk", None), listener.accept());
            let (mut to, mut from) = (to.unwrap(), from.unwrap());
            tasks.spawn(async move {
                to.write_all(&pattern(size)).await.unwrap();
                to.shutdown().await.unwrap();
            });
            tasks.spawn(async move {
                let mut read = Vec::new();
                from.read_to_end(&mut read).await.unwrap();
                assert!(read == pattern(size));
            });
        }
        tasks.join_all().await;
        near.exit().await.unwrap();
    });
}

fn a_dead_node_fails_the_calls_in_progress() {
    on_a_cluster(async |rig, node, _| {
        let (from, _to) = node.pipe().await.unwrap();
        let mut unread = node.open_fifo("unread", Direction::Write).await.unwrap();
        unread.write_all(b"in flight").await.unwrap();
        let (read, ()) = tokio::join!(from.receive(1), async { rig.0.kill(0) });
        assert_eq!(cause(read), Cause::Disconnected);
        assert_eq!(cause(unread.flush().await), Cause::Unknown);
    });
}

/// The last reader of a pipe that has ended, and of which "two" was set aside.
async fn outliving_a_sharer(rig: &Rig, near: &Node, far: &Node) -> Stream {
    if let Some(from) = try_to_outlive_a_sharer(rig, near, far).await {
        return from;
    }
    for _ in 0..3 {
        rig.0.restart(1).unwrap();
        let far = Node::connect_at(rig.socket(1)).await.unwrap();
        if let Some(from) = try_to_outlive_a_sharer(rig, near, &far).await {
            return from;
        }
    }
    panic!("nothing is ever set aside");
}

/// Nothing shows that a claim has left its node. If it has not, no byte is set aside.
async fn try_to_outlive_a_sharer(rig: &Rig, near: &Node, far: &Node) -> Option<Stream> {
    let (from, to) = near.pipe().await.unwrap();
    let inbox = far.bind_datagram("sharer").await.unwrap();
    let sender = near.connect_to("sharer", None).await.unwrap();
    sender.send_with(b"x", &[from.as_ref()]).await.unwrap();
    let sharer = Stream::from(inbox.receive(1).await.unwrap().unwrap().passed.remove(0));
    to.send("onetwoend").await.unwrap();
    assert_eq!(sharer.receive(3).await.unwrap().unwrap().data, "one");
    assert_eq!(from.recover().await.unwrap(), None);

    // The claim waits at the paused node, which then grants it to a reader that is gone.
    rig.0.pause(0);
    let (read, ()) = tokio::join!(biased; sharer.receive(3), async {
        sharer.status().await.unwrap();
        rig.0.kill(1);
        rig.0.resume(0);
    });
    assert_eq!(cause(read), Cause::Disconnected);
    let patience = Some(Duration::from_secs(20));
    if near.wait(&[(from.as_ref(), Interest::Loss)], patience).await.unwrap().is_empty() {
        assert_eq!(from.receive(9).await.unwrap().unwrap().data, "twoend");
        return None;
    }
    assert_eq!(from.status().await.unwrap().set_aside, 1);
    assert_eq!(from.receive(3).await.unwrap().unwrap().data, "end");
    to.close().await.unwrap();
    Some(from)
}

fn a_lost_sharer_leaves_bytes_to_recover() {
    on_a_cluster(async |rig, near, far| {
        let from = outliving_a_sharer(rig, &near, &far).await;
        assert_eq!(cause(from.receive(3).await), Cause::Skipped);
        assert!(from.receive(3).await.unwrap().is_none());
        let set_aside = from.recover().await.unwrap().unwrap();
        assert_eq!((&set_aside.data[..], set_aside.maybe_delivered), (&b"two"[..], true));
    });
}

/// Drops a `recover` that has fetched its bytes.
async fn drop_a_recovery(rig: &Rig, from: &Stream) {
    let (mut recovery, mut has_asked) = (pin!(from.recover()), false);
    // The answer wakes this, which then leaves it untaken.
    poll_fn(|cx| {
        if std::mem::replace(&mut has_asked, true) {
            return Poll::Ready(());
        }
        rig.0.pause(0);
        assert!(recovery.as_mut().poll(cx).is_pending());
        rig.0.resume(0);
        Poll::Pending
    })
    .await;
}

fn a_dropped_recovery_leaves_no_clean_end() {
    for ending in ["close", "drop", "abort", "half_close", "exit"] {
        on_a_cluster(async |rig, near, far| {
            let node = Node::connect_at(rig.socket(0)).await.unwrap();
            let listener = node.listen("other", Framing::Bytes, 1).await.unwrap();
            let (sender, taker) = tokio::join!(near.connect_to("other", None), listener.accept());
            let from = outliving_a_sharer(rig, &near, &far).await;
            sender.unwrap().send_with(b"x", &[from.as_ref()]).await.unwrap();
            let other =
                Stream::from(taker.unwrap().receive(1).await.unwrap().unwrap().passed.remove(0));
            drop_a_recovery(rig, &from).await;
            assert_eq!(other.recover().await.unwrap(), None);
            match ending {
                "close" => from.close().await.unwrap(),
                "abort" => from.abort().await,
                "half_close" => from.half_close(Direction::Read).await.unwrap(),
                "exit" => near.exit().await.unwrap(),
                _ => {
                    drop(from);
                    near.exit().await.unwrap();
                }
            }
            assert_eq!(cause(other.receive(3).await), Cause::WriterLost, "{ending}");
        });
    }
}

fn a_stream_is_not_given_away_without_a_dropped_recoverys_bytes() {
    on_a_cluster(async |rig, near, far| {
        let from = outliving_a_sharer(rig, &near, &far).await;
        drop_a_recovery(rig, &from).await;
        let child = near.spawn(&Command::new("true"), vec![from.into()], None).await;
        assert_eq!(cause(child), Cause::Busy);
    });
}

async fn drop_an_async_read(from: &mut Stream) {
    tokio::time::timeout(Duration::from_millis(1), from.read(&mut [0; 9])).await.unwrap_err();
}

fn a_dropped_async_read_takes_nothing_from_a_stream_that_is_passed() {
    on_a_cluster(async |_, node, _| {
        let (mut from, to) = node.pipe().await.unwrap();
        let (sender, receiver) = node.socket_pair(Framing::Messages).await.unwrap();
        drop_an_async_read(&mut from).await;
        sender.send_with(b"x", &[from.as_ref()]).await.unwrap();
        to.send("request").await.unwrap();
        to.close().await.unwrap();
        let worker = Stream::from(receiver.receive(1).await.unwrap().unwrap().passed.remove(0));
        assert_eq!(worker.receive(9).await.unwrap().unwrap().data, "request");
    });
}

fn its_timeout_hides_no_bytes_from_a_later_read() {
    on_a_cluster(async |_, node, _| {
        let (mut from, to) = node.pipe().await.unwrap();
        from.set_read_timeout(Some(Duration::from_millis(50)));
        impatiently(0, from.read(&mut [0])).await;
        // The node's later alarm shows that the read's has rung.
        node.wait(&[], Some(Duration::from_millis(100))).await.unwrap();
        to.send("x").await.unwrap();
        assert_eq!(from.read_u8().await.unwrap(), b'x');
    });
}

/// `AsyncRead` is not told when its caller gives up.
fn known_issue_it_leaves_later_bytes_to_other_sharers() {
    crate::rig::should_panic("the dropped read has it", || {
        on_a_cluster(async |_, node, _| {
            let (mut from, to) = node.pipe().await.unwrap();
            let other = from.duplicate().await.unwrap();
            drop_an_async_read(&mut from).await;
            to.send("job").await.unwrap();
            to.close().await.unwrap();
            other.receive(9).await.unwrap().expect("the dropped read has it");
        });
    });
}

fn a_new_sharer_writes_behind_what_was_written_ahead() {
    const BYTES: usize = 100 << 10;
    on_a_cluster(async |_, node, _| {
        let (mut from, to) = node.pipe().await.unwrap();
        let (mut sender, _receiver) = node.socket_pair(Framing::Messages).await.unwrap();
        for _ in 0..6 {
            to.write_ahead(vec![0; BYTES]).await.unwrap();
        }
        sender.set_write_timeout(Some(Duration::from_millis(100)));
        assert_eq!(cause(sender.send_with(b"x", &[to.as_ref()]).await), Cause::TimedOut);
        let mut all = vec![0; 6 * BYTES + 4];
        let body = async { to.duplicate().await.unwrap().send("body").await.unwrap() };
        tokio::join!(body, from.read_exact(&mut all)).1.unwrap();
        assert!(all.ends_with(b"body"));
    });
}

fn so_does_a_duplicate_of_a_duplicate_however_it_writes() {
    const BYTES: usize = 100 << 10;
    on_a_cluster(async |_, node, _| {
        let (mut from, to) = node.pipe().await.unwrap();
        let (mut sender, _receiver) = node.socket_pair(Framing::Messages).await.unwrap();
        for _ in 0..6 {
            to.write_ahead(vec![0; BYTES]).await.unwrap();
        }
        let mut last = promptly(to.duplicate()).await.unwrap().duplicate().await.unwrap();
        for stream in [&mut last, &mut sender] {
            stream.set_write_timeout(Some(Duration::from_millis(100)));
        }
        assert_eq!(cause(last.send("never").await), Cause::TimedOut);
        assert_eq!(cause(sender.send_with(b"x", &[last.as_ref()]).await), Cause::TimedOut);
        drop(to);
        let mut all = vec![0; 6 * BYTES + 4];
        let body = async { last.write_ahead("body").await.unwrap() };
        tokio::join!(body, from.read_exact(&mut all)).1.unwrap();
        assert!(all.ends_with(b"body"));
    });
}

async fn promptly<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), future).await.expect("it waits for no reader")
}

fn a_duplicate_can_read_the_echo_that_writes_ahead_wait_for() {
    on_a_cluster(async |_, node, _| {
        let (near, far) = node.socket_pair(Framing::Bytes).await.unwrap();
        tokio::spawn(async move {
            while let Ok(Some(message)) = far.receive(64 << 10).await {
                far.send(message.data).await.ok();
            }
        });
        let (sent, mut echoed) = (pattern(3 << 20), vec![0; 3 << 20]);
        for part in sent.chunks(1 << 20) {
            near.write_ahead(part.to_vec()).await.unwrap();
        }
        promptly(near.duplicate()).await.unwrap().read_exact(&mut echoed).await.unwrap();
        assert!(echoed == sent);
    });
}
