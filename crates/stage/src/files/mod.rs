//! Which files a stage sees, what it has done to them, and how they follow it in a move.

pub(crate) mod activity;
pub(crate) mod announcements;
pub(crate) mod attributes;
pub(crate) mod copies;
pub(crate) mod devices;
pub mod emptied;
pub(crate) mod fanotify;
pub(crate) mod fifos;
pub(crate) mod file_calls;
pub(crate) mod file_log;
pub(crate) mod files_in_use;
pub(crate) mod hosts;
pub(crate) mod inodes;
pub(crate) mod linkable;
pub(crate) mod lock_table;
pub(crate) mod locks;
pub(crate) mod lookups;
pub(crate) mod paths;
pub(crate) mod reads;
pub mod remote_caches;
pub(crate) mod removed;
pub(crate) mod safekeeping;
pub(crate) mod scratch;
pub(crate) mod scratch_copy;
pub(crate) mod stdin_file;
pub(crate) mod writes;
