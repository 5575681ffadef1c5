//! The etcd child process, and its files.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::process::{
    Signal, geteuid, getpid, getppid, set_parent_process_death_signal, setpriority_process,
};
use walkdir::WalkDir;

use crate::Error;
use crate::channel::REQUEST_BYTES_MAX;
use crate::ledger::REGISTER_BYTES_MAX;
use crate::service::BATCH_MAX;
use crate::wire::member::Incarnation;

const CLIENT_SOCKET: &str = "client:0";
/// etcd starts with two logs of 64 MB and a few files, and dies at its first change of log unless it can make a third.
pub const ROOM_TO_START_MIB: u64 = 192;
/// It deletes old logs only every 30 s, and every member writes the same, so all would run out together.
pub const ROOM_TO_LAST_MIB: u64 = 512;
const ROOM_FILES: u64 = 32;

const FLAGS: &[&str] = &[
    "--data-dir=data",
    // An election must fit within the patience of one query.
    "--heartbeat-interval=30",
    "--election-timeout=300",
    "--pre-vote",
    // No etcd ever reads what an earlier one wrote. What is decided lasts as long as most members do.
    "--unsafe-no-fsync",
    // It would keep a member out for as long as another is down. `sponsor` has its own rule.
    "--strict-reconfig-check=false",
    // The state is the ledger; the log is only for members that lag.
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=30s",
    "--snapshot-count=10000",
    "--max-snapshots=2",
    "--max-wals=2",
    "--enable-grpc-gateway=false",
    "--logger=zap",
    "--log-level=error",
];

/// How an incarnation comes by its vote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Founder,
    Learner { sponsor: usize },
}

/// The etcd program, and a data directory that no other member uses.
pub struct Installation {
    program: PathBuf,
    homes: PathBuf,
    /// A member has run here before.
    pub was_used: bool,
    _lock: File,
}

/// One incarnation's working directory, which only its owner may enter. Removed when dropped.
pub struct Home {
    path: PathBuf,
    handle: File,
}

/// Killed when dropped.
pub struct Etcd(Child);

/// etcd parses all its flags before it prints its version, so one that would refuse ours shows it here.
pub fn check_is_suitable(program: &Path) -> io::Result<()> {
    let version = |flags: &[&str]| {
        let output = command(program).args(flags).arg("--version").output()?;
        let text = String::from_utf8_lossy(&output.stdout);
        let version = text.lines().find_map(|line| line.strip_prefix("etcd Version: "));
        io::Result::Ok(version.filter(|_| output.status.success()).map(String::from))
    };
    let found = version(&[])?.ok_or_else(|| io::Error::other("it is not etcd"))?;
    version(FLAGS)?.map(drop).ok_or_else(|| {
        io::Error::other(format!("it is version {found}, which refuses the arbiter's options"))
    })
}

/// Says why the disk cannot give a member's data directory so much room, with what that has now.
pub fn lack_of_room(directory: &Path, wanted_mib: u64) -> Option<String> {
    let disk = rustix::fs::statvfs(directory).ok()?;
    // Root may use the blocks that are kept from other users.
    let blocks = if geteuid().is_root() { disk.f_bfree } else { disk.f_bavail };
    let files = WalkDir::new(directory).into_iter().filter_map(|it| it.ok()?.metadata().ok());
    let own: u64 = files.map(|it| it.blocks() * 512).sum();
    let free = blocks.saturating_mul(disk.f_frsize);
    let (room, directory) = (free.saturating_add(own).div_ceil(1 << 20), directory.display());
    // A file system that has no limit on its files, or on its size, gives zero for that.
    if disk.f_files > 0 && disk.f_favail < ROOM_FILES {
        return Some(format!("the disk of {directory} can take no more files"));
    }
    (disk.f_blocks > 0 && room < wanted_mib)
        .then(|| format!("{directory} has room for {room} MiB, and etcd needs {ROOM_TO_LAST_MIB}"))
}

impl Installation {
    pub fn claim(program: PathBuf, data_dir: PathBuf) -> Result<Self, Error> {
        // etcd starts in another directory, where a relative path would mean something else.
        let is_path = program.components().count() > 1;
        let probe = || {
            let program = if is_path { std::path::absolute(&program)? } else { program.clone() };
            check_is_suitable(&program).map(|()| program)
        };
        let program = probe().map_err(|source| Error::Etcd { program: program.clone(), source })?;
        let homes = data_dir.join("incarnations");
        let was_used = data_dir.join("lock").exists();
        let prepare = || {
            fs::create_dir_all(&data_dir)?;
            // Any of them may be new, and the register's file lasts only if they do. One that cannot be opened is not new.
            let whole = data_dir.canonicalize()?;
            for parent in whole.ancestors().skip(1).filter_map(|it| File::open(it).ok()) {
                parent.sync_all().ok();
            }
            let lock = File::create(data_dir.join("lock"))?;
            lock.try_lock().map_err(|_| io::Error::other("another member is using it"))?;
            if homes.exists() {
                fs::remove_dir_all(&homes)?;
            }
            Ok(lock)
        };
        let lock = prepare().map_err(|source| Error::DataDir { path: data_dir.clone(), source })?;
        Ok(Self { program, homes, was_used, _lock: lock })
    }

    pub fn make_home(&self, incarnation: Incarnation) -> Result<Arc<Home>, Error> {
        let path = self.homes.join(incarnation.to_string());
        let made = DirBuilder::new().recursive(true).mode(0o700).create(&path);
        match made.and_then(|()| File::open(&path)) {
            Ok(handle) => Ok(Arc::new(Home { path, handle })),
            Err(source) => Err(Error::DataDir { path, source }),
        }
    }

    /// The child dies with the calling thread.
    pub fn launch(
        &self,
        home: &Home,
        me: Incarnation,
        generation: u64,
        all: &[Incarnation],
        origin: Origin,
    ) -> Result<Etcd, Error> {
        let all: Vec<_> = all.iter().map(|member| format!("{member}={}", member.url())).collect();
        let state = if origin == Origin::Founder { "new" } else { "existing" };
        let mut command = command(&self.program);
        command.current_dir(&home.path).stdout(Stdio::null()).args(FLAGS).args([
            format!("--name={me}"),
            format!("--listen-peer-urls={}", me.url()),
            format!("--initial-advertise-peer-urls={}", me.url()),
            format!("--listen-client-urls=unix://{CLIENT_SOCKET}"),
            format!("--advertise-client-urls=unix://{CLIENT_SOCKET}"),
            format!("--initial-cluster={}", all.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--initial-cluster-token={generation:x}"),
            // Room for the largest batch, with what the server adds to each request and a file of the register.
            format!(
                "--max-request-bytes={}",
                BATCH_MAX * (REQUEST_BYTES_MAX + 1024) + 2 * REGISTER_BYTES_MAX
            ),
        ]);
        let parent = getpid();
        let die_with_parent = move || {
            // Every verdict waits for it, and on a full machine it would even lose its leader. Where
            // this is not allowed, it keeps the member's own priority.
            let _ = setpriority_process(None, crate::background::NICENESS);
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the line above.
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::Other.into()) }
        };
        // SAFETY: the closure makes three system calls, none of which allocates or takes a lock.
        unsafe { command.pre_exec(die_with_parent) };
        let child = command.spawn();
        child.map(Etcd).map_err(|source| Error::Etcd { program: self.program.clone(), source })
    }
}

impl Home {
    pub fn client_socket(&self) -> PathBuf {
        self.socket(CLIENT_SOCKET)
    }

    pub fn peer_socket(&self, peer: Incarnation) -> PathBuf {
        self.socket(&peer.socket())
    }

    /// A socket's path may have only 107 bytes, however deep the data directory lies.
    fn socket(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.handle.as_raw_fd()).into()
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.path);
    }
}

impl Etcd {
    /// Why it has ended, if it has.
    pub fn exit(&mut self) -> Option<io::Error> {
        let status = self.0.try_wait().transpose()?;
        Some(
            status.map_or_else(|error| error, |end| io::Error::other(format!("etcd ended: {end}"))),
        )
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Without the caller's environment, from which etcd would take settings and proxies.
fn command(program: &Path) -> Command {
    let mut command = Command::new(program);
    command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
    // On more threads, etcd spends most of its time waking them.
    command.env("GOMAXPROCS", "4").stdin(Stdio::null());
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    command
}
