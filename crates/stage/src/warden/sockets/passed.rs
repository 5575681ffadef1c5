//! The files that a program may have passed to a server of its machine, or got from one.
//!
//! A move makes a pipe, an `eventfd` or a `memfd` anew, and has an anchor read a socket. If a process outside
//! the stage has the same one, that would part the two in silence. So a program that has a Unix connection to
//! the outside moves only if none has.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use crate::warden::holdings::field;
use crate::warden::{Warden, cell};

impl Warden {
    /// The program must be held.
    pub(super) fn check_nothing_passed(&self) -> io::Result<()> {
        let refuse = |what: &str| {
            Err(io::Error::other(format!(
                "it has a connection to a Unix server of this machine, and {what}; it can move once it has \
                 closed either"
            )))
        };
        let of_stage = |pid| passable(format!("/proc/{pid}").as_ref());
        let mut ours: BTreeSet<_> = self.cell.processes()?.flat_map(of_stage).collect();
        self.plumbing.names().iter().for_each(|stream| _ = ours.remove(stream));
        // Either side can map one and close it, and then has no descriptor to be found by.
        let has_mapped = |pid| {
            let maps = fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
            String::from_utf8_lossy(&maps)
                .split("/memfd:")
                .skip(1)
                .any(|name| !name.starts_with(' '))
        };
        if ours.iter().any(|it| it.starts_with("/memfd:")) || self.cell.processes()?.any(has_mapped)
        {
            return refuse("a memfd, which that server may have too");
        } else if ours.len() == 1 {
            return Ok(());
        }
        let inside = fs::read_link("/proc/self/ns/pid")?;
        for pid in cell::numbers(fs::read_dir(self.nodes_proc.path(""))?) {
            let process = Path::new(&self.nodes_proc.path("")).join(pid.to_string());
            if fs::read_link(process.join("ns/pid")).is_ok_and(|it| it != inside)
                && let Some(name) = passable(&process).into_iter().find(|it| ours.contains(it))
            {
                return refuse(&format!("shares {name} with a process outside its stage"));
            }
        }
        Ok(())
    }
}

/// Each has a name that no other file of the machine has, unless it is a `memfd`.
fn passable(process: &Path) -> Vec<String> {
    let name = |number| {
        let name = fs::read_link(process.join(format!("fd/{number}")))
            .ok()?
            .to_string_lossy()
            .into_owned();
        if name == "anon_inode:[eventfd]" {
            let info = fs::read_to_string(process.join(format!("fdinfo/{number}"))).ok()?;
            return Some(format!("eventfd:[{}]", field(&info, "eventfd-id:")?));
        }
        ["pipe:", "socket:", "/memfd:"].iter().any(|it| name.starts_with(it)).then_some(name)
    };
    fs::read_dir(process.join("fd")).into_iter().flat_map(cell::numbers).filter_map(name).collect()
}
