//! Streams that outlive this command's connection to any one node.
//!
//! The command cannot move, as it has the user's terminal and files. But it can be a process on several
//! nodes, each with a duplicate of every stream. A call that fails in one process is made again in the
//! next. That repeats nothing, since messages to a stage are numbered. It loses nothing once reads go
//! by offset, since bytes then stay in their stream until the command has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, RwLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use driftline_client::{
    Cause, Direction, Endpoint, Framing, Interest, Message, Node, ProcessId, Result, Stream,
};
use driftline_stage::numbered::{self, Sequence};

use super::waiting::Unawaited;
use crate::output;
use crate::survey::TIMEOUT;

/// Passing the streams to another process is given up after this.
pub const PASS_WITHIN: Duration = TIMEOUT.saturating_mul(2);
/// A write that has to wait is called back this often, or the command's exit would wait behind it.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);
const CUT_OFF_MAX: Duration = Duration::from_secs(60);
const STREAMS_PER_MESSAGE: usize = 64;

/// Names a stream in all of the command's processes.
pub type Key = u64;

#[derive(Default)]
pub struct Streams {
    table: Mutex<Table>,
    /// Shared by each plain read in progress, whose bytes would be lost with its process.
    reading: RwLock<()>,
}

#[derive(Default)]
struct Table {
    /// In the order in which they are tried.
    duplicates: BTreeMap<Key, Vec<Duplicate>>,
    made: Key,
    reads_by_offset: bool,
}

struct Duplicate {
    process: ProcessId,
    stream: Unawaited<Arc<Stream>>,
}

/// Dropping it closes the stream.
pub struct Portable {
    streams: Arc<Streams>,
    key: Key,
    received_bytes: AtomicU64,
    sequence: Mutex<Sequence>,
    /// The thread that sends the latest order.
    posting: Mutex<Option<JoinHandle<()>>>,
}

impl Streams {
    /// `stream` must be one of `node`'s.
    pub fn add(self: &Arc<Self>, node: &Node, stream: Stream) -> Portable {
        let mut table = lock(&self.table);
        table.made += 1;
        let key = table.made;
        table.duplicates.insert(key, vec![Duplicate::new(node, stream)]);
        let (received_bytes, sequence, posting) = Default::default();
        Portable { streams: self.clone(), key, received_bytes, sequence, posting }
    }

    /// Passes `to` each stream that it lacks and `from` has. The channel's ends are theirs, in that order.
    pub fn share(&self, from: &Node, to: &Node, channel: &(Stream, Stream)) -> anyhow::Result<()> {
        let (mut lacking, has) = (self.held_by(from), self.held_by(to));
        lacking.retain(|key, _| !has.contains_key(key));
        for batch in Vec::from_iter(lacking).chunks(STREAMS_PER_MESSAGE) {
            let ends: Vec<&Endpoint> = batch.iter().map(|(_, it)| (**it).as_ref()).collect();
            channel.0.send_with(&[0], &ends)?;
            let passed = channel.1.receive(1)?.context("the duplicates have not arrived")?.passed;
            ensure!(passed.len() == batch.len(), "some duplicates have not arrived");
            let mut table = lock(&self.table);
            for ((key, _), end) in batch.iter().zip(passed) {
                // One that has been closed meanwhile is closed here too.
                let duplicate = Duplicate::new(to, end.into());
                if let Some(all) = table.duplicates.get_mut(key)
                    && all.iter().all(|it| it.process != duplicate.process)
                {
                    all.push(duplicate);
                }
            }
        }
        Ok(())
    }

    /// Closes the duplicates that this process has. A stream's last one stays, to fail its calls.
    pub fn forget(&self, node: &Node) {
        for all in lock(&self.table).duplicates.values_mut().filter(|all| all.len() > 1) {
            all.retain(|it| it.process != node.process());
        }
    }

    /// Once this returns, any process but the last may go with no byte lost. It costs one more call
    /// whenever a stream runs dry, so it is not done until it is needed.
    pub fn read_by_offset(&self, first: &Node) {
        lock(&self.table).reads_by_offset = true;
        let streams = self.held_by(first);
        streams.values().for_each(|stream| stream.refuse_reads());
        drop(self.reading.write());
        // An order that cannot be saved was for a stage that is gone.
        streams.values().for_each(|stream| _ = stream.saved());
    }

    /// The streams on which this process has seen a loss.
    pub fn losses_of(&self, node: &Node) -> Result<BTreeSet<Key>> {
        self.showing(node, Interest::Loss)
    }

    /// The streams of this process on which that interest is met now.
    pub fn showing(&self, node: &Node, interest: Interest) -> Result<BTreeSet<Key>> {
        let streams = Vec::from_iter(self.held_by(node));
        let interests = streams.iter().map(|(_, it)| ((**it).as_ref(), interest));
        let met = node.wait(&Vec::from_iter(interests), Some(Duration::ZERO))?;
        Ok(met.into_iter().map(|at| streams[at].0).collect())
    }

    fn held_by(&self, node: &Node) -> BTreeMap<Key, Arc<Stream>> {
        let table = lock(&self.table);
        let all = table.duplicates.iter().flat_map(|(key, all)| all.iter().map(|it| (*key, it)));
        let held = all.filter(|(_, it)| it.process == node.process());
        held.map(|(key, it)| (key, it.stream.get().clone())).collect()
    }
}

impl Duplicate {
    fn new(node: &Node, mut stream: Stream) -> Self {
        stream.set_write_timeout(Some(WRITE_TIMEOUT));
        Self { process: node.process(), stream: Unawaited::new(stream.into()) }
    }
}

impl Portable {
    pub fn key(&self) -> Key {
        self.key
    }

    /// For one thread only. After `close`, the stream has ended.
    pub fn receive(&self, max: usize) -> Result<Option<Message>> {
        let message = self.call(|stream| self.receive_from(stream, max))?.flatten();
        let count = message.as_ref().map_or(0, |it| it.data.len());
        self.received_bytes.fetch_add(count as u64, Ordering::Relaxed);
        Ok(message)
    }

    /// As `receive`, but after a drain it waits for saved bytes whose nodes are out of reach. Those
    /// nodes may be dead, so it does not wait for ever.
    pub fn receive_output(&self, max: usize) -> Result<Option<Message>> {
        let mut deadline = None;
        loop {
            let result = self.receive(max);
            let is_cut_off = result.as_ref().is_err_and(|it| it.cause() == Cause::CutOff);
            if !is_cut_off || !lock(&self.streams.table).reads_by_offset {
                return result;
            }
            let deadline = deadline.get_or_insert_with(|| {
                output::warning(format_args!(
                    "the nodes that keep some output are out of reach; waiting up to {CUT_OFF_MAX:?}"
                ));
                Instant::now() + CUT_OFF_MAX
            });
            if Instant::now() > *deadline {
                return result;
            }
            thread::sleep(RETRY);
        }
    }

    /// Returns once the message is saved.
    pub fn send(&self, message: numbered::Message) -> Result<()> {
        let encoded = lock(&self.sequence).encode(message);
        self.call(|stream| stream.send(&encoded)).map(drop)
    }

    /// Sends an order behind the earlier ones, without waiting long for it to be saved.
    pub fn post(self: &Arc<Self>, order: Vec<u8>) {
        let table = lock(&self.streams.table);
        if !table.reads_by_offset {
            // `read_by_offset` must not miss this write, and waits for it as for a read.
            let _writing = self.streams.reading.read();
            let first = table.duplicates.get(&self.key).map(|all| all[0].stream.get().clone());
            drop(table);
            let encoded = lock(&self.sequence).encode(numbered::Message::Data(&order));
            return drop(first.map(|stream| stream.write_ahead(encoded)));
        }
        drop(table);
        let (this, mut posting, (done, is_done)) =
            (self.clone(), lock(&self.posting), mpsc::channel());
        let earlier = posting.take();
        *posting = Some(thread::spawn(move || {
            earlier.map(JoinHandle::join);
            done.send(this.send(numbered::Message::Data(&order))).ok();
        }));
        // After Ctrl-Z the command stops itself next, and that thread with it.
        is_done.recv_timeout(WRITE_TIMEOUT).ok();
    }

    /// Its writers get a broken pipe, and a read in progress ends.
    pub fn close(&self) {
        self.remove().iter().for_each(|it| _ = it.stream.get().half_close(Direction::Read));
    }

    pub fn is_closed(&self) -> bool {
        !lock(&self.streams.table).duplicates.contains_key(&self.key)
    }

    fn receive_from(&self, stream: &Stream, max: usize) -> Result<Option<Message>> {
        let table = lock(&self.streams.table);
        if !table.reads_by_offset {
            let _reading = self.streams.reading.read();
            drop(table);
            return stream.receive(max);
        }
        drop(table);
        let data = stream.receive_patiently_at(self.received_bytes.load(Ordering::Relaxed), max)?;
        Ok(data.map(|data| Message { data, passed: Vec::new() }))
    }

    /// Makes the call in one process after another, until it has succeeded, or failed for good in each.
    /// Returns nothing if the stream has been closed.
    fn call<T>(&self, call: impl Fn(&Stream) -> Result<T>) -> Result<Option<T>> {
        let (mut failed, mut failure) = (Vec::new(), None);
        loop {
            let table = lock(&self.streams.table);
            let Some(all) = table.duplicates.get(&self.key) else { return Ok(None) };
            let Some(next) = all.iter().find(|it| !failed.contains(&it.process)) else {
                return Err(failure.expect("a stream has at least one duplicate"));
            };
            let (process, stream) = (next.process, next.stream.get().clone());
            drop(table);
            let error = match call(&stream) {
                Ok(result) => return Ok(Some(result)),
                Err(error) => error,
            };
            match error.cause() {
                // A plain read is cancelled when reads begin to go by offset.
                Cause::TimedOut
                | Cause::Overloaded
                | Cause::ArbiterUnavailable
                | Cause::Cancelled => {
                    thread::sleep(RETRY);
                    continue;
                }
                Cause::Disconnected => drop(failure.get_or_insert(error)),
                Cause::Lost | Cause::Unknown | Cause::CutOff
                    if lock(&self.streams.table).reads_by_offset =>
                {
                    failure = Some(error)
                }
                _ if !lock(&self.streams.table).duplicates.contains_key(&self.key) => {}
                _ => return Err(error),
            }
            failed.push(process);
        }
    }

    /// Closing can wait, so it must come after the table is unlocked.
    fn remove(&self) -> Vec<Duplicate> {
        lock(&self.streams.table).duplicates.remove(&self.key).unwrap_or_default()
    }
}

impl Drop for Portable {
    fn drop(&mut self) {
        // An ordinary stream has only this one, and needs no thread to close it.
        self.remove().into_iter().take(1).for_each(|it| drop(it.stream.into_inner()));
    }
}

/// Connects two processes of this command, and returns their ends in that order.
pub fn open_channel(from: &Node, to: &Node) -> Result<(Stream, Stream)> {
    let name = format!("deputy {}", to.process());
    let mut reception = to.listen(&name, Framing::Messages, 1)?;
    reception.set_timeout(Some(TIMEOUT));
    let far = thread::spawn(move || reception.accept());
    let near = from.connect_to(&name, Some(TIMEOUT))?;
    Ok((near, far.join().expect("an accept does not panic")?))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
