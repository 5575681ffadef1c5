//! Mounts that give a stage only the `Sight` that it may have.
//!
//! A masked directory is covered by a FUSE file system, since no mode would stop root, and a name that is missing
//! here must not pass for one that the caller lacks. That has only what the caller has described, and the ways to what is in
//! sight below it, which is mounted there again. `mask_server` answers for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, MemfdFlags, fstat, lstat, memfd_create};
use rustix::process::{chroot, fchdir};

use crate::files::mask_server::{self, Entry, Outline};
use crate::files::mounts;
use crate::files::sight::{Access, Sight};
use crate::protocol::description::Link;
use crate::supervisor::cell::Cell;
use crate::supervisor::plumbing::{mount_fuse, open_fuse};
use crate::supervisor::user::User;
use crate::{Denials, Directory, Plan};

/// The warden's end of the log of what the program was denied.
pub(crate) struct Mask {
    log: File,
    read_bytes: u64,
    sight: Sight,
}

struct Region {
    path: PathBuf,
    access: Access,
    /// What the node has there.
    original: OwnedFd,
    /// That of a directory, or else of a regular file.
    kind: u32,
}

impl Mask {
    /// Fails unless this node's machine lets it mask files, if it has any to mask.
    pub fn check_possible(sight: &Sight) -> Result<(), String> {
        let is_needed = sight.regions().iter().any(|it| it.1 == Access::Masked);
        if is_needed { open_fuse().map(drop).map_err(explain) } else { Ok(()) }
    }

    /// `None` if nothing is masked. It must come before the warden has a child.
    pub fn mount(
        sight: &Sight,
        plan: &Plan,
        cell: &mut Cell,
        user: &User,
    ) -> io::Result<Option<Self>> {
        // The paths come from the caller's word, and a mask has no modes that would stop anybody on the way.
        let find = |(path, access): (PathBuf, _)| {
            let original = user.with_file_rights(|| mounts::find(&path)).ok()?;
            let is_directory = FileType::from_raw_mode(fstat(&original).ok()?.st_mode).is_dir();
            let kind = if is_directory { libc::S_IFDIR } else { libc::S_IFREG };
            Some(Region { path, access, original, kind })
        };
        let found = sight.regions().into_iter().filter_map(find);
        let (shut_off, regions): (Vec<_>, Vec<_>) =
            found.partition(|it| is_shut_off(&it.path, sight, plan));
        if regions.is_empty() {
            return Ok(None);
        }
        if !cell.has_namespaces() {
            return Err(io::Error::other(explain(io::ErrorKind::PermissionDenied.into())));
        }
        let is_hidden = |it: &Region| sight.is_displaced(&it.path);
        let hides_declared = !shut_off.is_empty() || regions.iter().any(is_hidden);
        let log = Self::cover(&regions, hides_declared, sight, plan, cell, user);
        let log = log.map_err(|error| io::Error::other(explain(error)))?;
        Ok(log.map(|log| Self { log, read_bytes: 0, sight: sight.clone() }))
    }

    /// Returns the log, if there is a server to write it.
    fn cover(
        regions: &[Region],
        hides_declared: bool,
        sight: &Sight,
        plan: &Plan,
        cell: &mut Cell,
        user: &User,
    ) -> io::Result<Option<File>> {
        let (mut trees, mut outlines) = (Vec::new(), Vec::new());
        for region in regions {
            trees.push(if region.access == Access::Masked {
                let (device, root) = mount_fuse(region.kind)?;
                outlines.push((
                    device,
                    user.with_file_rights(|| outline(region, regions, sight, plan)),
                ));
                root
            } else {
                mounts::clone_tree(&region.original)?
            });
            if region.access == Access::ReadOnly {
                trees
                    .last()
                    .into_iter()
                    .try_for_each(|it| mounts::restrict(it, libc::MOUNT_ATTR_RDONLY))?;
            }
        }
        let log = File::from(memfd_create("denials", MemfdFlags::CLOEXEC)?);
        let is_served = !outlines.is_empty();
        if is_served {
            let kept =
                outlines.iter().map(|it| it.0.as_raw_fd()).chain([log.as_raw_fd()]).collect();
            let ids = user.confined_ids();
            let serve = || _ = mask_server::serve(&outlines, plan, &log, ids);
            cell.fork_first_helper(kept, serve)?;
        }
        // Whoever chooses where a path leads, or hides a part of `/etc`, could mislead a set-user-ID program.
        let is_reshaped = hides_declared || outlines.iter().any(|it| it.1.has_callers_link());
        // What follows waits for the server, and must fail if that dies.
        drop(outlines);
        for (region, tree) in regions.iter().zip(&trees) {
            user.with_file_rights(|| mounts::attach(tree, &region.path))?;
            if region.path.parent().is_none() {
                fchdir(tree).and_then(|()| chroot("."))?;
            }
        }
        if is_reshaped && !user.is_root() {
            mounts::restrict(&mounts::find("/".as_ref())?, libc::MOUNT_ATTR_NOSUID)?;
        }
        Ok(is_served.then_some(log))
    }

    pub fn hides(&self, path: &Path) -> bool {
        self.sight.access(path) == Access::Masked
    }

    /// What the program has been denied since the last call.
    pub fn take(&mut self) -> io::Result<Denials> {
        let mut bytes = vec![0; (self.log.metadata()?.len() - self.read_bytes) as usize];
        self.log.read_exact_at(&mut bytes, self.read_bytes)?;
        let (mut denials, mut unread) = (Denials::default(), &bytes[..]);
        // The last entry may be half written.
        while let Ok(((miss, path), rest)) = driftline_codec::take(unread) {
            denials.add(miss, path);
            unread = rest;
        }
        self.read_bytes += (bytes.len() - unread.len()) as u64;
        Ok(denials)
    }
}

/// Whether the caller may not enter a masked directory above the path.
fn is_shut_off(path: &Path, sight: &Sight, plan: &Plan) -> bool {
    let closed = plan.callers_directories.iter().filter(|it| !it.1.grants(libc::X_OK));
    let mut above =
        closed.map(|it| Path::new(&it.0)).filter(|it| path.starts_with(it) && *it != path);
    above.any(|it| sight.access(it) == Access::Masked)
}

/// The directories and links that the caller has described in a masked directory, and the ways to the regions below it.
///
/// A way that the caller has not described is shown as the node has it. The caller lacks it, or it leads to a path that
/// only this node declares. Of its own links the node shows only those that every system has, such as `/bin`.
/// A line that began under protocol 50 has no description, and keeps the links that lead into sight, which it had there.
fn outline(top: &Region, regions: &[Region], sight: &Sight, plan: &Plan) -> Outline {
    let is_inside =
        |path: &Path| path.starts_with(&top.path) && sight.access(path) == Access::Masked;
    let below = || regions.iter().filter(|it| it.path.starts_with(&top.path));
    let ways = below().flat_map(|it| it.path.ancestors().skip(1));
    let ways = BTreeSet::from_iter(ways.filter(|it| it.starts_with(&top.path)));
    let is_described = plan.callers_description.is_given;
    let has_links = |it: &&&Path| !is_described || ["/", "/var"].map(Path::new).contains(it);
    let entries = ways.iter().filter(has_links).flat_map(fs::read_dir);
    let is_shown = |path: &Path, target: &Path| match is_described {
        true => sight.is_systems(path, target),
        false => path.canonicalize().is_ok_and(|it| sight.access(&it) != Access::Masked),
    };
    let systems = entries.flatten().flatten().filter_map(|it| {
        let path = it.path();
        let target =
            fs::read_link(&path).ok().filter(|it| is_inside(&path) && is_shown(&path, it))?.into();
        let attributes = lstat(&path).ok()?.into();
        Some((path, Entry::Link(Link { target, attributes })))
    });
    let systems = BTreeMap::from_iter(systems);
    let links = plan.callers_description.links.iter().map(|(path, link)| (Path::new(path), link));
    let links = links.filter(|it| is_inside(it.0)).map(|(path, link)| {
        let is_nodes = fs::read_link(path).is_ok_and(|it| it == link.target);
        let entry = if is_nodes { Entry::Link } else { Entry::CallersLink };
        (path.into(), entry(link.clone()))
    });
    let described = plan.callers_directories.iter().map(|(path, it)| (Path::new(path), *it));
    let described =
        described.filter(|it| it.0.starts_with(&top.path) && !systems.contains_key(it.0));
    let mut shown = BTreeMap::from_iter(described);
    let undescribed = Vec::from_iter(ways.iter().filter(|it| !shown.contains_key(*it)));
    shown.extend(undescribed.into_iter().filter_map(|&it| Some((it, Directory::at(it)?))));
    let hidden = below().map(|it| (it.path.clone(), Entry::Hidden(it.kind)));
    let hidden = hidden.chain(ways.iter().map(|it| (it.into(), Entry::Hidden(libc::S_IFDIR))));
    let shown = shown.into_iter().map(|(path, it)| (path.into(), Entry::Directory(it)));
    Outline::new(systems.into_iter().chain(links).chain(hidden).chain(shown))
}

fn explain(error: io::Error) -> String {
    format!(
        "this node cannot keep its own machine's files from a stage of another's ({error}); that \
         takes Linux 5.12, /dev/fuse and namespaces, or --scratch-paths /"
    )
}
