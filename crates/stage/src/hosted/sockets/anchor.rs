//! The process that stays behind with a stage's connections, on the machine where they were made.
//!
//! It has the very sockets that the program had, so their peers notice nothing. It leaves them alone until
//! the stage has departed. They are a user's, who may have kept a copy, and can make any call on one
//! wait, even its close. So only a thread of the anchor's own touches them.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use driftline_node::program::{self, Context, Program};
use rustix::net::UCred;
use rustix::process::geteuid;

use super::allowance::Charge;
use super::relay::{Ending, Relay};
use super::socket::Socket;
use super::table::Table;
use crate::protocol::parcel;
use crate::sockets::sender::Sender;

const STACK_BYTES: usize = 128 << 10;

/// Its descriptors are the `streams_of_each` of its sockets.
pub(super) struct Anchor {
    /// The thread has it from a word on `errands` until it rings the bell.
    table: Arc<Mutex<Table>>,
    is_away: bool,
    errands: mpsc::Sender<()>,
    outcomes: Receiver<()>,
    /// Readable once there is an outcome, or the thread has ended.
    bell: UnixStream,
    /// What has completed while the table was away.
    completions: Vec<(CallId, Result<Reply, CallError>)>,
    is_exiting: bool,
}

/// Lets an anchor begin. It takes, for each socket, how many unread bytes have gone along with the program.
/// If it is dropped instead, the anchor ends.
pub(super) type Release = mpsc::Sender<Vec<usize>>;

impl Anchor {
    pub fn new(
        cx: &Context,
        parcel: OwnedFd,
        charges: Vec<Charge>,
        are_unix: &[bool],
    ) -> io::Result<(Self, Release)> {
        let mut table = Table::default();
        for ((stream, control), charge) in
            streams_of_each(are_unix, (0..).map(Descriptor)).zip(charges)
        {
            let mut relay = Relay::of_anchor(stream, control);
            relay.charge = Some(charge);
            table.insert(relay);
        }
        let (table, (bell, ringer)) = (Arc::new(Mutex::new(table)), UnixStream::pair()?);
        bell.set_nonblocking(true)?;
        let ((release, released), (errands, asked)) = (mpsc::channel(), mpsc::channel());
        let ((done, outcomes), shared) = (mpsc::channel(), table.clone());
        let owner =
            Some(cx.warrant().owner).filter(|_| are_unix.contains(&true) && geteuid().is_root());
        let work = move || {
            // A node that is not root is the user itself.
            let sender = owner.map(|it| Sender::new(it.uid, it.gid)).transpose();
            if let Ok(sender) = sender.as_ref().map(|it| it.as_ref().map(|it| it.credentials))
                && let Ok(copied) = released.recv()
                && take_over(&mut lock(&shared), parcel, copied, sender).is_ok()
            {
                for () in std::iter::once(()).chain(asked) {
                    lock(&shared).exchange();
                    done.send(()).ok();
                    (&ringer).write_all(&[0]).ok();
                }
            }
            let rest = std::mem::take(&mut *lock(&shared));
            drop((done, ringer, rest));
        };
        thread::Builder::new().name("anchor".into()).stack_size(STACK_BYTES).spawn(work)?;
        let (is_away, completions, is_exiting) = (true, Vec::new(), false);
        Ok((Self { table, is_away, errands, outcomes, bell, completions, is_exiting }, release))
    }

    fn pump(&mut self, cx: &mut Context) -> io::Result<()> {
        if self.is_away {
            rustix::io::read(&self.bell, &mut [0; 16]).ok();
            match self.outcomes.try_recv() {
                Ok(()) => self.is_away = false,
                Err(TryRecvError::Empty) => return Ok(()),
                Err(error) => return Err(io::Error::other(error)),
            }
            lock(&self.table).call(cx);
        }
        let mut table = lock(&self.table);
        table.orders.clear();
        for id in std::mem::take(&mut table.unproved) {
            table.wake(id).into_iter().for_each(|relay| relay.prove(Ending::Clean));
        }
        self.completions.drain(..).for_each(|(call, result)| table.completed(call, result));
        table.poll()?;
        if table.has_ready() {
            self.is_away = true;
            drop(table);
            return self.errands.send(()).map_err(io::Error::other);
        }
        table.call(cx);
        if table.relays.is_empty() && !std::mem::replace(&mut self.is_exiting, true) {
            cx.call(Request::Exit);
        }
        Ok(())
    }
}

impl Program for Anchor {
    fn anchor(&self) -> Option<program::Anchor> {
        Some(program::Anchor::Sockets)
    }

    fn start(&mut self, cx: &mut Context) {
        if lock(&self.table).watch(cx).and_then(|()| cx.watch(&self.bell)).is_err() {
            cx.abort();
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        self.completions.push((call, result));
        if !self.is_away {
            self.ready(cx);
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        if self.pump(cx).is_err() {
            cx.abort();
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.ready(cx);
    }
}

/// Each socket takes the next of the streams, and a Unix socket also the one after that, as its `control`.
pub(super) fn streams_of_each(
    are_unix: &[bool],
    mut streams: impl Iterator<Item = Descriptor>,
) -> impl Iterator<Item = (Descriptor, Option<Descriptor>)> {
    are_unix
        .iter()
        .map_while(move |it| Some((streams.next()?, it.then(|| streams.next()).flatten())))
}

fn take_over(
    table: &mut Table,
    parcel: OwnedFd,
    copied: Vec<usize>,
    sender: Option<UCred>,
) -> io::Result<()> {
    let (ids, files) = (Vec::from_iter(table.relays.keys().copied()), parcel::unpack(parcel)?);
    if [files.len(), copied.len()] != [ids.len(); 2] {
        return Err(rustix::io::Errno::MFILE.into());
    }
    for ((id, file), copied) in ids.into_iter().zip(files).zip(copied) {
        let mut socket = Socket::new(file, sender)?;
        socket.anchor(copied)?;
        table.join(id, socket)?;
    }
    Ok(())
}

fn lock(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table.lock().expect("nothing panics with it")
}
