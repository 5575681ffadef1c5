//! What each cluster-wide name stood for, who used it, and which nodes kept it.

use std::sync::OnceLock;

use rustc_hash::FxHashMap;

use super::{Call, Duty, Hold, Kind, Model, Read, Stream, Tenure};
use crate::call::Request;
use crate::span::{NEVER, Span, Timeline, span};

#[derive(Default)]
pub struct Names {
    all: FxHashMap<String, Name>,
    /// The calls of each process that used a name.
    by_process: FxHashMap<usize, Timeline<usize>>,
}

#[derive(Default)]
pub struct Name {
    /// The listeners, datagram sockets and named pipes that had it. Not the connections made by it.
    streams: Vec<usize>,
    calls: Timeline<usize>,
    /// By stream and row.
    accepts: Timeline<(usize, usize)>,
    pub keepers: Vec<Tenure>,
    /// When each sharer's hold stood idle and unhindered, worked out when first asked for.
    pub idle: OnceLock<Timeline<(usize, bool)>>,
}

impl Names {
    pub fn new(model: &Model, keepers: impl Iterator<Item = (String, Vec<Tenure>)>) -> Self {
        let mut names = Self::default();
        for (name, keepers) in keepers {
            names.all.entry(name).or_default().keepers = keepers;
        }
        for (row, stream) in model.streams.iter().enumerate() {
            let owns_it = stream.fifo || matches!(stream.kind, Kind::Listener | Kind::Datagrams);
            if let Some(name) = stream.name.clone().filter(|_| owns_it) {
                names.all.entry(name).or_default().streams.push(row);
            }
        }
        for name in names.all.values_mut() {
            let listeners =
                name.streams.iter().filter(|&&it| model.streams[it].kind == Kind::Listener);
            let accepts = listeners.flat_map(|&listener| {
                let accepts = model.streams[listener].reads.iter().enumerate();
                accepts.map(move |(row, accept)| (accept.during, (listener, row)))
            });
            name.accepts = accepts.collect();
        }
        for (row, call) in model.calls.iter().enumerate() {
            let Some(name) = call.request.name() else { continue };
            let known = names.all.entry(name.to_owned()).or_default();
            known.calls.push(call.during, row);
            known.keepers.extend(claims(model, call));
            names.by_process.entry(call.process).or_default().push(call.during, row);
        }
        names
    }

    pub fn get(&self, name: &str) -> Option<&Name> {
        self.all.get(name)
    }
}

/// A call that may make a name has the arbiter count its node as a keeper, before the node knows so.
fn claims<'a>(model: &'a Model, call: &'a Call) -> impl Iterator<Item = Tenure> + 'a {
    let makes = matches!(
        call.request,
        Request::OpenFifo { .. } | Request::BindDatagram { .. } | Request::Listen { .. }
    );
    let stays =
        model.processes.all[call.process].stays_in(call.during).iter().filter(move |_| makes);
    stays.map(|stay| {
        let (node, during) = (stay.nodes[0], stay.during.within(call.during));
        let crash = model.faults.crash(node, during.from).map_or(NEVER, |it| it.surely.from);
        Tenure { node, duty: Duty::Keeper, during: during.within(span(0, crash)) }
    })
}

impl Model {
    /// Everything that ever had the name.
    pub fn named(&self, name: &str) -> impl Iterator<Item = &Stream> + Clone + use<'_> {
        let rows = self.names.get(name).into_iter().flat_map(|name| &name.streams);
        rows.map(|&row| &self.streams[row])
    }

    /// The listeners and datagram sockets that ever had the name.
    pub fn served(&self, name: &str) -> impl Iterator<Item = &Stream> + Clone + use<'_> {
        self.named(name).filter(|stream| !stream.fifo)
    }

    pub fn sharers(&self, name: &str) -> impl Iterator<Item = &Hold> + Clone + use<'_> {
        self.served(name).flat_map(|stream| self.holds_of(&stream.readers))
    }

    pub fn keepers(&self, name: &str) -> &[Tenure] {
        self.names.get(name).map_or(&[], |name| &name.keepers)
    }

    /// The calls that used the name and were in progress at some time in `window`.
    pub fn calls_on(&self, name: &str, window: Span) -> impl Iterator<Item = &Call> + use<'_> {
        let rows =
            self.names.get(name).into_iter().flat_map(move |name| name.calls.meeting(window));
        rows.map(|(_, row)| &self.calls[row])
    }

    /// The accepts, and the waits for a caller, that were in progress at some time in `window`.
    pub fn accepts_on(&self, name: &str, window: Span) -> impl Iterator<Item = &Read> + use<'_> {
        let rows =
            self.names.get(name).into_iter().flat_map(move |name| name.accepts.meeting(window));
        rows.map(|(_, (listener, row))| &self.streams[listener].reads[row])
    }

    /// The process's calls that used a name and were in progress at some time in `window`.
    pub fn openings_of(&self, process: usize, window: Span) -> impl Iterator<Item = &Call> {
        let calls = self.names.by_process.get(&process).into_iter();
        calls.flat_map(move |calls| calls.meeting(window)).map(|(_, row)| &self.calls[row])
    }
}
