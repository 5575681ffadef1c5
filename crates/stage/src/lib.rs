//! Unmodified programs as Driftline processes. `docs/run.md` says what users get.
//!
//! A *stage* has two halves. The `hosted` half runs inside the node, holds the references, and
//! carries bytes between them and the program's descriptors; it never blocks. The *warden* is a
//! process of its own, the program's parent, and does all that blocks: it starts, stops, dumps and
//! restores the program, and kills it the moment that the node lets go of the `leash` between them.

mod files;
mod fuse_wire;
mod hosted;
mod long_lists;
mod moving;
mod pipe_buffers;
mod protocol;
mod site;
mod sockets;
mod supervisor;
mod system_call;

use std::rc::Rc;

use driftline_node::program::Programs;
use driftline_service::WORKER_KIND;
pub use driftline_twin::{check_call_tracing, check_page_tracking};
pub use files::fanotify::check_write_watch;
pub use files::paths::Paths;
pub use files::remote_caches;
use hosted::Stage;
pub use protocol::activity::{Activity, Change, Denials, Observe, OutputFile};
pub use protocol::attributes::Attributes;
pub use protocol::description::{Describer, DiskDescription, Way};
pub use protocol::plan::{
    Directory, Exit, FileAttributes, FileRange, FileState, Inherited, Input, NamedJobserver, Order,
    Plan, Report, RingUse, StdinFile, UnixPath, UnknownPids, Want, fatal_signal,
};
pub use protocol::tmpdir::{TEMPORARY_PLACES, Tmpdir};
pub use protocol::usage::Usage;
pub use protocol::view::View;
pub use protocol::{copying, group_signals, numbered};
pub use supervisor::attend;
pub use supervisor::kernel::check_kernel;
pub use supervisor::preload::FILE_NAME as PRELOAD_NAME;
pub use supervisor::reserved_ids::check_reserved_ids;

/// The kind of program that a client launches, with a [`Plan`].
pub const KIND: &str = "stage";
/// Run with this argument, the node's own binary must call [`attend`].
pub const WARDEN_ARGUMENT: &str = "warden";

pub fn register(programs: &mut Programs, paths: Paths) {
    programs.declared_paths = paths.declared().map(Into::into).collect();
    let site = Rc::new(site::Site { paths, roster: programs.roster(), ..Default::default() });
    let its_site = site.clone();
    programs.offer(
        remote_caches::KIND,
        move |client| remote_caches::Refresh::launch(&client, its_site.clone()),
        |_| Err("it never moves".to_owned()),
    );
    let here = |make: fn(_, _) -> _| {
        let site = site.clone();
        move |bytes| make(bytes, site.clone())
    };
    programs.offer(KIND, here(Stage::launch), here(Stage::restore));
    programs.offer(WORKER_KIND, here(Stage::launch_worker), here(Stage::restore));
}
