//! A stage's `/etc/hosts`. Programs look their own host name up, so it is a copy of the machine's with that added.
//!
//! The preloaded library has that renewed before each lookup or opening. For other programs the warden looks by the clock.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Seek};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use rustix::mount::{MountFlags, UnmountFlags, mount_bind, mount_remount, unmount};

use super::fanotify::link_to;
use crate::supervisor::Warden;
use crate::supervisor::filter::{Call, Rule, When};
use crate::supervisor::host_name::HostName;
use crate::supervisor::preload::layout::HOSTS_DESCRIPTOR;

pub(crate) const RULE: Rule = (libc::SYS_close, When::Is(0, HOSTS_DESCRIPTOR));

const HOSTS: &str = "/etc/hosts";
/// A user may have only a few inotify instances, and any number of stages.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(crate) struct Hosts {
    name: String,
    path: PathBuf,
    copy: File,
    /// The machine's file under the copy, unless it has none.
    covered: Option<File>,
    /// The copy, by way of its mount.
    mount: Option<File>,
    /// The `ctime` and size of the machine's file, when it was read.
    version: (i64, i64, u64),
    looked_at: Instant,
}

pub(crate) fn includes(call: &Call) -> bool {
    !call.is_32_bit
        && call.number == libc::SYS_close
        && call.arguments[0] as u32 == HOSTS_DESCRIPTOR
}

impl Warden {
    /// Takes in a change of the machine's file, unless nobody `is_asking` and the last look was recent.
    pub(crate) fn follow_hosts(&mut self, is_asking: bool) {
        let hosts =
            self.hosts.as_mut().filter(|it| is_asking || it.looked_at.elapsed() >= LOOK_EVERY / 2);
        let mounted = hosts.and_then(|it| it.follow().ok()?);
        self.mounts.extend(mounted.map(|it| it.display().to_string()));
    }
}

impl Hosts {
    /// Gives the stage its host name too. The copy goes in `directory`.
    pub fn new(directory: &Path, name: &HostName) -> io::Result<Self> {
        let (name, path) = (name.to_string(), directory.join("hosts"));
        rustix::system::sethostname(name.as_bytes())?;
        let copy = File::create(&path)?;
        copy.set_permissions(Permissions::from_mode(0o644))?;
        let (covered, mount, version) = Default::default();
        let mut hosts =
            Self { name, path, copy, covered, mount, version, looked_at: Instant::now() };
        hosts.cover().map(|_| hosts)
    }

    /// Returns the path of a new mount.
    fn follow(&mut self) -> io::Result<Option<PathBuf>> {
        self.looked_at = Instant::now();
        // The kernel takes a mount off a file that is replaced.
        let shown = statx(CWD, HOSTS, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
        if shown.stx_attributes.contains(StatxAttributes::MOUNT_ROOT) {
            self.renew_copy().map(|()| None)
        } else {
            self.cover()
        }
    }

    fn cover(&mut self) -> io::Result<Option<PathBuf>> {
        // It has gone along if the old file was kept under another name.
        self.mount.take().inspect(|it| _ = unmount(link_to(it), UnmountFlags::DETACH));
        self.covered = match File::open(HOSTS) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => Some(opened?),
        };
        self.renew_copy()?;
        mount_bind(&self.path, HOSTS)?;
        let flags = MountFlags::BIND | MountFlags::RDONLY | MountFlags::NOSUID | MountFlags::NODEV;
        mount_remount(HOSTS, flags, "")?;
        self.mount = Some(File::open(HOSTS)?);
        fs::canonicalize(HOSTS).map(Some)
    }

    fn renew_copy(&mut self) -> io::Result<()> {
        let Some(covered) = &mut self.covered else { return Ok(()) };
        let version = covered.metadata().map(|it| (it.ctime(), it.ctime_nsec(), it.len()))?;
        if version != self.version {
            let mut text = Vec::new();
            covered.rewind().and_then(|()| covered.read_to_end(&mut text))?;
            text.pop_if(|last| *last == b'\n');
            text.extend(format!("\n127.0.0.1 {}\n", self.name).bytes());
            self.copy.write_all_at(&text, 0).and_then(|()| self.copy.set_len(text.len() as u64))?;
            self.version = version;
        }
        Ok(())
    }
}
