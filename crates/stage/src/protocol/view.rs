//! Which file system a process has at each path, by which a node tells its caller's files from its own.
//!
//! Two processes find the same file at a path if they run on one kernel, and their mounts lead to the same place in
//! the same file system. That holds for the nodes of one machine, and for a directory that a container is given.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use driftline_codec::Since;
use serde::{Deserialize, Serialize};

use crate::files::fanotify::unescape;

/// With any other kind on either side, the operator's word stands.
const UNSHAREABLE: [&[u8]; 6] = [b"tmpfs", b"overlay", b"ext4", b"xfs", b"btrfs", b"zfs"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    kernel: String,
    /// For each mount point, its device and the directory of that which it shows.
    mounts: BTreeMap<OsString, (String, OsString)>,
    /// The points of the mounts that a machine makes when they are first used, and so may lack.
    #[serde(with = "Since::<51>")]
    on_demand: BTreeSet<OsString>,
    /// The points of the file systems that no two kernels can mount.
    #[serde(with = "Since::<51>")]
    unshareable: BTreeSet<OsString>,
    /// The directories in which it makes mounts on demand.
    #[serde(skip)]
    automounters: BTreeSet<PathBuf>,
    /// What a warden has mounted for this process.
    #[serde(skip)]
    masks: Vec<PathBuf>,
}

/// One line of `mountinfo`.
struct Mount<'a> {
    id: &'a [u8],
    parent: &'a [u8],
    point: PathBuf,
    place: (String, OsString),
    kind: &'a [u8],
    source: &'a [u8],
}

impl<'a> Mount<'a> {
    fn parse(line: &'a [u8]) -> Option<Self> {
        let words = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [id, parent, device, root, point, .., kind, source, _] = words[..] else { return None };
        let place = (String::from_utf8_lossy(device).into_owned(), unescape(root).into());
        Some(Self { id, parent, point: unescape(point), place, kind, source })
    }

    /// An NFS client mounts each of its server's file systems as a program crosses into it.
    fn is_on_demand_in(&self, parent: &Self) -> bool {
        let server = |it: &Self| {
            it.source.split(|&byte| byte == b'/').next().filter(|_| it.kind.starts_with(b"nfs"))
        };
        let is_crossing = server(self).is_some() && server(self) == server(parent);
        self.point != parent.point && (parent.kind == b"autofs" || is_crossing)
    }
}

impl View {
    pub fn of_this_process() -> io::Result<Self> {
        let table = fs::read("/proc/self/mountinfo")?;
        Ok(Self::parse(Self::this_kernel()?, &table))
    }

    /// It differs for each machine and each boot.
    pub fn this_kernel() -> io::Result<String> {
        fs::read_to_string("/proc/sys/kernel/random/boot_id")
    }

    fn parse(kernel: String, table: &[u8]) -> Self {
        let entries = Vec::from_iter(table.split(|&byte| byte == b'\n').filter_map(Mount::parse));
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for entry in &entries {
            let has_parent = entries.iter().any(|it| it.id == entry.parent && it.id != entry.id);
            children.entry(has_parent.then_some(entry.parent)).or_default().push(entry);
        }
        // A mount hides whatever else is mounted below its point in its parent.
        let (mut view, mut parents) = (Self { kernel, ..Self::default() }, vec![None::<&Mount>]);
        while let Some(parent) = parents.pop() {
            let mut siblings = children.remove(&parent.map(|it| it.id)).unwrap_or_default();
            siblings.sort_by_key(|it| &it.point);
            siblings.dedup_by(|later, earlier| later.point.starts_with(&earlier.point));
            for mount in siblings {
                let point = || mount.point.clone();
                view.mounts.insert(point().into(), mount.place.clone());
                if parent.is_some_and(|it| mount.is_on_demand_in(it)) {
                    view.on_demand.insert(point().into());
                }
                view.unshareable.extend(UNSHAREABLE.contains(&mount.kind).then(|| point().into()));
                view.automounters.extend((mount.kind == b"autofs").then(point));
                view.masks.extend((mount.kind == b"fuse" && mount.source == b"none").then(point));
                parents.push(Some(mount));
            }
        }
        view
    }

    pub(crate) fn masks(&self) -> impl Iterator<Item = &Path> {
        self.masks.iter().map(PathBuf::as_path)
    }

    pub(crate) fn points(&self) -> impl Iterator<Item = &Path> {
        // The table is a client's word, and with `..` a path would be judged as one place and found at another.
        let is_plain = |it: &&Path| it.is_absolute() && it.iter().all(|name| name != "..");
        self.mounts.keys().map(Path::new).filter(is_plain)
    }

    pub fn has_mount_at(&self, path: &Path) -> bool {
        self.mounts.contains_key(path.as_os_str())
    }

    /// The points below `top`, on the way to `path`, of the mounts that were not made on demand.
    pub(crate) fn lasting_mounts<'a>(
        &self,
        top: &Path,
        path: &'a Path,
    ) -> impl Iterator<Item = &'a Path> {
        let below = path.ancestors().take_while(move |it| *it != top);
        below.filter(|it| self.has_mount_at(it) && !self.on_demand.contains(it.as_os_str()))
    }

    /// Whether the way from `top` to `path` leads into a mount that the other lacks, and would not make.
    pub(crate) fn has_mount_unlike(&self, other: &Self, top: &Path, path: &Path) -> bool {
        let would_make = |it: &Path| it.parent().is_some_and(|it| other.automounters.contains(it));
        self.lasting_mounts(top, path).any(|it| !other.has_mount_at(it) && !would_make(it))
    }

    /// Whether that way leads into a file system that each of the two has for itself. One of them could serve the other's
    /// only by a mount of another kind.
    pub(crate) fn has_own_disk_like(&self, other: &Self, top: &Path, path: &Path) -> bool {
        let is_own =
            |it: &Path| [self, other].iter().all(|view| view.unshareable.contains(it.as_os_str()));
        path.ancestors().take_while(|it| *it != top).any(is_own)
    }

    /// For a path without symbolic links.
    pub(crate) fn agrees_with(&self, other: &Self, path: &Path) -> bool {
        self.kernel == other.kernel
            && self.locate(path).is_some_and(|it| other.locate(path) == Some(it))
    }

    fn locate(&self, path: &Path) -> Option<(&str, PathBuf)> {
        path.ancestors().find_map(|point| {
            let (device, root) = self.mounts.get(point.as_os_str())?;
            Some((&**device, Path::new(root).join(path.strip_prefix(point).ok()?)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(kernel: &str, table: &str) -> View {
        let whole = |it: &str| {
            if it.contains(" - ") { format!("{it} rw\n") } else { format!("{it} - ext4 disk rw\n") }
        };
        View::parse(kernel.into(), String::from_iter(table.lines().map(whole)).as_bytes())
    }

    #[test]
    fn a_mount_that_is_made_on_demand_is_lacked_by_nobody() {
        let idle = "1 0 8:1 / /\n2 1 0:2 / /home - autofs map\n3 1 0:3 / /data - nfs4 one:/";
        let used = format!(
            "{idle}\n4 2 0:4 / /home/ann - nfs4 one:/ann\n5 4 0:5 / /home/ann/far - fuse.sshfs far:
6 3 0:6 / /data/crossed - nfs4 one:/crossed\n7 3 0:7 / /data/other - nfs4 two:/
8 3 0:8 / /data/own - autofs systemd\n9 8 0:9 / /data/own - nfs4 one:/own"
        );
        let is_lacked = |has: &str, path: &str| {
            let top = Path::new(path).ancestors().find(|it| it.iter().count() == 2).unwrap();
            view("k", has).has_mount_unlike(&view("another", idle), top, path.as_ref())
        };
        assert!(["/home/ann/file", "/data/crossed/file"].iter().all(|it| !is_lacked(&used, it)));
        assert!(
            ["/home/ann/far/a", "/data/other", "/data/own"].iter().all(|it| is_lacked(&used, it))
        );
        assert!(!is_lacked("1 0 8:1 / /\n2 1 8:2 / /home/ann", "/home/ann/file"));
    }

    #[test]
    fn a_path_agrees_where_it_leads_to_the_same_place_on_the_same_kernel() {
        let host = "1 0 8:1 / /\n2 1 8:2 / /data\n3 1 0:7 / /mnt/old\n4 1 0:8 / /mnt";
        let container = "5 0 0:9 / /\n6 5 8:2 /a /data/a\n7 5 0:7 / /mnt/old\n8 5 8:2 /a /data/b";
        let agree = |path: &str| view("k", host).agrees_with(&view("k", container), path.as_ref());
        assert!(agree("/data/a") && agree("/data/a/file"));
        assert!(!agree("/data") && !agree("/data/b") && !agree("/usr") && !agree("/mnt/old"));
        assert!(!view("k", host).agrees_with(&view("another", host), "/data".as_ref()));
    }
}
