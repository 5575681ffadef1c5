//! The target's side of a move by a twin: its surroundings, and all that the wardens carry themselves.
//!
//! The twin gets the same user, cgroup, filter and namespaces as CRIU would. It is held from its birth, and is
//! reported as restored only once it has everything. Any failure ends this warden, and the next try uses CRIU.

use std::fs::File;
use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use driftline_twin::{Site, Twin};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, open, openat2};
use rustix::process::Pid;
use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};

use super::images::Images;
use super::precopy::Outline;
use super::transfer::{Part, Tunnel};
use crate::Plan;
use crate::protocol::leash::{Piped, Tree};
use crate::supervisor::Warden;

struct Workshop<'a> {
    warden: &'a mut Warden,
    tunnel: &'a mut Tunnel,
    /// Of the last `Part::Twin`.
    bytes_left: usize,
}

impl Warden {
    /// The program is left held.
    pub(crate) fn build_twin(&mut self, plan: &Plan, tunnel: OwnedFd) -> io::Result<()> {
        // The source is to hear of a failure from the node, with its reason, and not from the tunnel's end.
        self.twins_tunnel = Some(tunnel.try_clone()?);
        let (streams, mut tunnel) = (self.plumb(plan)?, Tunnel::new(tunnel)?);
        let outline: Outline = tunnel.receive_value(self)?;
        let (room, _claim) =
            self.check_welcome(&outline.paths, outline.scratch.as_deref(), outline.memory_bytes)?;
        // Unmounting would wait for every processor, just as the program needs its warden. It ends up empty.
        let images = ManuallyDrop::new(Images::new(self.user.ids(), room)?);
        self.start_stat_server()?;
        self.devices = outline.devices;
        let library = self.install_preload(plan, true)?;
        self.digests.of(outline.compared.iter().map(Path::new), &self.user);
        self.writes.iter_mut().try_for_each(|writes| writes.fence(true))?;
        self.resume_clocks(&mut tunnel)?;
        let given = outline.stream_names.into_iter().zip(streams).collect();
        let (mut twin, group) = self.spawn_twin(outline.root, given)?;
        twin.follow(&mut Workshop { warden: self, tunnel: &mut tunnel, bytes_left: 0 }, room)?;

        let (mut tree, piped): (Tree, Vec<Piped>) = tunnel.receive_value(self)?;
        if tree.has_flushed {
            self.drop_remote_caches()?;
        }
        self.plumbing.fill(&self.user.warrant.owner, &piped)?;
        let mut more = self.take_files(&tree)?;
        let inodes = self.fetch(&tree, &images, &mut tunnel)?;
        if !tree.sockets.names().is_empty() {
            self.await_state()?;
        }
        more.extend(self.make_files(&tree, &images, &inodes)?);
        let names = tree.external_names().into_iter().skip(tree.stream_names.len());
        let threads = twin.finish(
            &mut Workshop { warden: self, tunnel: &mut tunnel, bytes_left: 0 },
            names.zip(more).collect(),
        )?;
        self.user.with_file_rights(|| {
            self.scratch.iter().try_for_each(|it| inodes.remove_nameless(it))
        })?;
        self.threads.take_twins(&threads, tree.parked.clone())?;
        // The source takes its own meanwhile.
        let inventory = self.take_inventory()?;
        tree.readings = tunnel.receive_value(self)?;
        self.settle(&tree, &inventory, &inodes, library)?;
        self.await_state()?;
        self.adopt_root(tree.root, group);
        self.await_clocks(tree.clocks)
    }

    /// A forerunner would not know what to do with the news of a socket, or of a restored program.
    fn await_state(&mut self) -> io::Result<()> {
        while !self.has_state {
            self.watch(&[], None)?;
        }
        Ok(())
    }

    /// Also returns its process group.
    fn spawn_twin(&mut self, pid: i32, given: Vec<(String, OwnedFd)>) -> io::Result<(Twin, Pid)> {
        let (founder, mut command) = (self.cell.found_group()?, Command::new("true"));
        let warrant = self.user.warrant.clone();
        let enrol =
            move || warrant.join_cgroup().map(|()| driftline_node::memory::rank_as_program());
        // SAFETY: the warden has one thread, so its child may do anything.
        unsafe { command.pre_exec(enrol) };
        let promise = self.intercept(&mut command)?;
        let mut command = self.user.as_ranked_tool(command, CapabilitySet::CHECKPOINT_RESTORE);
        command.process_group(founder.0.as_raw_pid());
        let twin = Twin::spawn(command, pid, given)?;
        self.hear_from(promise).map(|()| (twin, founder.0))
    }
}

impl Read for Workshop<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.bytes_left == 0 && !into.is_empty() {
            match self.tunnel.receive(self.warden)? {
                Part::Twin(count) => self.bytes_left = count,
                Part::Files => drop(self.warden.receive_files(self.tunnel, &Default::default())?),
                _ => return Err(io::Error::other("its copy is malformed")),
            }
        }
        let most = into.len().min(self.bytes_left);
        self.tunnel.read_some(&mut into[..most], self.warden).inspect(|it| self.bytes_left -= it)
    }
}

impl Write for Workshop<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.tunnel.write(bytes, self.warden).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Site for Workshop<'_> {
    /// Only the calls of a program that runs are told to the node, so this cannot fail.
    fn answer_calls(&mut self) {
        self.warden.answer_call().ok();
    }

    fn end_round(&mut self) -> io::Result<()> {
        self.warden.births.cover(self.warden.cell.processes()?)
    }

    /// The owner could change the mode, so this gives the user nothing new.
    fn open_as_owner(&mut self, path: &Path, flags: i32) -> io::Result<OwnedFd> {
        let user = &self.warden.user;
        user.with_file_rights(|| {
            let only_path = OFlags::PATH | OFlags::CLOEXEC;
            let found = File::from(openat2(
                CWD,
                path,
                only_path,
                Mode::empty(),
                ResolveFlags::NO_SYMLINKS,
            )?);
            if !found.metadata().is_ok_and(|it| it.is_file() && it.uid() == user.warrant.owner.uid)
            {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let usual = capabilities(None)?;
            let effective = usual.effective | CapabilitySet::DAC_OVERRIDE;
            set_capabilities(None, CapabilitySets { effective, ..usual })?;
            let flags = OFlags::from_bits_retain(flags as u32) | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let file = open(format!("/proc/self/fd/{}", found.as_raw_fd()), flags, Mode::empty());
            set_capabilities(None, usual)?;
            Ok(file?)
        })
    }
}
