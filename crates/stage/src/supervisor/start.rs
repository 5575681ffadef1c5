//! Starting a program as its owner, with nothing of the node's.

use std::ffi::OsString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::Pid;
use rustix::thread::CapabilitySet;

use super::{Root, Warden, adopter, preload};
use crate::files::devices::Devices;
use crate::files::scratch::Scratch;
use crate::files::stdin_file::{self, Stdin};
use crate::protocol::leash::Leash;
use crate::{Plan, StdinFile};

impl Warden {
    pub(crate) fn start(&mut self, plan: &Plan) -> io::Result<()> {
        let streams = self.plumb_and_keep_roots(plan)?;
        let founder = self.cell.found_group()?;
        let shared = self.paths.shared().iter().map(PathBuf::as_path);
        self.devices = Devices::of(shared.chain(self.scratch.iter().map(Scratch::path)));
        self.install_preload(plan, false)?;
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let pid = self.spawn_program(plan, founder.0, streams, theirs)?;
        self.plumbing.roots.clear();
        self.pids.given.last = pid.as_raw_pid();
        self.root = Some(Root { pid, group: founder.0, exited: false });
        if plan.stdin_file.as_ref().is_some_and(|it| it.path != StdinFile::NOTHING) {
            let passed = Leash::new(ours).receive::<u8>()?.and_then(|(_, mut files)| files.pop());
            self.stdin = Stdin::Open(passed.ok_or(Errno::MFILE)?);
        }
        Ok(())
    }

    fn environment(&self, plan: &Plan) -> Vec<(OsString, OsString)> {
        let mut environment = plan.environment.clone();
        preload::set(&mut environment, self.scratch.as_ref().map(Scratch::preload).as_deref());
        if !plan.has_callers_tmpdir(&self.paths) {
            let new = self.user.with_file_rights(|| self.safekeeping.make_new_directory());
            // It is set even if the caller has none, or `rm -r $TMPDIR/*` would start at the root.
            let tmpdir = new.or_else(|| self.scratch.as_ref().map(Scratch::programs_tmpdir));
            environment.extend(tmpdir.map(|path| ("TMPDIR".into(), path.into())));
        }
        self.observer.set_variables(&mut environment);
        if let Some((jobserver, scratch)) = plan.jobserver.as_ref().zip(self.scratch.as_ref()) {
            let ((before, after), path) = (&jobserver.flags, scratch.jobserver());
            let flags = format!("{before}{}{after}", path.display());
            environment.push(("MAKEFLAGS".into(), flags.into()));
        }
        environment
    }

    /// If its standard input is a file, the new process passes that back over `to_warden`.
    fn spawn_program(
        &mut self,
        plan: &Plan,
        group: Pid,
        mut streams: Vec<OwnedFd>,
        to_warden: OwnedFd,
    ) -> io::Result<Pid> {
        let numbers = plan.inherited.iter().map(|it| it.number);
        let mut inherited: Vec<_> = numbers.zip(streams.split_off(3)).collect();
        inherited
            .retain(|&(number, _)| !plan.is_jobserver(number) && !plan.fifos.contains_key(&number));
        let [input, output, errors]: [OwnedFd; 3] = streams.try_into().expect("three are left");
        let errors = if plan.has_one_output { output.try_clone()? } else { errors };
        // Each of those numbers is kept in use, or the start might take it for a pipe of its own.
        let reserve = |(number, stream): &(i32, OwnedFd)| fcntl_dupfd_cloexec(stream, *number);
        let _reserved = inherited.iter().map(reserve).collect::<Result<Vec<_>, _>>()?;
        let mut command = plan.command()?;
        // This writes a file, which under the filter would wait for the warden while that waits for the start.
        let enrol = || {
            driftline_node::memory::rank_as_program();
            Ok(())
        };
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { command.pre_exec(enrol) };
        let promise = self.intercept(&mut command)?;
        command.env_clear().envs(self.environment(plan));
        command.process_group(group.as_raw_pid());
        command.stdin(input).stdout(output).stderr(errors);
        let (user, directory) = (self.user.clone(), plan.directory.clone());
        let (attributes, closed) = (plan.attributes.clone(), plan.closed.clone());
        let is_here = |it: &StdinFile| {
            // To try a masked file would fail the line, which the caller can serve instead.
            let is_masked = self.mask.as_ref().is_some_and(|mask| mask.hides(it.path.as_ref()));
            !is_masked
                && (self.paths.is_shared(it.path.as_ref()) || plan.anchor(&self.paths).is_some())
        };
        let is_served = plan.served_file().is_some();
        let file = plan.stdin_file.clone().filter(|it| !is_served || is_here(it));
        let adopter = self.scratch.as_ref().filter(|_| self.has_adopter).map(Scratch::adopter);
        let has_file = plan.stdin_file.is_some();
        let settle = move || {
            // CRIU moves one tree, so orphans must stay in it, as they do under a container's first process.
            rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
            user.take_rights(CapabilitySet::empty())?;
            // After that, so that it takes the owner's rights to get there.
            std::env::set_current_dir(&directory)?;
            match file.as_ref().map(stdin_file::open) {
                Some(Ok(file)) => rustix::stdio::dup2_stdin(file)?,
                Some(Err(error)) if !is_served => return Err(error),
                Some(Err(_)) | None => {}
            }
            if has_file {
                Leash::new(to_warden.try_clone()?).send_now(&0_u8, &[rustix::stdio::stdin()])?;
            }
            renumber(&inherited)?;
            // SAFETY: nothing in this process uses a standard descriptor any more.
            closed.iter().for_each(|&number| unsafe { rustix::io::close(number) });
            attributes.apply()?;
            adopter.as_deref().map_or(Ok(()), adopter::fork_program)
        };
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { command.pre_exec(settle) };
        let scatter = || self.cell.scatter_pids(plan.pid_key.unwrap_or_else(|| fastrand::u64(..)));
        let pid = self.user.warrant.start_in_cgroup(&mut command, scatter).map_err(|error| {
            let opened =
                plan.stdin_file.iter().filter(|it| plan.buffered && it.path != StdinFile::NOTHING);
            let with: String =
                opened.map(|it| format!(" with {} as stdin", it.path.display())).collect();
            io::Error::other(format!("cannot start in {}{with}: {error}", plan.directory.display()))
        })?;
        drop(command);
        self.hear_from(promise).map(|()| pid)
    }
}

/// Gives each stream its number. They are copied first, as one may have the number of another.
fn renumber(streams: &[(i32, OwnedFd)]) -> io::Result<()> {
    let copies = streams.iter().map(|(_, stream)| stream.try_clone());
    for ((number, _), copy) in streams.iter().zip(copies.collect::<io::Result<Vec<_>>>()?) {
        // SAFETY: the process is about to exec, and has no more use for what had this number.
        if unsafe { libc::dup2(copy.as_raw_fd(), *number) } == -1 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
