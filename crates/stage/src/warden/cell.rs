//! What keeps a program's processes together.
//!
//! With the privilege, the warden is the first process of a pid namespace. The program's pids are
//! then free on every node, and the kernel kills it whenever the warden ends. Without, the warden
//! adopts its orphans and kills them itself, and the program cannot move.

use std::{fs, io};

use rustix::mount::{MountFlags, MountPropagationFlags, mount, mount_change};
use rustix::process::{Pid, Signal, WaitOptions, getpid, kill_process, waitpid};
use rustix::thread::UnshareFlags;

const LAST_PID: &str = "/proc/sys/kernel/ns_last_pid";

pub(super) struct Cell {
    namespace: rustix::io::Result<()>,
}

impl Cell {
    /// With the privilege this returns in a child, and the caller only waits for that.
    pub fn enter() -> io::Result<Self> {
        // SAFETY: neither call touches memory, and the process has one thread. Descriptors that the
        // node inherited must not reach the program.
        let namespace = unsafe {
            libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC);
            rustix::thread::unshare_unsafe(UnshareFlags::NEWPID | UnshareFlags::NEWNS)
        };
        if namespace.is_err() {
            rustix::process::set_child_subreaper(Some(getpid()))?;
            return Ok(Self { namespace });
        }
        // SAFETY: the process has one thread.
        match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()),
            0 => rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?,
            child => {
                rustix::io::retry_on_intr(|| waitpid(Pid::from_raw(child), WaitOptions::empty()))?;
                std::process::exit(0);
            }
        }
        mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
        mount("proc", "/proc", "proc", flags, None)?;
        Ok(Self { namespace })
    }

    pub fn check_movable(&self) -> io::Result<()> {
        if !cfg!(target_arch = "x86_64") {
            return Err(io::Error::other("unmodified programs move only on x86-64"));
        }
        self.namespace.map_err(|error| {
            io::Error::other(format!("CRIU needs a node that runs as root, and this one may not make a pid namespace: {error}"))
        })
    }

    /// Scripts name temporary files after their pid, so stages must not all have the same one. The
    /// lowest are left for CRIU.
    pub fn scatter_pids(&self) {
        let max = fs::read_to_string("/proc/sys/kernel/pid_max").ok();
        let max = max.and_then(|max| max.trim().parse().ok()).unwrap_or(0).max(32_768);
        self.set_last_pid(fastrand::i32(1_000..max.min(4_000_000) - 1_000));
    }

    pub fn last_pid(&self) -> io::Result<i32> {
        fs::read_to_string(LAST_PID)?.trim().parse().map_err(io::Error::other)
    }

    pub fn set_last_pid(&self, pid: i32) {
        if self.namespace.is_ok() {
            fs::write(LAST_PID, pid.to_string()).ok();
        }
    }

    /// To the program's process group, as a terminal would. What a move stopped is all continued.
    pub fn signal(&self, root: Pid, signal: i32) {
        let all = signal == libc::SIGCONT && self.namespace.is_ok();
        send(if all { -1 } else { -root.as_raw_pid() }, signal);
    }

    pub fn children(&self) -> io::Result<Vec<Pid>> {
        let list = fs::read_to_string("/proc/thread-self/children")?;
        Ok(list.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect())
    }

    /// Each thread of the namespace but ours, after its process.
    pub fn threads(&self) -> io::Result<impl Iterator<Item = (i32, i32)> + use<>> {
        let numbers = |entries: fs::ReadDir| {
            entries.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok())
        };
        Ok(numbers(fs::read_dir("/proc")?).filter(|&pid| pid != 1).flat_map(move |pid| {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flat_map(numbers);
            threads.map(move |thread| (pid, thread))
        }))
    }

    /// The process of each thread that is not known to be stopped or dead. One that has just gone
    /// may have left a child that the listing missed.
    pub fn running(&self) -> io::Result<Vec<i32>> {
        let is_running = |&(pid, thread): &(i32, i32)| {
            let stat = fs::read(format!("/proc/{pid}/task/{thread}/stat")).unwrap_or_default();
            let state = stat.rsplit(|&byte| byte == b')').next().and_then(|rest| rest.get(1));
            !matches!(state, Some(b'T' | b'Z'))
        };
        Ok(self.threads()?.filter(is_running).map(|(pid, _)| pid).collect())
    }

    pub fn kill_all(&self) {
        if self.namespace.is_ok() {
            return send(-1, libc::SIGKILL);
        }
        // The children of each one that dies become ours.
        while let Some(children) = self.children().ok().filter(|children| !children.is_empty()) {
            for &child in &children {
                send(-child.as_raw_pid(), libc::SIGKILL);
                kill_process(child, Signal::KILL).ok();
            }
            children.into_iter().for_each(|it| _ = waitpid(Some(it), WaitOptions::empty()));
        }
    }
}

pub(super) fn stop(pid: i32) {
    send(pid, libc::SIGSTOP);
}

fn send(to: i32, signal: i32) {
    // SAFETY: the call takes two numbers.
    unsafe { libc::kill(to, signal) };
}
