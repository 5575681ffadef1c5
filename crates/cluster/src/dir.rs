//! The directory through which commands find a cluster's nodes on this machine.
//!
//! ```text
//! supervisor.lock   locked by the running supervisor, and holds its pid
//! supervisor.socket where it is asked for more nodes
//! pki/              the authority, and each node's certificate and key
//! sockets/NAME      a node's control socket, and beside it NAME.clients, its socket for programs
//! logs/NAME.log
//! state/NAME/       a node's copies of services, unless it was given another place
//! arbiter/NAME/     an etcd member's data
//! ```

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use rustix::process::{Pid, Signal};

use crate::error::{ClusterError, Doing};

const LOCK: &str = "supervisor.lock";
const PKI: &str = "pki";
const SOCKETS: &str = "sockets";
const LOGS: &str = "logs";
const ARBITER: &str = "arbiter";
const STATE: &str = "state";

/// A Unix socket's path holds 107 bytes, and ours go up to 35 bytes deeper than the directory.
const PATH_BYTES_MAX: usize = 72;
const PRIVATE: u32 = 0o700;
/// As the kernel allows.
const LINKS_MAX: usize = 40;

#[derive(Clone, Debug)]
pub struct ClusterDir(PathBuf);

impl ClusterDir {
    pub fn new(path: &Path) -> Self {
        Self(std::path::absolute(path).unwrap_or_else(|_| path.to_owned()))
    }

    /// The one that commands use when given none.
    pub fn of_this_user() -> Self {
        Self(env::temp_dir().join(format!("driftline-{}", rustix::process::geteuid().as_raw())))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn socket(&self, name: &str) -> PathBuf {
        self.0.join(SOCKETS).join(name)
    }

    /// Whether `up` made it, so that every node of the cluster has a socket here.
    pub fn is_supervised(&self) -> bool {
        self.0.join(LOCK).exists()
    }

    pub fn logs(&self) -> PathBuf {
        self.0.join(LOGS)
    }

    pub(crate) fn log(&self, name: &str) -> PathBuf {
        self.logs().join(format!("{name}.log"))
    }

    pub fn state(&self, name: &str) -> PathBuf {
        self.0.join(STATE).join(name)
    }

    /// For a node that is given no place for its services. A reboot must not empty that, as it does this user's
    /// default directory and any that is in memory. Services that are in such a one already stay there.
    pub fn lasting_state(&self, name: &str) -> PathBuf {
        let here = self.state(name);
        let system = self.0.ancestors().find_map(|it| rustix::fs::statfs(it).ok());
        let is_fleeting = self.0 == Self::of_this_user().0
            || system.is_some_and(|it| it.f_type == libc::TMPFS_MAGIC);
        match env::home_dir().filter(|_| is_fleeting && !here.join("services").exists()) {
            Some(home) => home
                .join(".local/state/driftline")
                .join(PathBuf::from_iter(self.0.iter().skip(1)))
                .join(name),
            None => here,
        }
    }

    pub fn pki(&self) -> PathBuf {
        self.0.join(PKI)
    }

    pub(crate) fn member_data(&self, name: &str) -> PathBuf {
        self.0.join(ARBITER).join(name)
    }

    /// Makes the directory if need be, fit to hold control sockets.
    pub fn create(&self) -> Result<(), ClusterError> {
        if self.0.as_os_str().len() > PATH_BYTES_MAX {
            return Err(self.bad("the path is too long for the sockets in it"));
        }
        self.check_links()?;
        make_private(&self.0)?;
        self.check_owner()?;
        make_private(&self.0.join(SOCKETS))
    }

    /// Lets every user reach the sockets, where the nodes decide whom to admit. A directory whose
    /// mode is not the one that `create` gave it is as an operator wants it, and stays so.
    pub fn open_to_all(&self) -> Result<(), ClusterError> {
        let open = |path: PathBuf| match path.metadata()?.mode() & 0o7777 {
            PRIVATE => fs::set_permissions(path, fs::Permissions::from_mode(0o755)),
            _ => Ok(()),
        };
        open(self.0.clone())
            .and_then(|()| open(self.0.join(SOCKETS)))
            .doing(format!("open {} to other users", self.0.display()))
    }

    /// The nodes that have a socket here, living or not, with `n2` before `n10`.
    pub fn names(&self) -> Vec<String> {
        let entries = fs::read_dir(self.0.join(SOCKETS)).into_iter().flatten().flatten();
        let mut names: Vec<_> = entries.filter_map(|e| e.file_name().into_string().ok()).collect();
        let others = [
            driftline_local::SOCKET_SUFFIX,
            driftline_node::control::DOORS_SOCKET_SUFFIX,
            driftline_node::control::CLOSED_DOOR_SUFFIX,
        ];
        names.retain(|name| !others.iter().any(|suffix| name.ends_with(suffix)));
        names.sort_by_cached_key(|name| rank(name));
        names
    }

    /// Asks the supervisor to end its cluster, and waits until it has.
    pub fn stop_supervisor(&self) -> Result<(), ClusterError> {
        let not_running = || ClusterError::NotRunning(self.0.clone());
        let mut lock = File::open(self.0.join(LOCK)).map_err(|_| not_running())?;
        self.check_owner()?;
        if lock.try_lock_shared().is_ok() {
            return Err(not_running());
        }
        let mut text = String::new();
        lock.read_to_string(&mut text).doing("read the supervisor's pid")?;
        let pid = text.parse().ok().and_then(Pid::from_raw).ok_or_else(not_running)?;
        for signal in [Signal::TERM, Signal::CONT] {
            match rustix::process::kill_process(pid, signal) {
                Ok(()) | Err(rustix::io::Errno::SRCH) => {}
                Err(error) => return Err(error).doing("signal the supervisor"),
            }
        }
        lock.lock_shared().doing("wait for the supervisor")
    }

    /// Under a shared `/tmp`, someone else may have made the directory first.
    pub fn check_owner(&self) -> Result<(), ClusterError> {
        self.check_links()?;
        let found = fs::metadata(&self.0).doing(format!("look at {}", self.0.display()))?;
        if found.uid() != rustix::process::geteuid().as_raw() {
            Err(self.bad("it belongs to another user"))
        } else if found.mode() & 0o002 != 0 {
            Err(self.bad("every user may write in it"))
        } else {
            Ok(())
        }
    }

    /// Another user's link would turn what we write, remove and open up on a place of their choice.
    /// The kernel refuses to follow one only if `fs.protected_symlinks` is set, and only in `/tmp`.
    fn check_links(&self) -> Result<(), ClusterError> {
        let parts = [LOCK, PKI, SOCKETS, LOGS, ARBITER, STATE].map(|part| self.0.join(part));
        if parts.iter().any(|path| passes_foreign_link(path, &mut { LINKS_MAX })) {
            return Err(self.bad("another user has put a symbolic link in it, or on the way to it"));
        }
        Ok(())
    }

    fn bad(&self, why: &'static str) -> ClusterError {
        ClusterError::BadDirectory { dir: self.0.clone(), why }
    }
}

/// A supervisor's sole use of a directory.
pub struct Tenancy {
    pub dir: ClusterDir,
    janitor: Option<Child>,
    _lock: File,
}

impl Tenancy {
    /// Clears out whatever an earlier cluster left. The logs stay when this ends.
    pub fn take(dir: ClusterDir) -> Result<Self, ClusterError> {
        dir.check_links()?;
        let lock_path = dir.0.join(LOCK);
        let in_use = fs::read_dir(&dir.0).is_ok_and(|mut entries| entries.next().is_some());
        if in_use && !lock_path.exists() {
            return Err(dir.bad("it holds other files"));
        }
        dir.create()?;
        let mut lock = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(&lock_path)
            .doing("make the lock")?;
        // A supervisor that was just killed may hold it for a moment more.
        let deadline = Instant::now() + Duration::from_millis(500);
        while let Err(error) = lock.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(error).doing("take the lock"),
                _ if Instant::now() > deadline => return Err(ClusterError::AlreadyRunning(dir.0)),
                _ => thread::sleep(Duration::from_millis(20)),
            }
        }
        let pid = std::process::id().to_string();
        lock.set_len(0).and_then(|()| lock.write_all(pid.as_bytes())).doing("write the lock")?;
        for part in [PKI, SOCKETS, LOGS, ARBITER, STATE] {
            let _ = fs::remove_dir_all(dir.0.join(part));
            make_private(&dir.0.join(part))?;
        }
        Ok(Self { dir, janitor: None, _lock: lock })
    }

    /// A new directory, which is removed when this ends or we die.
    pub fn scratch() -> Result<Self, ClusterError> {
        let made = tempfile::Builder::new().prefix("driftline-run-").tempdir();
        let path = made.doing("make a temporary directory")?.keep();
        // No signal handler runs after SIGKILL, but the janitor's input closes however we end. It
        // has a process group of its own, so that Ctrl-C spares it, and tries twice in case a node
        // made a file as it died.
        let janitor = Command::new("/bin/sh")
            .args(["-c", r#"read -r _; rm -rf "$0" || rm -rf "$0""#])
            .arg(&path)
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .doing("start /bin/sh")?;
        let mut tenancy = Self::take(ClusterDir(path))?;
        tenancy.janitor = Some(janitor);
        Ok(tenancy)
    }
}

impl Drop for Tenancy {
    fn drop(&mut self) {
        for part in [PKI, SOCKETS, ARBITER, STATE] {
            let _ = fs::remove_dir_all(self.dir.0.join(part));
        }
        if let Some(janitor) = &mut self.janitor {
            // Waiting closes its input first.
            let _ = janitor.wait();
        }
    }
}

/// Sorts names by the alphabet, and then by the numbers at their ends.
pub(crate) fn rank(name: &str) -> (String, usize, String) {
    (name.trim_end_matches(|it: char| it.is_ascii_digit()).into(), name.len(), name.into())
}

fn passes_foreign_link(path: &Path, links_left: &mut usize) -> bool {
    let us = rustix::process::geteuid().as_raw();
    path.ancestors().any(|step| {
        let (Ok(link), Ok(target)) = (step.symlink_metadata(), step.read_link()) else {
            return false;
        };
        *links_left = links_left.saturating_sub(1);
        ![0, us].contains(&link.uid())
            || *links_left == 0
            || passes_foreign_link(&step.with_file_name("").join(target), links_left)
    })
}

fn make_private(path: &Path) -> Result<(), ClusterError> {
    let made = DirBuilder::new().recursive(true).mode(PRIVATE).create(path);
    made.doing(format!("make the directory {}", path.display()))
}
