//! Which of a program's openings of an output is the one that it began with, and so stands for the client's.
//!
//! A move makes them all anew. The node knows them by their handles and the warden by their descriptors, and an
//! `ioctl` joins the two. The program must be held.

use std::fs;
use std::os::fd::AsRawFd;

use driftline_twin::procfs::known_as;
use rustix::process::Pid;

use super::{Warden, cell};
use crate::fuse_wire::{BE_CLIENTS_OPENING, IS_CLIENTS_OPENING};
use crate::moving::holdings::{duplicate, field};
use crate::protocol::leash::Holder;
use driftline_twin::trace::Thread;

impl Warden {
    /// One descriptor for each of these outputs that still has that opening.
    pub(crate) fn find_clients_openings(&self, streams: &[usize]) -> Vec<Holder> {
        let find = |&stream: &usize| {
            let mut all = self.own_processes().flat_map(|process| {
                let entries = fs::read_dir(format!("/proc/{process}/fd")).into_iter();
                entries.flat_map(cell::numbers).map(move |number| Holder {
                    stream,
                    process,
                    number,
                })
            });
            all.find(|&it| self.ask_node(it, IS_CLIENTS_OPENING))
        };
        streams.iter().filter_map(find).collect()
    }

    /// They are another node's word.
    pub(crate) fn mark_clients_openings(&self, holders: &[Holder]) {
        for &holder in holders {
            if self.own_processes().any(|it| it == holder.process) {
                self.ask_node(holder, BE_CLIENTS_OPENING);
            }
        }
    }

    fn own_processes(&self) -> impl Iterator<Item = i32> {
        let is_tool =
            |it| Pid::from_raw(it).is_none_or(|it| matches!(self.tools.get(&it), Some(None)));
        self.cell.processes().into_iter().flatten().filter(move |&it| !is_tool(it))
    }

    fn ask_node(&self, Holder { stream, process, number }: Holder, request: u32) -> bool {
        let info = Thread(process).text(&format!("fdinfo/{number}"));
        let inode = field(&info, "ino:").and_then(|it| it.parse().ok());
        inode.is_some_and(|it| self.plumbing.names().get(stream) == Some(&known_as(&info, it)))
            && duplicate(process, number).is_ok_and(|file| {
                // SAFETY: the file is one of the node's, for which the request takes no argument.
                unsafe { libc::ioctl(file.as_raw_fd(), request.into(), 0) == 0 }
            })
    }
}
