//! What the stages of one node have in common.

use std::cell::RefCell;
use std::collections::HashMap;

use bytes::Bytes;

use crate::Paths;

#[derive(Default)]
pub(crate) struct Site {
    pub paths: Paths,
    /// What CRIU has found out about the kernel. It runs as each user, so none gets another's.
    pub findings: RefCell<HashMap<u32, Bytes>>,
}
