//! The member processes of an arbiter on etcd, and what can be done to them.

use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, fs, thread};

use driftline_arbiter::{CERTIFICATE_NAME, MemberConfig, run_member};
use driftline_pki::{CredentialPaths, Credentials};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;

use super::eventually;

const AS_MEMBER: &str = "--as-member";

pub struct Members {
    addresses: Vec<SocketAddr>,
    processes: Vec<Option<Child>>,
    directory: TempDir,
}

/// The first thing that `main` calls. In a member's process it never returns.
pub fn become_member_if_asked() {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [flag, directory, seat, is_new_cluster, members @ ..] = &arguments[..] else { return };
    if flag != AS_MEMBER {
        return;
    }
    thread::spawn(|| {
        // The test holds the other end, however it dies.
        let _ = io::stdin().read(&mut [0]);
        std::process::exit(1);
    });
    tracing_subscriber::fmt().with_ansi(false).with_writer(io::stderr).init();
    let members: Vec<SocketAddr> = members.iter().map(|member| member.parse().unwrap()).collect();
    let paths = CredentialPaths::in_directory(Path::new(directory), CERTIFICATE_NAME);
    let config = MemberConfig {
        listen: members[seat.parse::<usize>().unwrap()],
        members,
        data_dir: Path::new(directory).join(seat),
        etcd: "etcd".into(),
        credentials: paths.clone(),
        is_new_cluster: is_new_cluster.parse().unwrap(),
    };
    let result = run_member(config, Box::new(move || Ok(paths.clone())));
    std::process::exit(result.inspect_err(|error| eprintln!("{error}")).is_err().into());
}

impl Members {
    pub fn start(addresses: &[SocketAddr], credentials: &Credentials) -> Self {
        let directory = TempDir::with_prefix("driftline-arbiter-").unwrap();
        credentials
            .save(&CredentialPaths::in_directory(directory.path(), CERTIFICATE_NAME))
            .unwrap();
        let processes = addresses.iter().map(|_| None).collect();
        let mut members = Self { addresses: addresses.to_vec(), processes, directory };
        (0..addresses.len()).for_each(|seat| members.run(seat));
        members
    }

    pub fn run(&mut self, seat: usize) {
        let is_first_start = !self.log(seat).exists();
        let log = fs::File::options().create(true).append(true).open(self.log(seat)).unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg(AS_MEMBER).arg(self.directory.path()).arg(seat.to_string());
        command.arg(is_first_start.to_string());
        command.args(self.addresses.iter().map(SocketAddr::to_string));
        let child = command.stdin(Stdio::piped()).stderr(log).process_group(0).spawn().unwrap();
        assert!(self.processes[seat].replace(child).is_none());
    }

    /// Kills only the supervisor, and requires that its etcd dies of that.
    pub fn kill(&mut self, seat: usize) {
        let etcd = self.etcd_pid(seat);
        let mut child = self.processes[seat].take().expect("it runs");
        child.kill().unwrap();
        child.wait().unwrap();
        let command_line = etcd.map(|etcd| format!("/proc/{}/cmdline", etcd.as_raw_nonzero()));
        let runs = || command_line.iter().flat_map(fs::read).any(|text| !text.is_empty());
        eventually("etcd dies with its supervisor", || (!runs()).then_some(()));
    }

    /// To the supervisor and its etcd.
    pub fn signal(&self, seat: usize, signal: Signal) {
        kill_process_group(self.pid(seat), signal).unwrap();
    }

    pub fn signal_etcd(&self, seat: usize, signal: Signal) {
        kill_process(self.etcd_pid(seat).expect("etcd runs"), signal).unwrap();
    }

    pub fn pid(&self, seat: usize) -> Pid {
        Pid::from_child(self.processes[seat].as_ref().expect("it runs"))
    }

    pub fn etcd_pid(&self, seat: usize) -> Option<Pid> {
        let pid = self.pid(seat).as_raw_nonzero();
        let mut processes = fs::read_dir("/proc").unwrap().flatten();
        processes.find_map(|process| {
            // Reading `stat` can keep a program's file busy past its end, which other tests would notice.
            fs::read(process.path().join("comm")).ok().filter(|name| name == b"etcd\n")?;
            let stat = fs::read_to_string(process.path().join("stat")).ok()?;
            let (own, rest) = stat.split_once(" (etcd) ")?;
            (rest.split(' ').nth(1)? == pid.to_string())
                .then(|| Pid::from_raw(own.parse().ok()?))?
        })
    }

    pub fn leader(&self) -> usize {
        let leads = |&seat: &usize| {
            self.metrics(seat).is_ok_and(|metrics| metrics.contains("\netcd_server_is_leader 1"))
        };
        let running = || (0..self.addresses.len()).filter(|&seat| self.processes[seat].is_some());
        eventually("etcd has a leader", || running().find(leads))
    }

    pub fn wipe_disk(&self, seat: usize) {
        fs::remove_dir_all(self.disk(seat)).unwrap();
    }

    pub fn copy_disk(&self, seat: usize) {
        self.signal(seat, Signal::STOP);
        let mut copy = Command::new("cp");
        let status = copy.arg("-a").arg(self.disk(seat)).arg(self.old_disk(seat)).status();
        self.signal(seat, Signal::CONT);
        assert!(status.unwrap().success());
    }

    pub fn restore_disk(&self, seat: usize) {
        self.wipe_disk(seat);
        fs::rename(self.old_disk(seat), self.disk(seat)).unwrap();
    }

    pub fn assert_running(&mut self) {
        for child in self.processes.iter_mut().flatten() {
            assert_eq!(child.try_wait().unwrap(), None, "a member ended; its log says why");
        }
    }

    pub fn metrics(&self, seat: usize) -> io::Result<String> {
        let home = fs::read_dir(self.disk(seat).join("incarnations"))?.next();
        let home = fs::File::open(home.ok_or(io::ErrorKind::NotFound)??.path())?;
        let mut stream =
            UnixStream::connect(format!("/proc/self/fd/{}/client:0", home.as_raw_fd()))?;
        stream.set_read_timeout(Some(std::time::Duration::from_secs(1)))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")?;
        io::read_to_string(stream)
    }

    /// How often the member's log says this.
    pub fn logged(&self, seat: usize, words: &str) -> usize {
        fs::read_to_string(self.log(seat)).unwrap().matches(words).count()
    }

    pub fn disk(&self, seat: usize) -> PathBuf {
        self.directory.path().join(seat.to_string())
    }

    fn old_disk(&self, seat: usize) -> PathBuf {
        self.disk(seat).with_extension("old")
    }

    fn log(&self, seat: usize) -> PathBuf {
        self.disk(seat).with_extension("log")
    }
}

impl Drop for Members {
    fn drop(&mut self) {
        for mut child in self.processes.iter_mut().filter_map(Option::take) {
            let _ = kill_process_group(Pid::from_child(&child), Signal::KILL);
            let _ = child.wait();
        }
        for seat in (0..self.addresses.len()).filter(|_| thread::panicking()) {
            let log = fs::read_to_string(self.log(seat)).unwrap_or_default();
            eprintln!("--- member {seat} ---\n{log}");
        }
    }
}
