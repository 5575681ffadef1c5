//! What the stages of one node have in common.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use driftline_node::RosterCache;

use crate::Paths;
use crate::hosted::Allowances;

#[derive(Default)]
pub(crate) struct Site {
    pub paths: Paths,
    pub roster: Rc<RosterCache>,
    pub allowances: Allowances,
    /// What CRIU has found out about the kernel. It runs as each user, so none gets another's.
    pub findings: RefCell<HashMap<u32, Bytes>>,
    /// By user. Each thread that drops caches has a share, by which they are counted.
    pub refreshes: RefCell<HashMap<u32, Arc<()>>>,
}
