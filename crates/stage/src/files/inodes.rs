//! Keeping the inode numbers of the files and directories in a stage's `TMPDIR` through a move.
//!
//! Programs tell files apart by those numbers: `du` and `cp -a` to find hard links, `rm -r` to check
//! where it is, SQLite to see whether its database was replaced. Nobody can choose a number, but a
//! tmpfs gives them in order. So the target makes each file, empty, when its number comes up, and uses
//! up the numbers between. They are filled where they are, and get their names last.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, symlink};
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, FileType, Mode, OFlags, accessat, fstat, mknodat, open};
use serde::{Deserialize, Serialize};

use super::attributes::Attributes;
use super::scratch::Scratch;
use crate::moving::past::FileTimes;

/// Using up more numbers than this would take many seconds.
const NUMBER_MAX: u64 = 1 << 20;

/// Makes the file with this number at this path by binding a socket, or says that none was bound to it.
pub(crate) type Bind<'a> = &'a mut dyn FnMut(u64, &Path) -> io::Result<bool>;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Inodes {
    named: BTreeMap<u64, Inode>,
    /// Those that a twin is to find in `Scratch::nameless`. They are among the `named` too, perhaps without a path.
    nameless: BTreeSet<u64>,
    /// Other files without a name get new numbers. Those must be above every old one, or
    /// a program could take one of them for another file that it remembers.
    highest: u64,
    /// They are listed here since they come with the bulk of a move, and not in its state.
    pub times: FileTimes,
    pub attributes: Attributes,
}

#[derive(Serialize, Deserialize)]
struct Inode {
    kind: Kind,
    /// Relative to `TMPDIR`.
    paths: Vec<OsString>,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Directory,
    File,
    Fifo,
    Socket,
    Link(OsString),
}

/// The files that the target has made. A directory may be younger than what is in it, so all lie side by side
/// until the last has come.
#[derive(Default)]
pub(crate) struct Asides {
    directory: PathBuf,
    prefix: u64,
    /// With whether each is a directory.
    made: BTreeMap<u64, bool>,
    /// The directories with numbers up to this are there from the start, on every node.
    fixed: u64,
    /// The file system has given out the numbers up to this.
    last: u64,
}

impl Asides {
    /// Makes the files that are new, and removes those that have gone. The caller must have only the user's rights.
    pub fn make(&mut self, inodes: &Inodes, scratch: &Scratch, bind: Bind) -> io::Result<()> {
        if self.last == 0 {
            // The library is the last file that was made here.
            (self.prefix, self.last) = (fastrand::u64(..), scratch.preload().metadata()?.ino());
            self.fixed = self.last;
        }
        self.directory = scratch.tmpdir();
        for (number, is_directory) in
            Vec::from_iter(self.made.extract_if(.., |it, _| !inodes.named.contains_key(it)))
        {
            let remove = if is_directory { fs::remove_dir } else { fs::remove_file };
            remove(self.path(number))?;
        }
        for (&number, inode) in inodes.named.range(self.fixed + 1..) {
            if self.made.insert(number, inode.kind == Kind::Directory).is_some() {
                continue;
            }
            use_up(&self.directory, self.last, number.saturating_sub(1))?;
            let aside = |number| self.path(number);
            match &inode.kind {
                Kind::Directory => fs::create_dir(aside(number))?,
                Kind::File => drop(File::create_new(aside(number))?),
                Kind::Fifo => mknodat(CWD, aside(number), FileType::Fifo, Mode::RUSR, 0)?,
                Kind::Socket => inodes.at_its_path(self, inode, |path| {
                    if !bind(number, path)? {
                        mknodat(CWD, path, FileType::Socket, Mode::RUSR, 0)?;
                    }
                    fs::rename(path, aside(number))
                })?,
                Kind::Link(to) => symlink(to, aside(number))?,
            }
            self.last = number;
        }
        Ok(())
    }

    /// Gives the files their names, after the last `make`. The caller must have only the user's rights.
    pub fn place(&self, inodes: &Inodes, scratch: &Scratch) -> io::Result<()> {
        use_up(&scratch.tmpdir(), self.last, inodes.highest)?;
        // In this order a directory comes before what is in it.
        let mut directories = BTreeSet::from([Path::new("")]);
        for (path, (number, inode)) in inodes.by_path() {
            // The path is another node's word, and must lead through no link.
            if !path.components().all(|part| matches!(part, Component::Normal(_)))
                || !path.parent().is_some_and(|it| directories.contains(it))
            {
                return Err(io::Error::other(format!("{path:?} is not in its $TMPDIR")));
            }
            if number <= self.fixed {
                directories
                    .extend(self.directory.join(path).symlink_metadata()?.is_dir().then_some(path));
                continue;
            }
            let is_directory =
                inode.kind == Kind::Directory && self.made.get(&number) == Some(&true);
            directories.extend(is_directory.then_some(path));
            let place = if is_directory { fs::rename } else { fs::hard_link };
            place(self.path(number), self.directory.join(path))?;
        }
        for &number in &inodes.nameless {
            let path = scratch.nameless().join(number.to_string());
            fs::hard_link(self.path(number), &path)?;
            if path.symlink_metadata()?.ino() != number {
                return Err(io::Error::other(
                    "a removed file in its $TMPDIR would not keep its inode number",
                ));
            }
        }
        let mut files = self.made.iter().filter(|(_, is_directory)| !**is_directory);
        files.try_for_each(|(&number, _)| fs::remove_file(self.path(number)))?;
        inodes.check(&scratch.tmpdir())
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.directory.join(format!(".{:x}-{number}", self.prefix))
    }
}

impl Inodes {
    /// The program must be held. `highest` is the highest number of a file that it has open. Also
    /// returns every path.
    pub fn of(tmpdir: &Path, highest: u64) -> io::Result<(Self, Vec<PathBuf>)> {
        let mut all = vec![tmpdir.into()];
        let (mut inodes, mut unread) = (Self { highest, ..Self::default() }, vec![PathBuf::new()]);
        while let Some(directory) = unread.pop() {
            for entry in fs::read_dir(tmpdir.join(&directory))? {
                let entry = entry?;
                let (file, path) = (entry.metadata()?, directory.join(entry.file_name()));
                inodes.highest = inodes.highest.max(file.ino());
                all.push(entry.path());
                let kind = file.file_type();
                if (kind.is_socket() || kind.is_fifo()) && file.nlink() > 1 {
                    return Err(io::Error::other(format!(
                        "$TMPDIR/{} is a socket or a FIFO with two names, which cannot move; it \
                         can move once it has removed that",
                        path.display()
                    )));
                }
                if kind.is_file()
                    && accessat(CWD, entry.path(), Access::READ_OK, AtFlags::EACCESS).is_err()
                {
                    return Err(io::Error::other("a file in its $TMPDIR could not be read"));
                }
                let kind = match kind {
                    _ if kind.is_dir() => Kind::Directory,
                    _ if kind.is_fifo() => Kind::Fifo,
                    _ if kind.is_socket() => Kind::Socket,
                    _ if kind.is_symlink() => Kind::Link(fs::read_link(entry.path())?.into()),
                    _ => Kind::File,
                };
                let inode = inodes.named.entry(file.ino());
                inode.or_insert(Inode { kind, paths: Vec::new() }).paths.push(path.clone().into());
                unread.extend(file.is_dir().then_some(path));
            }
        }
        if inodes.highest > NUMBER_MAX {
            return Err(io::Error::other(
                "it has made over a million files in its $TMPDIR, so that those which are left could \
                 not keep their inode numbers; give it a TMPDIR under the node's --shared-paths",
            ));
        }
        Ok((inodes, all))
    }

    pub fn add_nameless(&mut self, numbers: BTreeSet<u64>) {
        for &number in &numbers {
            self.named.entry(number).or_insert(Inode { kind: Kind::File, paths: Vec::new() });
        }
        self.nameless = numbers;
    }

    /// Once the twin has them. The caller must have only the user's rights.
    pub fn remove_nameless(&self, scratch: &Scratch) -> io::Result<()> {
        self.nameless
            .iter()
            .try_for_each(|it| fs::remove_file(scratch.nameless().join(it.to_string())))
    }

    pub fn has_socket(&self) -> bool {
        self.named.values().any(|it| it.kind == Kind::Socket)
    }

    /// The number and a path of each regular file.
    pub fn files(&self) -> impl Iterator<Item = (u64, &Path)> {
        let files = self.named.iter().filter(|(_, inode)| inode.kind == Kind::File);
        files.filter_map(|(&number, inode)| Some((number, Path::new(inode.paths.first()?))))
    }

    fn check(&self, tmpdir: &Path) -> io::Result<()> {
        for (path, (number, _)) in self.by_path() {
            if !tmpdir.join(path).symlink_metadata().is_ok_and(|it| it.ino() == number) {
                let path = path.display();
                return Err(io::Error::other(format!(
                    "$TMPDIR/{path} would not keep its inode number"
                )));
            }
        }
        Ok(())
    }

    /// A socket keeps the path by which it was bound. So its directories are put in their places meanwhile.
    fn at_its_path(
        &self,
        asides: &Asides,
        inode: &Inode,
        make: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let (all, path) = (self.by_path(), inode.paths.first().map_or(Path::new(""), Path::new));
        let (tmpdir, mut directories) = (&asides.directory, Vec::new());
        for above in path.ancestors().skip(1).filter(|it| *it != "") {
            let found = all.get(above).filter(|it| it.1.kind == Kind::Directory);
            if found.is_some_and(|it| it.0 <= asides.fixed) {
                break;
            }
            let made =
                found.map(|it| asides.path(it.0)).filter(|it| it.exists()).ok_or_else(|| {
                    io::Error::other(format!(
                        "its socket $TMPDIR/{} has been renamed",
                        path.display()
                    ))
                })?;
            directories.push((made, tmpdir.join(above)));
        }
        directories.iter().rev().try_for_each(|(aside, place)| fs::rename(aside, place))?;
        make(&tmpdir.join(path))?;
        directories.iter().try_for_each(|(aside, place)| fs::rename(place, aside))
    }

    fn by_path(&self) -> BTreeMap<&Path, (u64, &Inode)> {
        let inodes = self.named.iter();
        let each = inodes.flat_map(|(&number, inode)| {
            inode.paths.iter().map(move |path| (Path::new(path), (number, inode)))
        });
        each.collect()
    }
}

/// Takes the numbers after `last`, up to and including `until`.
fn use_up(tmpfs: &Path, mut last: u64, until: u64) -> io::Result<()> {
    while last < until.min(NUMBER_MAX) {
        let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
        last = fstat(open(tmpfs, flags, Mode::empty())?)?.st_ino;
    }
    Ok(())
}
