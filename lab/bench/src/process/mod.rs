//! Simulated processes. They run inside a node, use only the calls that any process has, and learn
//! nothing of each other but through their streams.
//!
//! A `Launcher` makes an instance's streams and places its processes. Each of those is a
//! `Simulated`: some `Lane`s, `Arrivals` if it is a source, a `Pace` if it is a limited sink, and an
//! `Acceptor` if it is a worker. The node's `Scribe` records what they all do.
//!
//! A group may ask for `Real` processes instead, which run outside the node and record for themselves.

mod acceptor;
mod arrivals;
mod ballast;
mod brief;
mod caller;
mod contained;
mod lane;
mod launcher;
mod pace;
mod purpose;
mod real;
mod scribe;
mod simulated;

use std::path::Path;
use std::rc::Rc;

use bytes::Bytes;
use driftline_node::program::{Program, Programs};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) use arrivals::{Arrivals, Surge};
pub(crate) use brief::{Brief, Due, Mail, News, Part};
pub(crate) use launcher::Blueprint;
pub(crate) use pace::Pace;
pub use real::{REAL_PROCESS_ARGUMENT, run_real_process};
pub(crate) use real::{Real, TIMELINE_POLL};
pub(crate) use scribe::{Assignment, Numbering, Recording, clock_in, history_in};

use self::launcher::Launcher;
use self::scribe::{Opener, Scribe};
use self::simulated::Simulated;

type Make = fn(Bytes, Rc<Scribe>) -> Result<Box<dyn Program>, String>;

/// The programs that `register` adds.
pub(crate) const KINDS: [&str; 3] = [Simulated::KIND, Launcher::KIND, Opener::KIND];

/// Teaches a node to run simulated processes. It records only within `cluster_dir`.
pub fn register(programs: &mut Programs, cluster_dir: &Path) {
    let scribe = Rc::new(Scribe::new(cluster_dir));
    let maker = |make: Make| {
        let scribe = Rc::clone(&scribe);
        move |bytes| make(bytes, Rc::clone(&scribe))
    };
    programs.register(Simulated::KIND, maker(Simulated::launch), maker(Simulated::restore));
    programs.register_pinned(Launcher::KIND, maker(Launcher::launch));
    programs.register_pinned(Opener::KIND, maker(Opener::launch));
    let placements = scribe.clone();
    programs.observe_placements(move |it, recruit| placements.observe_placement(it, recruit));
    programs.observe(move |_, process, step| scribe.observe(process, step));
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("the lab's messages can be encoded").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    postcard::from_bytes(bytes).map_err(|error| format!("malformed ({error}); do versions match?"))
}
