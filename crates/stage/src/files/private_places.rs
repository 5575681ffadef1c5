//! The `/tmp`, `/var/tmp` and `/dev/shm` of a stage that has asked for its own.
//!
//! Each is a directory in the tree that a move carries, and is mounted over the machine's. The stage's working
//! directory and the paths that the operator has declared stay in sight, even if they are below one of them.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::chown;
use rustix::mount::{UnmountFlags, unmount};

use crate::files::mounts;
use crate::protocol::tmpdir::TEMPORARY_PLACES;
use crate::supervisor::user::User;

/// It is none of the places, so that a program which empties it cannot reach what is kept in sight there.
const TMPDIR: &str = "TMPDIR";

/// The default is that of a stage which has the machine's.
#[derive(Default)]
pub(crate) struct PrivatePlaces {
    top: PathBuf,
    places: BTreeSet<PathBuf>,
    kept: Vec<PathBuf>,
    /// The directories in `top` that the stage begins with.
    made: BTreeSet<PathBuf>,
}

impl PrivatePlaces {
    /// Each place gets its own path below `top`. Every node makes the same directories in the same order, so
    /// they have the same inode numbers.
    pub fn mount<'a>(
        top: &Path,
        wanted: impl Iterator<Item = &'a Path>,
        user: &User,
    ) -> io::Result<Self> {
        let mut it = Self { top: top.into(), places: places(), ..Self::default() };
        let mut trees: Vec<(PathBuf, OwnedFd)> = Vec::new();
        for path in BTreeSet::from_iter(wanted) {
            // The path may be the user's word, and must give them nothing that they could not reach.
            if it.have(path)
                && !it.places.contains(path)
                && let Ok(directory) = user.with_file_rights(|| mounts::find(path))
            {
                trees.push((path.into(), mounts::clone_tree(&directory)?));
                it.kept.push(path.into());
            }
        }
        let below = Vec::from_iter(it.places.iter().chain(&it.kept).map(|path| it.own(path)));
        let all = below.iter().flat_map(|it| it.ancestors().take_while(|it| *it != top));
        it.made = all.map(PathBuf::from).chain(it.tmpdir()).collect();
        let (uid, gid) = user.ids();
        for directory in &it.made {
            fs::create_dir(directory)?;
            chown(directory, uid, gid)?;
        }
        let own = |place: &PathBuf| {
            fs::set_permissions(it.own(place), Permissions::from_mode(0o1777))?;
            Ok((place.clone(), mounts::clone_tree(&mounts::find(&it.own(place))?)?))
        };
        let own = it.places.iter().map(own).collect::<io::Result<Vec<_>>>()?;
        own.iter().chain(&trees).try_for_each(|(path, tree)| mounts::attach(tree, path))?;
        Ok(it)
    }

    pub fn tmpdir(&self) -> Option<PathBuf> {
        (!self.places.is_empty()).then(|| self.top.join(TMPDIR))
    }

    pub fn have(&self, path: &Path) -> bool {
        self.places.iter().any(|it| path.starts_with(it))
            && !self.kept.iter().any(|it| path.starts_with(it))
    }

    pub fn were_made_with(&self, path: &Path) -> bool {
        self.made.contains(path)
    }

    /// For a path below `top`.
    pub fn programs_path(&self, path: &Path) -> Option<PathBuf> {
        Some(Path::new("/").join(path.strip_prefix(&self.top).ok()?)).filter(|it| self.have(it))
    }

    fn own(&self, path: &Path) -> PathBuf {
        self.top.join(path.strip_prefix("/").unwrap_or(path))
    }
}

/// Brings the machine's places back, in the mount namespace of a stage whose program has ended.
pub(crate) fn uncover(top: &Path) {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    let own = device(top);
    for place in places().iter().filter(|it| device(it) == own) {
        unmount(place, UnmountFlags::DETACH).ok();
    }
}

fn places() -> BTreeSet<PathBuf> {
    TEMPORARY_PLACES.iter().flat_map(fs::canonicalize).collect()
}
