//! The target's side of a move by a twin: its surroundings, and all that the wardens carry themselves.
//!
//! The twin gets the same user, cgroup, filter and namespaces as CRIU would. It is held from its birth, and is
//! reported as restored only once it has everything. Any failure ends this warden, and the next try uses CRIU.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use driftline_twin::{Site, Twin};
use rustix::process::Pid;
use rustix::thread::CapabilitySet;

use super::Warden;
use super::clocks::Clocks;
use super::images::Images;
use super::inodes::Inodes;
use super::precopy::Outline;
use super::transfer::Tunnel;
use crate::Plan;
use crate::leash::{Piped, Tree};

/// The clocks of two machines drift apart by far less during one move.
const CLOCK_PATIENCE: Duration = Duration::from_secs(1);

struct Workshop<'a>(&'a mut Warden, &'a mut Tunnel);

impl Warden {
    /// The program is left held.
    pub(super) fn build_twin(&mut self, plan: &Plan, tunnel: OwnedFd) -> io::Result<()> {
        // The source is to hear of a failure from the node, with its reason, and not from the tunnel's end.
        self.kept_open.push(tunnel.try_clone()?);
        let (streams, mut tunnel) = (self.plumb(plan)?, Tunnel::new(tunnel)?);
        let outline: Outline = tunnel.receive_value(self)?;
        let room =
            self.check_welcome(&outline.paths, outline.scratch.as_deref(), outline.memory_bytes)?;
        let images = Images::new(self.user.ids(), room)?;
        // Unmounting waits for every processor.
        self.kept_open.push(images.as_fd().try_clone_to_owned()?);
        self.devices = outline.devices;
        let library = self.install_preload(plan, true)?;
        self.digests.of(outline.compared.iter().map(Path::new), &self.user);
        self.writes.iter_mut().try_for_each(|writes| writes.fence(true))?;
        tunnel.send_value(&(), self)?;
        self.threads.clocks = Clocks::resume(tunnel.receive_value(self)?)?;
        let given = outline.stream_names.into_iter().zip(streams).collect();
        let (mut twin, group) = self.spawn_twin(outline.root, given)?;
        twin.follow(&mut Workshop(self, &mut tunnel))?;

        let (tree, piped, inodes): (Tree, Vec<Piped>, Inodes) = tunnel.receive_value(self)?;
        if tree.has_flushed {
            self.drop_remote_caches()?;
        }
        self.plumbing.fill(&self.user.warrant.owner, &piped)?;
        let mut more = self.take_files(&tree)?;
        self.reserve(&tree, &inodes)?;
        let inodes = self.fetch(&tree, &images, &mut tunnel, inodes)?;
        while !self.has_state {
            self.watch(&[], None)?;
        }
        more.extend(self.make_files(&tree, &images, &inodes)?);
        let names = tree.external_names().into_iter().skip(tree.stream_names.len());
        let threads = twin.finish(&mut Workshop(self, &mut tunnel), names.zip(more).collect())?;
        self.threads.take_twins(&threads, tree.parked.clone())?;
        self.settle(&tree, &inodes, library, group)?;
        let have_caught_up = |it: &mut Self| {
            Ok(it.threads.clocks.read().into_iter().zip(tree.clocks).all(|(ours, its)| ours >= its))
        };
        if !self.wait_until(CLOCK_PATIENCE, have_caught_up)? {
            return Err(io::Error::other("its clocks have jumped during the copy"));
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
        self.1.read_some(into, self.0)
    }
}

impl Write for Workshop<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.write(bytes, self.0).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Site for Workshop<'_> {
    /// Only the calls of a program that runs are told to the node, so this cannot fail.
    fn answer_calls(&mut self) {
        self.0.answer_call().ok();
    }
}
