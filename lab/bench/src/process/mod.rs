//! Simulated processes. They run inside a node, use only the calls that any process has, and learn
//! nothing of each other but through their streams.
//!
//! A `Launcher` makes an instance's streams and places its processes. Each of those is a
//! `Simulated`: some `Lane`s, `Arrivals` if it is a source, a `SinkLimits` if it is a limited sink, and an
//! `Acceptor` if it is a worker. The node's `HistoryWriter` records what they all do.
//!
//! A group may ask for `Real` processes instead, which run outside the node and record for themselves.

mod acceptor;
mod arrivals;
mod ballast;
mod caller;
mod history_writer;
mod lane;
mod launcher;
mod purpose;
pub(crate) mod python;
mod real;
mod simulated;
mod sink_limits;
mod spec;

use std::path::Path;
use std::rc::Rc;

use bytes::Bytes;
use driftline_node::program::{Program, Programs};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use arrivals::{Arrivals, Surge};
pub(crate) use history_writer::{Assignment, Numbering, Recording, clock_in, history_in};
pub(crate) use launcher::Blueprint;
pub use real::{REAL_PROCESS_ARGUMENT, run_real_process};
pub(crate) use sink_limits::SinkLimits;
pub(crate) use spec::{Mail, News, Part, ProcessSpec};

pub(crate) use self::arrivals::Due;
use self::history_writer::{HistoryWriter, Opener};
use self::launcher::Launcher;
use self::simulated::Simulated;
pub(crate) use self::spec::{Real, TIMELINE_POLL};

type Make = fn(Bytes, Rc<HistoryWriter>) -> Result<Box<dyn Program>, String>;

/// The programs that `register` adds.
pub(crate) const KINDS: [&str; 3] = [Simulated::KIND, Launcher::KIND, Opener::KIND];

/// Teaches a node to run simulated processes. It records only within `cluster_dir`.
pub fn register(programs: &mut Programs, cluster_dir: &Path) {
    let history = Rc::new(HistoryWriter::new(cluster_dir));
    let pinned = |_| Err("it never moves".to_owned());
    let maker = |make: Make| {
        let history = Rc::clone(&history);
        move |bytes| make(bytes, Rc::clone(&history))
    };
    programs.register(Simulated::KIND, maker(Simulated::launch), maker(Simulated::restore));
    programs.register(Launcher::KIND, maker(Launcher::launch), pinned);
    programs.register(Opener::KIND, maker(Opener::launch), pinned);
    let placements = history.clone();
    programs.observe_placements(move |it, recruit| placements.observe_placement(it, recruit));
    programs.observe(move |_, process, step| history.observe(process, step));
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    driftline_codec::encode(value).expect("the lab's messages can be encoded").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    driftline_codec::decode(bytes)
        .map_err(|error| format!("malformed ({error}); do versions match?"))
}
