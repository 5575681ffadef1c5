//! Getting an anchor ready for the connections that a program has made on this node.
//!
//! They are known only once the program is held, and a frozen process can make no streams. So that move
//! is postponed: the stage thaws while its program stays held, does this, and is frozen again.

use std::os::fd::OwnedFd;

use driftline_core::{CallError, CallId, Descriptor, Framing, Reply, Request};
use driftline_node::program::Context;

use super::allowance::Allowance;
use super::anchor::{Anchor, Release, streams_of_each};
use super::relay::Relay;
use super::table::Table;
use crate::protocol::leash::{RelayId, Unanchored};

pub(super) struct Handover {
    sockets: Unanchored,
    /// With the sockets, until the anchor has it.
    parcel: Option<OwnedFd>,
    has_begun: bool,
    calls: Vec<CallId>,
    /// The stage's ends of the streams, and the anchor's until it has them. See `streams_of_each` for their order.
    ours: Vec<Descriptor>,
    theirs: Vec<Descriptor>,
    release: Option<Release>,
    /// The stage's relays, once the anchor runs.
    relays: Vec<RelayId>,
    failure: Option<String>,
    /// For the `Release`.
    pub copied: Vec<usize>,
}

impl Handover {
    pub fn new(sockets: Unanchored, parcel: OwnedFd) -> Self {
        let (calls, ours, theirs, release, relays, failure, copied) = Default::default();
        let (parcel, has_begun) = (Some(parcel), false);
        Self { sockets, parcel, has_begun, calls, ours, theirs, release, relays, failure, copied }
    }

    /// The relay for each socket, by its inode. `None` while that is not yet known.
    pub fn outcome(&self) -> Option<Result<Vec<(u64, RelayId)>, String>> {
        let relays = self.sockets.inodes.iter().copied().zip(self.relays.iter().copied());
        let failure = |why| Err(format!("its connections cannot be carried: {why}"));
        self.failure
            .as_ref()
            .map(failure)
            .or((!self.relays.is_empty()).then(|| Ok(relays.collect())))
    }

    pub fn begin(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.has_begun, true) {
            let pair = |_| cx.call(Request::SocketPair(Framing::Bytes));
            self.calls =
                self.sockets.are_unix.iter().flat_map(|&it| 0..=u8::from(it)).map(pair).collect();
        }
    }

    pub fn awaits(&self, call: CallId) -> bool {
        self.calls.binary_search(&call).is_ok()
    }

    pub fn completed(&mut self, call: CallId, result: Result<Reply, CallError>) {
        self.calls.retain(|&it| it != call);
        match result {
            Ok(Reply::Pair(ours, theirs)) => {
                self.ours.push(ours.descriptor);
                self.theirs.push(theirs.descriptor);
            }
            Ok(_) => self.theirs.clear(),
            Err(error) => self.failure = Some(error.to_string()),
        }
    }

    /// Takes the next step, once the calls of the last have completed.
    pub fn go_on(&mut self, cx: &mut Context, table: &mut Table, allowance: &Allowance) {
        if !self.calls.is_empty() || self.outcome().is_some() {
            return;
        }
        match self.parcel.take() {
            Some(parcel) => self.failure = self.spawn(cx, parcel, allowance).err(),
            None => {
                let insert = |((stream, control), &is_to_a_node)| {
                    table.insert(Relay::to_anchor(stream, control).for_a_nodes_client(is_to_a_node))
                };
                let each = streams_of_each(&self.sockets.are_unix, self.ours.iter().copied());
                self.relays = each.zip(&self.sockets.are_to_nodes).map(insert).collect();
            }
        }
    }

    pub fn on_departed(self) {
        self.release.inspect(|release| _ = release.send(self.copied));
    }

    /// The program keeps its sockets. Says whether all is undone, which must wait for the calls.
    pub fn undo(&mut self, cx: &mut Context, table: &mut Table) -> bool {
        self.release = None;
        self.relays.drain(..).for_each(|id| _ = table.relays.remove(&id));
        if self.calls.is_empty() {
            for stream in self.ours.drain(..).chain(self.theirs.drain(..)) {
                cx.call(Request::Close(stream));
            }
        }
        self.calls.is_empty()
    }

    fn spawn(&mut self, cx: &mut Context, parcel: OwnedFd, all: &Allowance) -> Result<(), String> {
        let charges = self.sockets.inodes.iter().map(|_| all.admit()).collect::<Result<_, _>>()?;
        let (anchor, release) = Anchor::new(cx, parcel, charges, &self.sockets.are_unix)
            .map_err(|it| it.to_string())?;
        self.release = Some(release);
        let command = self.sockets.summary.replace(char::is_control, "?");
        self.calls.push(cx.spawn_pinned(self.theirs.clone(), command, Box::new(anchor)));
        Ok(())
    }
}
