//! The host name that each run of a program has to itself.
//!
//! Many tools write `pid@host` into a lock, and break a lock of their own host whose pid they cannot
//! find. Stages do not see each other's pids, so no two of them may take themselves for one host.

use std::fmt;

use driftline_codec::{New, Since, Version};
use serde::{Deserialize, Serialize};

/// With the tag, a name stays within the 63 bytes of a label in the DNS.
const MACHINE_CHARS_MAX: usize = 48;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HostName {
    /// That of the machine on which the program started.
    machine: String,
    pub tag: u32,
    /// The tag alone names its `TMPDIR`. A node of the protocol before would not mount that.
    #[serde(with = "Since::<51>")]
    pub has_short_tmpdir: bool,
}

impl HostName {
    pub fn draw() -> Self {
        let machine = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let has_short_tmpdir = New::<51>::if_known_to(Version::spoken()).is_some();
        Self { machine, tag: fastrand::u32(..), has_short_tmpdir }
    }
}

/// The machine's name may be another node's word, so only its first label is used.
impl fmt::Display for HostName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let label = self.machine.chars().take_while(|&it| it.is_ascii_alphanumeric() || it == '-');
        write!(f, "{}-{:08x}", String::from_iter(label.take(MACHINE_CHARS_MAX)), self.tag)
    }
}
