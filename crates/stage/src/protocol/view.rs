//! Which file system a process has at each path, by which a node tells its caller's files from its own.
//!
//! Two processes find the same file at a path if they run on one kernel, and their mounts lead to the same place in
//! the same file system. That holds for the nodes of one machine, and for a directory that a container is given.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::files::fanotify::unescape;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    kernel: String,
    /// For each mount point, its device and the directory of that which it shows.
    mounts: BTreeMap<OsString, (String, OsString)>,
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
        let entry = |line: &[u8]| {
            let words = Vec::from_iter(line.split(|&byte| byte == b' '));
            let [id, parent, device, root, point, ..] = words[..] else { return None };
            let place = (String::from_utf8_lossy(device).into_owned(), unescape(root).into());
            Some((id.to_vec(), parent.to_vec(), unescape(point), place))
        };
        let entries = Vec::from_iter(table.split(|&byte| byte == b'\n').filter_map(entry));
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for entry in &entries {
            let has_parent = entries.iter().any(|it| it.0 == entry.1 && it.0 != entry.0);
            children.entry(has_parent.then_some(&entry.1)).or_default().push(entry);
        }
        // A mount hides whatever else is mounted below its point in its parent.
        let (mut mounts, mut parents) = (BTreeMap::new(), vec![None]);
        while let Some(parent) = parents.pop() {
            let mut siblings = children.remove(&parent).unwrap_or_default();
            siblings.sort_by_key(|it| &it.2);
            siblings.dedup_by(|later, earlier| later.2.starts_with(&earlier.2));
            for (id, _, point, place) in siblings {
                mounts.insert(point.into(), place.clone());
                parents.push(Some(id));
            }
        }
        Self { kernel, mounts }
    }

    /// For a path without symbolic links.
    pub(crate) fn agrees_with(&self, other: &Self, path: &Path) -> bool {
        self.kernel == other.kernel
            && self.locate(path).is_some_and(|it| other.locate(path) == Some(it))
    }

    /// The only paths at which `agrees_with` can differ from what it says of their parents.
    pub(crate) fn borders<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a Path> {
        let points = self.mounts.keys().chain(other.mounts.keys()).map(Path::new);
        // The table is a client's word, and with `..` a path would be judged as one place and found at another.
        let is_plain = |it: &Path| it.is_absolute() && it.iter().all(|name| name != "..");
        points.filter(move |it| self.kernel == other.kernel && is_plain(it))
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

    #[test]
    fn a_path_agrees_where_it_leads_to_the_same_place_on_the_same_kernel() {
        let view = |kernel: &str, table: &str| View::parse(kernel.into(), table.as_bytes());
        let host = "1 0 8:1 / /\n2 1 8:2 / /data\n3 1 0:7 / /mnt/old\n4 1 0:8 / /mnt";
        let container = "5 0 0:9 / /\n6 5 8:2 /a /data/a\n7 5 0:7 / /mnt/old\n8 5 8:2 /a /data/b";
        let agree = |path: &str| view("k", host).agrees_with(&view("k", container), path.as_ref());
        assert!(agree("/data/a") && agree("/data/a/file"));
        assert!(!agree("/data") && !agree("/data/b") && !agree("/usr") && !agree("/mnt/old"));
        assert!(!view("k", host).agrees_with(&view("another", host), "/data".as_ref()));
    }
}
