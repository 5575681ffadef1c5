//! What `SECURITY.md` promises, tried by other Unix users and by strangers. These tests need root.
//!
//! A thread takes a user on to connect, since that is when the kernel notes it.

pub mod certificates;
pub mod confinement;
pub mod doors;
pub mod fan_in;
pub mod floods;
pub mod hygiene;
pub mod jobs;
pub mod passes;
pub mod quotas;
pub mod reports;
pub mod reserves;
pub mod scarcity;
pub mod services;
pub mod siege;
pub mod stalls;
pub mod stolen;
pub mod users;
pub mod waiting;

use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use driftline_client::{Node, ProcessId};
use driftline_core::NodeId;
use driftline_node::control::{Client, ClientError, ProcessInfo, Refusal, Request, Response};
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};

use crate::moves::Relay;
use crate::programs::RECORD_BYTES;
use crate::rig::{NODES, PATIENCE, ROLE, Rig, eventually};

const DRIFTLINE: &str = env!("CARGO_BIN_EXE_driftline");

/// Each has its own number as its primary group, and is in one more.
#[derive(Clone, Copy)]
struct User {
    uid: u32,
    group: u32,
}

const ROOT: User = User { uid: 0, group: 0 };
const ANN: User = User { uid: 61_001, group: 62_001 };
const BOB: User = User { uid: 61_002, group: 62_002 };
const ADMIN: User = User { uid: 61_003, group: 62_003 };
/// No node admits this one.
const STRANGER: User = User { uid: 61_004, group: 62_004 };
const USERS: &str = "--users 61001,@62002 --admins @62003";

/// Nodes look users up, so this gives the tests and their clusters an `/etc/passwd` and an
/// `/etc/group` of their own. The process must have one thread.
pub fn register_users() -> std::io::Result<()> {
    use rustix::mount::{MountPropagationFlags as Flags, mount_bind, mount_change};
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    // SAFETY: no other thread shares what this unshares.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS) }?;
    mount_change("/", Flags::DOWNSTREAM | Flags::REC)?;
    let users = [ANN, BOB, ADMIN, STRANGER];
    let account = |uid, gid| format!("u{uid}:x:{uid}:{gid}::/:/bin/sh\n");
    let accounts = users.map(|it| account(it.uid, it.uid)).concat() + &account(1234, 5678);
    let groups = users.map(|User { uid, group }| format!("g{group}:x:{group}:u{uid}\n")).concat();
    for (name, more) in [("passwd", accounts), ("group", groups)] {
        let [real, ours] = ["/etc", env!("CARGO_TARGET_TMPDIR")].map(|it| Path::new(it).join(name));
        let text = std::fs::read_to_string(&real)? + &more;
        // Another run of the tests may be using it.
        if std::fs::read_to_string(&ours).ok().as_ref() != Some(&text) {
            std::fs::write(&ours, text)?;
            std::fs::set_permissions(&ours, real.metadata()?.permissions())?;
        }
        mount_bind(ours, real)?;
    }
    Ok(())
}

impl User {
    fn assume(self) -> std::io::Result<()> {
        set_thread_groups(&[Gid::from_raw(self.group)])?;
        set_thread_gid(Gid::from_raw(self.uid))?;
        Ok(set_thread_uid(Uid::from_raw(self.uid))?)
    }

    fn does<T: Send>(self, act: impl FnOnce() -> T + Send) -> T {
        let as_user = || {
            self.assume().expect("these tests need root");
            act()
        };
        let done = thread::scope(|scope| scope.spawn(as_user).join());
        done.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn node(self, rig: &Rig, node: usize) -> Node {
        self.does(|| rig.node(node))
    }

    fn control(self, rig: &Rig, node: usize) -> Client {
        self.does(|| Client::connect(&rig.0.node(node).socket).unwrap())
    }

    /// `driftline`, with these arguments.
    fn command(self, rig: &Rig, arguments: &[&str]) -> Command {
        let mut command = Command::new(within_reach(rig, DRIFTLINE.as_ref()));
        command.args(arguments).current_dir("/").env("DRIFTLINE_DIR", rig.0.dir());
        // SAFETY: the child only makes system calls. It is to inherit no pipe of whatever started the
        // tests, which `run` would hand to its stages.
        unsafe {
            command.pre_exec(move || {
                libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
                self.assume()
            })
        };
        command
    }

    /// Returns what it printed: on stdout if it succeeded, and otherwise on stderr.
    fn runs(self, rig: &Rig, arguments: &[&str]) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.command(rig, arguments).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        if status.success() { Ok(text(stdout)) } else { Err(text(stderr)) }
    }
}

/// Other users may not be able to reach the build directory.
fn within_reach(rig: &Rig, program: &Path) -> PathBuf {
    let copy = rig.0.dir().join(program.file_name().unwrap());
    if !copy.exists() && std::fs::hard_link(program, &copy).is_err() {
        // Were it open for writing here, another test's child could inherit that.
        assert!(Command::new("cp").arg(program).arg(&copy).status().unwrap().success());
    }
    copy
}

/// A program that can move, for any user to spawn.
fn relay(rig: &Rig) -> Command {
    let mut command = Command::new(within_reach(rig, &std::env::current_exe().unwrap()));
    command.env(ROLE, "relay").current_dir("/");
    command
}

/// A directory in which every user may write.
fn open_directory(rig: &Rig) -> PathBuf {
    let path = rig.0.dir().join("open");
    std::fs::create_dir_all(&path).unwrap();
    std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    path
}

fn log_of(rig: &Rig, node: usize) -> String {
    std::fs::read_to_string(rig.0.node(node).log).unwrap()
}

fn id_of(rig: &Rig, node: usize) -> NodeId {
    ROOT.control(rig, node).info(PATIENCE).unwrap().identity.id
}

fn in_core(process: ProcessId) -> driftline_core::ProcessId {
    process.to_string().parse().unwrap()
}

fn ask(client: &mut Client, request: Request) -> Result<Response, Refusal> {
    client.call(request, PATIENCE).map_err(|error| match error {
        ClientError::Refused(refusal) => refusal,
        other => panic!("{other}"),
    })
}

#[track_caller]
fn assert_says(error: impl ToString, phrase: &str) {
    assert!(error.to_string().contains(phrase), "no `{phrase}` in: {}", error.to_string());
}

fn arbiter_of(rig: &Rig) -> Vec<SocketAddr> {
    let Response::Arbiter(roll) = rig.ask(0, Request::Arbiter) else { panic!() };
    roll.iter().map(|member| member.address).collect()
}

/// Every port that the kernel says a node or a member of the arbiter listens on.
fn ports(rig: &Rig, protocol: &str) -> Vec<SocketAddr> {
    let nodes = (0..NODES).map(|node| rig.0.node(node).pid.unwrap());
    let ours: Vec<_> = nodes.chain(rig.0.arbiter_pids()).map(|pid| format!("pid={pid},")).collect();
    let listing = Command::new("ss").args(["-Hlnp", protocol]).output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let lines = listing.lines().filter(|line| ours.iter().any(|pid| line.contains(pid)));
    lines.map(|line| line.split_whitespace().nth(3).unwrap().parse().unwrap()).collect()
}

/// A node that an operator starts by hand, with the certificate for `name` in `pki`.
pub fn by_hand(rig: &Rig, name: &str, pki: &Path, flags: &str) -> Command {
    let mut node = Command::new(DRIFTLINE);
    node.args(["node", "--name", name, "--listen", "127.0.0.1:0"]).args(flags.split_whitespace());
    node.args(arbiter_of(rig).iter().map(|member| format!("--arbiter={member}")));
    node.arg("--cacert").arg(pki.join("ca.pem"));
    node.arg("--cert").arg(pki.join(format!("{name}.pem")));
    node.arg("--key").arg(pki.join(format!("{name}.key")));
    node
}

/// Ann's pipeline from n0 through a program on n1 and back, which checks each byte until it is ended.
struct Witness {
    relay: ProcessId,
    records: Arc<AtomicU64>,
    ending: Arc<AtomicBool>,
    thread: JoinHandle<Duration>,
}

impl Witness {
    fn start(rig: &Rig) -> Self {
        let node = ANN.node(rig, 0);
        let relay = Relay::start_on(&node, &relay(rig), Some("n1"));
        let (id, records, ending) = (relay.id, Arc::<AtomicU64>::default(), Arc::default());
        let (count, end) = (records.clone(), Arc::<AtomicBool>::clone(&ending));
        let thread = thread::spawn(move || {
            relay.passes_a_record();
            let mut longest = Duration::ZERO;
            while !end.load(Ordering::Relaxed) {
                let began = Instant::now();
                relay.passes_a_record();
                longest = longest.max(began.elapsed());
                count.fetch_add(1, Ordering::Relaxed);
                thread::sleep(Duration::from_millis(2));
            }
            relay.ends_having_copied((count.load(Ordering::Relaxed) + 1) * RECORD_BYTES);
            longest
        });
        let witness = Self { relay: id, records, ending, thread };
        witness.goes_on();
        witness
    }

    #[track_caller]
    fn goes_on(&self) {
        let target = self.records.load(Ordering::Relaxed) + 10;
        eventually("the pipeline goes on", || {
            assert!(!self.thread.is_finished(), "the pipeline has failed");
            (self.records.load(Ordering::Relaxed) >= target).then_some(())
        });
    }

    /// Returns the longest that a record took.
    #[track_caller]
    fn ends_whole(self) -> Duration {
        self.goes_on();
        self.ending.store(true, Ordering::Relaxed);
        self.thread.join().unwrap()
    }
}

/// Ends a flood, even if the test fails.
struct End<'a>(&'a AtomicBool);

impl Drop for End<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
