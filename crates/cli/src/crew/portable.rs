//! Streams that outlive this command's connection to its node.
//!
//! The command cannot move, as it has the user's terminal and files. So when its node is drained it
//! leaves duplicates of its streams with a stand-in on another node, and exits as a Driftline process.
//! Later it joins a node again and fetches them. A call that this interrupts has had no effect, and is
//! made again on the stream that comes back.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, RwLock};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use driftline_client::{
    Cause, Direction, Endpoint, Framing, Message, Node, ProcessId, Result, Stream,
};
use driftline_core::NodeId;
use driftline_stage::stand_in;

use super::deputy::Unawaited;

/// A write that has to wait is called back this often, so that the streams can be handed over.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Streams {
    table: Mutex<Table>,
    returned: Condvar,
    /// Shared by each write in progress, whose outcome would be unknown if the process left under it.
    writing: RwLock<()>,
    /// Shared by each read in progress, whose bytes the exit would throw away.
    reading: RwLock<()>,
}

#[derive(Default)]
struct Table {
    streams: BTreeMap<u64, Arc<Stream>>,
    /// A deputy's duplicates of those.
    spares: BTreeMap<u64, Unawaited<Arc<Stream>>>,
    made: u64,
    /// Counts the times that the streams have been handed over.
    handovers: u64,
    is_away: bool,
}

/// What it takes to fetch the streams from their stand-in.
pub struct Receipt {
    pub stand_in: ProcessId,
    /// Of its listener.
    pub name: String,
    keys: Vec<u64>,
}

/// Dropping it closes the stream.
pub struct Portable {
    streams: Arc<Streams>,
    key: u64,
}

impl Streams {
    pub fn add(self: &Arc<Self>, mut stream: Stream) -> Portable {
        stream.set_write_timeout(Some(WRITE_TIMEOUT));
        let mut table = self.lock();
        table.made += 1;
        let key = table.made;
        table.streams.insert(key, Arc::new(stream));
        Portable { streams: self.clone(), key }
    }

    /// Has `duplicate` make a spare of each stream that has none.
    pub fn keep_spares(
        &self,
        duplicate: impl Fn(&Stream) -> anyhow::Result<Stream>,
    ) -> anyhow::Result<()> {
        let table = self.lock();
        let bare = table.streams.iter().filter(|(key, _)| !table.spares.contains_key(key));
        let bare: Vec<_> = bare.map(|(&key, stream)| (key, stream.clone())).collect();
        drop(table);
        for (key, stream) in bare {
            let spare = Unawaited::new(Arc::new(duplicate(&stream)?));
            let mut table = self.lock();
            if table.streams.contains_key(&key) {
                table.spares.insert(key, spare);
            }
        }
        Ok(())
    }

    pub fn drop_spares(&self) {
        self.lock().spares.clear();
    }

    /// For when their node has died. Those without a spare are lost with it.
    pub fn turn_to_spares(&self) {
        let mut table = self.lock();
        let spares = std::mem::take(&mut table.spares);
        let spares = spares.into_iter().map(|(key, spare)| (key, spare.into_inner())).collect();
        let dead = std::mem::replace(&mut table.streams, spares);
        drop(table);
        drop(dead);
    }

    /// Exits from `node`, unless this fails, and then nothing has changed.
    pub fn hand_over(&self, node: &Node, target: NodeId) -> anyhow::Result<Receipt> {
        let _no_writes = self.writing.write().unwrap_or_else(PoisonError::into_inner);
        let mut table = self.lock();
        let name = format!("stand-in {}", node.process());
        let mut give = vec![Endpoint::from(node.listen(&name, Framing::Messages, 1)?)];
        for stream in table.streams.values() {
            stream.saved().ok();
            give.push(stream.duplicate()?.into());
        }
        let count = postcard::to_stdvec(&(table.streams.len() as u64))?;
        let title = format!("stand-in for `driftline run` on {}", node.name());
        let stand_in = node.launch(stand_in::KIND, &title, &count, give, target.0)?;
        (table.handovers, table.is_away) = (table.handovers + 1, true);
        let keys = table.streams.keys().copied().collect();
        table.streams.values().for_each(|stream| stream.refuse_reads());
        drop(table);
        drop(self.reading.write());
        // A stream whose close is in doubt shows that as a loss when it comes back.
        node.exit().ok();
        Ok(Receipt { stand_in, name, keys })
    }

    /// Over a connection to the stand-in.
    pub fn fetch(&self, stand_in: Stream, receipt: &Receipt) -> anyhow::Result<()> {
        let mut passed = Vec::new();
        while passed.len() < receipt.keys.len() {
            passed.extend(stand_in.receive(1)?.context("it has ended too soon")?.passed);
        }
        ensure!(passed.len() == receipt.keys.len(), "it has sent too many streams");
        let mut table = self.lock();
        for (key, endpoint) in receipt.keys.iter().zip(passed) {
            let mut stream = Stream::from(endpoint);
            stream.set_write_timeout(Some(WRITE_TIMEOUT));
            // One that was dropped meanwhile is closed now.
            if let Some(old) = table.streams.get_mut(key) {
                *old = Arc::new(stream);
            }
        }
        table.is_away = false;
        self.returned.notify_all();
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_when_here(&self) -> MutexGuard<'_, Table> {
        let table = self.returned.wait_while(self.lock(), |table| table.is_away);
        table.unwrap_or_else(PoisonError::into_inner)
    }
}

impl Portable {
    /// After `close`, the stream has ended.
    pub fn receive(&self, max: usize) -> Result<Option<Message>> {
        loop {
            let Some((stream, handovers)) = self.current() else { return Ok(None) };
            let reading = self.streams.reading.read();
            let result = stream.receive(max);
            drop(reading);
            let mut table = self.streams.lock();
            let is_same = |it: &Arc<Stream>| Arc::ptr_eq(it, &stream);
            let is_current =
                table.handovers == handovers && table.streams.get(&self.key).is_some_and(is_same);
            match result.as_ref().map_err(|error| error.cause()) {
                Ok(Some(_)) => return result,
                _ if !is_current => {}
                Err(Cause::Disconnected) => {
                    let spare = table.spares.get(&self.key).map(|it| it.get().clone());
                    let Some(spare) = spare.filter(|it| !is_same(it)) else { return result };
                    table.streams.insert(self.key, spare);
                }
                // A stream that has a spare is shared, and so may have to wait for a verdict.
                Err(Cause::ArbiterUnavailable) => {
                    drop(table);
                    thread::sleep(RETRY);
                }
                _ => return result,
            }
        }
    }

    /// Returns once the data is saved.
    pub fn send(&self, data: &[u8]) -> Result<()> {
        loop {
            let Some((stream, handovers)) = self.current() else { return Ok(()) };
            let writing = self.streams.writing.read().unwrap_or_else(PoisonError::into_inner);
            if self.streams.lock().handovers != handovers {
                continue;
            }
            match stream.send(data) {
                Err(error) if matches!(error.cause(), Cause::TimedOut | Cause::Overloaded) => {}
                result => return result,
            }
            drop(writing);
            thread::sleep(RETRY);
        }
    }

    /// Only for the thread that hands the streams over.
    pub fn write_ahead(&self, data: Vec<u8>) -> Result<()> {
        self.current().map_or(Ok(()), |(stream, _)| stream.write_ahead(data))
    }

    /// Its writers get a broken pipe, and a read in progress ends.
    pub fn close(&self) {
        self.remove().into_iter().for_each(|stream| _ = stream.half_close(Direction::Read));
    }

    /// Its reader hears of a loss.
    pub fn abort(self) {
        let stream = self.streams.lock_when_here().streams.remove(&self.key);
        stream.and_then(Arc::into_inner).into_iter().for_each(Stream::abort);
    }

    /// Closing can wait, so it must come after the table is unlocked.
    fn remove(&self) -> Option<Arc<Stream>> {
        let mut table = self.streams.lock();
        table.spares.remove(&self.key);
        table.streams.remove(&self.key)
    }

    fn current(&self) -> Option<(Arc<Stream>, u64)> {
        let table = self.streams.lock_when_here();
        Some((table.streams.get(&self.key)?.clone(), table.handovers))
    }
}

impl Drop for Portable {
    fn drop(&mut self) {
        self.remove();
    }
}
