//! Unmodified programs as Driftline processes. `docs/run.md` says what users get.
//!
//! A *stage* has two halves. The `hosted` half runs inside the node, holds the references, and
//! carries bytes between them and the program's descriptors; it never blocks. The *supervisor* is a
//! process of its own, the program's parent, and does all that blocks: it starts, stops, dumps and
//! restores the program, and kills it the moment that the node closes the socket between them.

mod hosted;
mod network;
mod paths;
mod plan;
mod preload;
mod site;
pub mod stand_in;
mod supervisor;
mod supervisor_socket;
mod worker;

use std::rc::Rc;

use driftline_node::program::Programs;
use driftline_node::service::WORKER_KIND;
use hosted::Stage;
pub use paths::Paths;
pub use plan::{Declared, Inherited, Input, Order, Plan, Report, Role, Sequel, Sockets};
pub use supervisor::supervise;

/// The kind of program that a client launches, with a [`Plan`].
pub const KIND: &str = "stage";
/// Run with this argument, the node's own binary must call [`supervise`].
pub const SUPERVISOR_ARGUMENT: &str = "stage-supervisor";

pub fn register(programs: &mut Programs, paths: Paths) {
    let site = Rc::new(site::Site { paths, ..Default::default() });
    let on_site = |make: fn(_, _) -> _| {
        let site = site.clone();
        move |bytes| make(bytes, site.clone())
    };
    programs.offer(KIND, on_site(Stage::launch), on_site(Stage::restore));
    programs.offer(WORKER_KIND, on_site(Stage::hire), on_site(Stage::restore));
    programs.offer(stand_in::KIND, stand_in::StandIn::launch, stand_in::StandIn::restore);
}
