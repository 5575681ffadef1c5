//! Jobs: pipelines that outlive their callers. `docs/jobs.md` says what users get.
//!
//! Two `keeper`s, on two nodes, stand in for the caller. They share the reading ends of the job's outputs
//! and of its stages' sockets, and each reads every `source` for itself. Commands reach either of them under
//! a name of the job's owner, and speak the `protocol`.

mod keeper;
mod placement;
mod protocol;
mod record;
mod source;
mod usage;

use std::rc::Rc;

use driftline_node::program::Programs;

use self::keeper::{Keeper, Site};
pub use self::protocol::{
    Answer, Chunk, Description, Handover, Query, Reading, StageSummary, Whereabouts, name_of,
};

/// A client starts a job by launching this kind with [`creation`]. It gives the reading ends of the
/// job's standard output and error, and then its end of each stage's socket.
pub const KIND: &str = driftline_node::program::KEEPER;

pub fn creation(description: Description) -> bytes::Bytes {
    driftline_codec::encode(&description).expect("plain data can be encoded").into()
}

pub fn register(programs: &mut Programs) {
    let site = Rc::new(Site { roster: programs.roster(), usage: Rc::default() });
    let first = {
        let site = site.clone();
        move |description: bytes::Bytes| Keeper::first(&description, site.clone())
    };
    let restore = move |state: bytes::Bytes| Keeper::decode(&state, site.clone());
    programs.offer(KIND, first, restore.clone());
    // Only a keeper can start one of this kind, which is a copy of itself.
    programs.register(KIND, restore.clone(), restore);
}
