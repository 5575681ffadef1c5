//! What a caller has in the directories that another machine may mask, so that the mask need not guess.
//!
//! It is a snapshot, and only part of the caller's disk. The mask logs each answer that rests on it, or that it
//! cannot give, and the caller checks those against its own files.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use driftline_codec::{New, Version};
use rustix::fs::{FileType, lgetxattr, lstat};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::files::sight::MACHINES;
use crate::{Directory, FileAttributes, View};

/// The extended attribute by which a mask passes its description on to a command inside its stage. That
/// command could not list the directories itself.
pub(crate) const ATTRIBUTE: &str = "user.driftline.description";
/// The kernel's bound on such an attribute.
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;
/// The node keeps a plan for as long as its stage runs. What does not fit is denied, and so checked afterwards.
const BYTES_MAX: usize = 48 << 10;
/// So that one directory does not take the room of all others.
const NAMES_MAX: usize = 2048;
const NAME_BYTES: usize = 5;
/// For the attributes of a directory or a link.
const ENTRY_BYTES: usize = 128;
/// The kernel follows no more.
const LINKS_MAX: usize = 40;

/// No path in it has a symbolic link on its way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DiskDescription {
    /// A line of the protocol before comes without one, which is not the same as an empty one.
    pub(crate) is_given: bool,
    /// The digests of all names in each directory. If two names have the same, an absent file is only denied.
    pub(crate) names: BTreeMap<OsString, BTreeSet<u32>>,
    pub(crate) links: BTreeMap<OsString, Link>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Link {
    pub target: OsString,
    pub attributes: FileAttributes,
}

/// How the kernel gets to a path on this machine.
#[derive(Default)]
pub struct Way {
    directories: Vec<PathBuf>,
    links: Vec<(PathBuf, Link)>,
    /// The directories that it leaves by `..`.
    detours: Vec<PathBuf>,
    /// The last thing on it that exists.
    pub end: PathBuf,
}

/// Makes a [`DiskDescription`], and the list of directories that goes with it.
pub struct Describer<'a> {
    declared: &'a [PathBuf],
    view: &'a View,
    directories: BTreeMap<OsString, Directory>,
    description: DiskDescription,
    bytes: usize,
}

impl DiskDescription {
    /// As much of it as reaches a node. The protocol before has no room for any.
    pub fn as_spoken(self) -> Self {
        New::<51>::if_known_to(Version::spoken()).map(|_| self).unwrap_or_default()
    }

    /// Whether the caller had something at this path, if it has said.
    pub(crate) fn has(&self, path: &Path) -> Option<bool> {
        Some(self.names.get(path.parent()?.as_os_str())?.contains(&digest(path.file_name()?)))
    }
}

fn digest(name: &OsStr) -> u32 {
    xxh3_64(name.as_bytes()) as u32
}

/// Where a link leads that Linux systems have by convention, and through which their C library goes: `/var/run`, and
/// those like `/bin` on a machine that has merged them into `/usr`.
pub(crate) fn conventional_end(link: &Path, target: &Path) -> Option<PathBuf> {
    let (directory, name) = link.parent().zip(link.file_name())?;
    let end = match directory.to_str()? {
        "/" => Path::new("/usr").join(name),
        "/var" if name == "run" => "/run".into(),
        _ => return None,
    };
    (Path::new("/").join(target.strip_prefix("..").unwrap_or(target)) == end).then_some(end)
}

impl Way {
    /// For an absolute path.
    pub fn to(path: &Path) -> Self {
        Self::until(path, |_| false)
    }

    /// It does not look at the first path for which `is_off_limits` holds.
    fn until(path: &Path, mut is_off_limits: impl FnMut(&Path) -> bool) -> Self {
        let (mut way, mut rest) = (Self::default(), PathBuf::from(path));
        loop {
            let mut parts = rest.components();
            let next = match parts.next() {
                Some(Component::ParentDir) => {
                    way.detours.push(way.end.clone());
                    way.end.parent().unwrap_or(&way.end).into()
                }
                Some(Component::CurDir) => way.end.clone(),
                Some(part) => way.end.join(part),
                None => return way,
            };
            rest = parts.as_path().into();
            let Some(Ok(found)) = (!is_off_limits(&next)).then(|| lstat(&next)) else { return way };
            match FileType::from_raw_mode(found.st_mode) {
                FileType::Directory => {
                    way.directories.push(next.clone());
                    way.end = next;
                }
                FileType::Symlink if way.links.len() < LINKS_MAX => {
                    let Ok(target) = fs::read_link(&next) else { return way };
                    rest = target.join(rest);
                    way.links
                        .push((next, Link { target: target.into(), attributes: found.into() }));
                }
                _ => return Self { end: next, ..way },
            }
        }
    }

    /// What a stage needs on it besides the directories above its end, and would not find in the description.
    pub fn undescribed(&self, carried: &DiskDescription) -> impl Iterator<Item = &Path> {
        let is_known = |(path, link): &&(PathBuf, Link)| {
            carried.links.contains_key(path.as_os_str())
                || conventional_end(path, link.target.as_ref()).is_some()
        };
        let links = self.links.iter().filter(move |it| !is_known(it)).map(|it| &it.0);
        let is_needed = |it: &&PathBuf| {
            !carried.names.contains_key(it.as_os_str()) && !self.end.starts_with(it)
        };
        links.chain(self.detours.iter().filter(is_needed)).map(PathBuf::as_path)
    }
}

impl<'a> Describer<'a> {
    /// `declared` are the paths that the caller's node declares. It begins with the ways to those.
    pub fn new(declared: &'a [PathBuf], view: &'a View) -> Self {
        let description = DiskDescription { is_given: true, ..Default::default() };
        let mut it = Self { declared, view, directories: BTreeMap::new(), description, bytes: 0 };
        let ways = BTreeSet::from_iter(declared.iter().filter_map(|it| it.parent()));
        ways.into_iter().for_each(|way| it.add(way));
        // A program may take any of these without naming it, as it does `/bin` and `/var/run`.
        for directory in Vec::from_iter(it.description.names.keys().cloned()) {
            let entries = fs::read_dir(directory).into_iter().flatten().flatten();
            for link in entries.filter(|it| it.file_type().is_ok_and(|it| it.is_symlink())) {
                // Any other may lead to a server that is slow, or to none.
                let (mut is_declared, mut has_strayed) = (false, false);
                let way = Way::until(&link.path(), |path| {
                    let is_known = |path: &Path| it.directories.contains_key(path.as_os_str());
                    is_declared = declared.iter().any(|top| path.starts_with(top));
                    has_strayed = !path.parent().is_none_or(is_known) || it.is_masked(path);
                    is_declared || has_strayed
                });
                if is_declared || !has_strayed && declared.iter().any(|it| it.starts_with(&way.end))
                {
                    it.add_way(way);
                }
            }
        }
        it
    }

    /// Adds the directories and links on the way to an absolute path, as far as there is room.
    pub fn add(&mut self, path: &Path) {
        let way = Way::until(path, |it| self.is_masked(it));
        self.add_way(way);
    }

    /// The same, for a path that the line may have no use for. A declared one may be on a server that is slow.
    pub fn add_undeclared(&mut self, path: &Path) {
        if self.may_be_masked(path) {
            self.add(path);
        }
    }

    /// Adds the directories in the root, such as `/opt`, where a program may look for the libraries that it was built with.
    pub fn add_tops(&mut self) {
        let root = Some("/").filter(|it| self.description.names.contains_key(OsStr::new(it)));
        for top in root.into_iter().flat_map(fs::read_dir).flatten().flatten() {
            if top.file_type().is_ok_and(|it| it.is_dir()) && !self.view.has_mount_at(&top.path()) {
                self.add(&top.path());
            }
        }
    }

    /// The same, for a directory at which every shell looks as it starts. Another node may mask that though the
    /// caller's declares it.
    pub fn add_shells(&mut self, path: &Path) {
        let way = Way::until(path, |it| self.is_masked(it));
        let declared = way.directories.iter().filter(|it| !self.may_be_masked(it));
        let declared =
            Vec::from_iter(declared.filter_map(|it| Some((it.into(), Directory::at(it)?))));
        self.directories.extend(declared);
        self.add_way(way);
    }

    /// Inside a stage it takes in what that stage's caller has described. To look at a masked path would fail the stage.
    pub fn finish(mut self) -> (Vec<(OsString, Directory)>, DiskDescription) {
        if let Some((directories, DiskDescription { names, links, .. })) =
            self.view.masks().find_map(inherited)
        {
            self.directories.extend(directories);
            self.description.names.extend(names);
            self.description.links.extend(links);
        }
        (Vec::from_iter(self.directories), self.description)
    }

    fn is_masked(&self, path: &Path) -> bool {
        self.view.masks().any(|it| path.starts_with(it))
    }

    fn add_way(&mut self, way: Way) {
        for (path, link) in way.links {
            if self.may_be_masked(&path)
                && !self.description.links.contains_key(path.as_os_str())
                && self.take_room(ENTRY_BYTES + path.as_os_str().len() + link.target.len())
            {
                self.description.links.insert(path.into(), link);
            }
        }
        for path in way.directories {
            if !self.directories.contains_key(path.as_os_str())
                && self.may_be_masked(&path)
                && let Some(directory) = Directory::at(&path)
                && self.take_room(ENTRY_BYTES + 2 * path.as_os_str().len())
            {
                let names = directory.grants(libc::X_OK).then(|| names_in(&path)).flatten();
                let names = names.filter(|it| self.take_room(NAME_BYTES * it.len()));
                self.description.names.extend(names.map(|it| (path.clone().into(), it)));
                self.directories.insert(path.into(), directory);
            }
        }
    }

    fn may_be_masked(&self, path: &Path) -> bool {
        let top = self.declared.iter().filter(|it| path.starts_with(it)).max();
        // Nodes that share everything are on the caller's machine, and seldom lack its mounts.
        let has_mount = |top: &PathBuf| {
            top.parent().is_some() && self.view.lasting_mounts(top, path).next().is_some()
        };
        top.is_none_or(has_mount) && !MACHINES.iter().any(|it| path.starts_with(it))
    }

    fn take_room(&mut self, bytes: usize) -> bool {
        let fits = self.bytes + bytes <= BYTES_MAX;
        self.bytes += if fits { bytes } else { 0 };
        fits
    }
}

fn names_in(directory: &Path) -> Option<BTreeSet<u32>> {
    let entries = fs::read_dir(directory).ok()?.take(NAMES_MAX + 1);
    let names: Vec<_> =
        entries.map(|it| Some(digest(&it.ok()?.file_name()))).collect::<Option<_>>()?;
    (names.len() <= NAMES_MAX).then(|| BTreeSet::from_iter(names))
}

fn inherited(mask: &Path) -> Option<(Vec<(OsString, Directory)>, DiskDescription)> {
    let mut bytes = vec![0; ATTRIBUTE_BYTES_MAX];
    let size = lgetxattr(mask, ATTRIBUTE, &mut bytes[..]).ok()?;
    driftline_codec::decode(&bytes[..size]).ok()
}
