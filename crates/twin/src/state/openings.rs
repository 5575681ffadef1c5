//! A stage's open files. An *opening* is what one `open` makes, and what `dup` and `fork` share.
//!
//! The twin's first process makes them all, with its user's rights, and only once the original has
//! stopped for good and its writes have been flushed.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxFlags, fcntl_getfl, statx};
use serde::{Deserialize, Serialize};

use super::descriptors::Tables;
use super::events::EventFile;
use super::pairs::{Found, Pair};
use super::pipes::{self, End, Pipe};
use super::{injecting, is_deleted, malformed, number, refusal, require, signal_watcher};
use crate::args;
use crate::procfs::{field, known_as};
use crate::puppets::Puppets;
use crate::script::{Argument, Call, Script};
use crate::trace::Thread;
use crate::{Original, Site};

/// The flags that `F_SETFL` changes, but for `O_ASYNC`.
const SETTABLE: i32 = libc::O_APPEND | libc::O_NONBLOCK | libc::O_DIRECT | libc::O_NOATIME;
/// The kernel's own, which the C library calls zero.
const LARGEFILE: i32 = 0o100_000;
const FIXED: i32 = libc::O_ACCMODE
    | libc::O_SYNC
    | libc::O_DIRECTORY
    | libc::O_NOFOLLOW
    | libc::O_PATH
    | LARGEFILE;
/// The minor numbers of `/dev/null`, `zero`, `full`, `random` and `urandom`, which keep nothing.
const PLAIN_DEVICES: [u32; 5] = [3, 5, 7, 8, 9];

#[derive(Serialize, Deserialize)]
pub(super) struct Openings {
    /// In the order of `Tables::holders`.
    all: Vec<Opening>,
    pipes: Vec<Pipe>,
    pub pairs: Vec<Pair>,
}

#[derive(Serialize, Deserialize)]
struct Opening {
    kind: Kind,
    /// Its number in the first process that has it.
    number: i32,
    flags: i32,
    position: u64,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    /// The target makes a file to take its place: a stream, a socket, or one from `O_TMPFILE`.
    Replaced(String),
    /// The target's warden is passed this very opening, which must be left as it is.
    Passed(String),
    Named {
        path: OsString,
        looks: Looks,
        /// It is the user's, and has a mode that forbids this opening, as git gives to a pack that it writes.
        is_forbidden: bool,
    },
    /// By its place in `Openings::pipes`.
    Pipe(usize),
    Event(EventFile),
}

/// A file's type, and its size or its device.
#[derive(PartialEq, Serialize, Deserialize)]
struct Looks(u32, u64);

struct Reader<'a> {
    tables: &'a Tables,
    /// The names of all that the warden provides, once those are known.
    external: Option<&'a [String]>,
    /// The inode and the ends of each pipe.
    pipes: Vec<(u64, Vec<End>)>,
    sockets: Vec<Found>,
}

/// A descriptor that the twin's first process has been given or has made, and its flags until it is used.
struct Supply(i32, Option<i32>);

/// The descriptor for an opening in that process.
#[derive(Clone, Copy)]
enum Made {
    Before(i32),
    By(Call),
}

impl From<Made> for Argument {
    fn from(made: Made) -> Self {
        match made {
            Made::Before(number) => number.into(),
            Made::By(call) => call.into(),
        }
    }
}

impl Openings {
    /// Without `external`, this only looks for what no twin could be given.
    pub fn read(
        original: &mut impl Original,
        tables: &Tables,
        external: Option<&[String]>,
    ) -> io::Result<Self> {
        let mut reader = Reader { tables, external, pipes: Vec::new(), sockets: Vec::new() };
        let all = (0..tables.holders.len()).map(|it| reader.read(original, it));
        let all = all.collect::<io::Result<_>>()?;
        let pipes = reader.pipes.iter().filter(|_| external.is_some()).map(|it| Pipe::read(&it.1));
        let pairs = Pair::read_all(original, reader.sockets)?;
        Ok(Self { all, pipes: pipes.collect::<io::Result<_>>()?, pairs })
    }

    /// The files that the twin could not open itself, each with its name.
    pub fn open_forbidden(&self, site: &mut dyn Site) -> io::Result<Vec<(String, OwnedFd)>> {
        let mut files = Vec::new();
        for (index, opening) in self.all.iter().enumerate() {
            if let Kind::Named { path, is_forbidden: true, .. } = &opening.kind {
                let file =
                    site.open_as_owner(path.as_ref(), opening.flags & FIXED).map_err(|error| {
                        io::Error::other(format!("opening {} failed: {error}", path.display()))
                    })?;
                files.push((index.to_string(), file));
            }
        }
        Ok(files)
    }

    /// The `maker` has each of the `given` files under that number. Returns its number for each opening, and the
    /// calls with which its next script must begin.
    pub fn make(
        &self,
        maker: Thread,
        given: &[((String, OwnedFd), i32)],
        twin: &mut Puppets,
        site: &mut dyn Site,
    ) -> io::Result<(Vec<i32>, Script)> {
        let ends = |[reader, writer]: [i32; 2]| {
            [Supply(reader, Some(libc::O_RDONLY)), Supply(writer, Some(libc::O_WRONLY))]
        };
        let mut pipes: Vec<_> =
            pipes::make(&self.pipes, maker, twin, site)?.into_iter().map(ends).collect();
        let mut supplies = BTreeMap::new();
        for ((name, file), number) in given {
            supplies.insert(name, Supply(*number, Some(fcntl_getfl(file)?.bits() as i32)));
        }
        let mut script = Script::default();
        let files = self
            .all
            .iter()
            .zip(0..)
            .map(|(it, index)| it.make(index, &mut script, &mut supplies, &mut pipes));
        let files: Vec<_> = files.collect::<Option<_>>().ok_or_else(malformed)?;
        // A stage that has only its streams is spared this wait for the maker.
        let has_new = files.iter().any(|it| matches!(it, Made::By(_)));
        let done =
            has_new.then(|| twin.run(maker, &std::mem::take(&mut script), site)).transpose()?;
        let numbers = Vec::from_iter(files.into_iter().map(|it| match it {
            Made::Before(number) => number,
            Made::By(call) => done.as_ref().expect("it has run").result(call) as i32,
        }));
        for (opening, &number) in self.all.iter().zip(&numbers) {
            if let Kind::Event(EventFile::Timer(ticker)) = &opening.kind {
                ticker.set((maker, number), &mut |it, script| twin.run(it, script, site))?;
            }
            if let Kind::Named { path, looks, .. } = &opening.kind
                && Looks::of(&look_at((maker, number))?) != *looks
            {
                return Err(io::Error::other(format!(
                    "{} is not the same on the target",
                    path.display()
                )));
            }
        }
        Ok((numbers, script))
    }

    /// Gives a process what goes by the numbers of its descriptors, which it must have by then.
    pub fn complete(&self, script: &mut Script, process: Thread, tables: &Tables) {
        for opening in &self.all {
            if let Kind::Event(file) = &opening.kind {
                file.complete(script, process);
            }
        }
        let is_passed =
            |it: usize| self.all.get(it).is_some_and(|it| matches!(it.kind, Kind::Passed(_)));
        tables.give_locks(script, process, is_passed);
    }
}

impl Opening {
    fn make(
        &self,
        index: usize,
        script: &mut Script,
        given: &mut BTreeMap<&String, Supply>,
        pipes: &mut [[Supply; 2]],
    ) -> Option<Made> {
        let file = match &self.kind {
            Kind::Passed(name) => {
                return Some(Made::By(script.call(libc::SYS_dup, args![given.get(name)?.0])));
            }
            Kind::Replaced(name) => given.get_mut(name)?.open(script, self.flags),
            Kind::Pipe(index) => {
                let writes = self.flags & libc::O_ACCMODE == libc::O_WRONLY;
                pipes.get_mut(*index)?[usize::from(writes)].open(script, self.flags)
            }
            Kind::Named { is_forbidden: true, .. } => {
                given.get_mut(&index.to_string())?.open(script, self.flags)
            }
            Kind::Named { path, .. } => open(script, path, self.flags),
            Kind::Event(file) => Made::By(file.make(script)),
        };
        if self.flags & libc::O_PATH == 0 {
            script.call(libc::SYS_fcntl, args![file, libc::F_SETFL, self.flags & SETTABLE]);
        }
        let seek = args![file, self.position, libc::SEEK_SET];
        match self.kind {
            _ if self.position == 0 => {}
            // A stream counts its bytes, though it cannot seek.
            Kind::Replaced(_) => _ = script.try_call(libc::SYS_lseek, seek),
            _ => _ = script.call(libc::SYS_lseek, seek),
        }
        Some(file)
    }
}

impl Supply {
    /// The first opening with its flags gets the descriptor itself, and any other opens the file again.
    fn open(&mut self, script: &mut Script, flags: i32) -> Made {
        match self.1.take_if(|ours| (*ours ^ flags) & FIXED == 0) {
            Some(_) => Made::Before(self.0),
            None => {
                let link = format!("/proc/self/fd/{}", self.0);
                open(script, &link.into(), flags & !(libc::O_NOFOLLOW | libc::O_DIRECTORY))
            }
        }
    }
}

impl Looks {
    fn of(file: &Statx) -> Self {
        let kind = u32::from(file.stx_mode) & libc::S_IFMT;
        let device = libc::makedev(file.stx_rdev_major, file.stx_rdev_minor);
        Self(kind, if kind == libc::S_IFREG { file.stx_size } else { device })
    }
}

impl Reader<'_> {
    fn read(&mut self, original: &mut impl Original, index: usize) -> io::Result<Opening> {
        let holder @ (process, file) = self.tables.holders[index];
        let info = process.text(&format!("fdinfo/{file}"));
        let flags = number(&info, "flags:", 8)? as i32 & !libc::O_CLOEXEC;
        let are_known = flags & !(SETTABLE | FIXED | libc::O_TMPFILE) == 0;
        require(are_known, process, "has a file open with O_ASYNC, or with an unknown flag")?;
        let (path, inode) = (fs::read_link(link(holder))?, number(&info, "ino:", 10)?);
        let (shown, name) = (path.to_string_lossy().into_owned(), known_as(&info, inode));
        let is_provided = self.external.map(|it| it.contains(&name));
        let kind = if let Some(stream) =
            self.tables.streams.iter().find(|&it| *it == shown || *it == name)
        {
            Kind::Replaced(stream.clone())
        } else if shown.starts_with("pipe:") {
            require(
                flags & (libc::O_DIRECT | libc::O_PATH) == 0,
                process,
                "has a pipe for packets",
            )?;
            self.add_end(inode, End { holder, access: flags & libc::O_ACCMODE })
        } else if shown.starts_with("socket:") {
            if is_provided == Some(false) {
                self.sockets.push(Found { holder, inode, name: name.clone(), info: info.clone() });
            }
            Kind::Replaced(name)
        } else if let Some(kind) = shown.strip_prefix("anon_inode:") {
            let watcher = signal_watcher::find(self.tables, index, &mut injecting(original))?;
            Kind::Event(EventFile::read(original, watcher.unwrap_or(holder), kind, &info)?)
        } else {
            let found = look_at(holder)?;
            let is_plain = match FileType::from_raw_mode(found.stx_mode.into()) {
                FileType::RegularFile | FileType::Directory => {
                    path.is_absolute() && !path.starts_with("/proc") && !path.starts_with("/sys")
                }
                FileType::CharacterDevice => {
                    found.stx_rdev_major == 1 && PLAIN_DEVICES.contains(&found.stx_rdev_minor)
                }
                _ => false,
            };
            let device = libc::makedev(found.stx_dev_major, found.stx_dev_minor);
            let is_nameless =
                is_plain && found.stx_nlink == 0 && Looks::of(&found).0 == libc::S_IFREG;
            let own = original.own_files().filter(|_| is_nameless);
            let named = |path: PathBuf, is_forbidden| Kind::Named {
                path: path.into(),
                looks: Looks::of(&found),
                is_forbidden,
            };
            match is_provided {
                Some(true) if found.stx_nlink == 0 => Kind::Replaced(name),
                Some(true) => Kind::Passed(name),
                None if shown.ends_with(&format!("/#{inode} (deleted)")) => Kind::Replaced(name),
                _ if let Some(path) = own.and_then(|it| it.stand_in(&path, device, inode)) => {
                    named(path, false)
                }
                _ if is_plain && !is_deleted(&path) => {
                    named(path, is_forbidden(process, &found, flags))
                }
                _ => return Err(refusal(process, format!("has {shown} open"))),
            }
        };
        Ok(Opening { kind, number: file, flags, position: number(&info, "pos:", 10)? })
    }

    fn add_end(&mut self, inode: u64, end: End) -> Kind {
        let index = self.pipes.iter().position(|it| it.0 == inode).unwrap_or_else(|| {
            self.pipes.push((inode, Vec::new()));
            self.pipes.len() - 1
        });
        self.pipes[index].1.push(end);
        Kind::Pipe(index)
    }
}

fn is_forbidden(process: Thread, file: &Statx, flags: i32) -> bool {
    let needed = match flags & (libc::O_ACCMODE | libc::O_PATH) {
        libc::O_RDONLY => libc::S_IRUSR,
        libc::O_WRONLY => libc::S_IWUSR,
        libc::O_RDWR => libc::S_IRUSR | libc::S_IWUSR,
        _ => 0,
    };
    Looks::of(file).0 == libc::S_IFREG
        && needed & !u32::from(file.stx_mode) != 0
        && field(&process.text("status"), "Uid:") == Some(&file.stx_uid.to_string())
}

/// It does not wait, as the path may lead to a FIFO here.
fn open(script: &mut Script, path: &OsString, flags: i32) -> Made {
    let (path, flags) = (script.text(path), flags & FIXED | libc::O_NONBLOCK | libc::O_NOCTTY);
    Made::By(script.call(libc::SYS_openat, args![libc::AT_FDCWD, path, flags]))
}

pub(super) fn link((process, number): (Thread, i32)) -> String {
    format!("/proc/{}/fd/{number}", process.0)
}

/// From the cache, since asking a FUSE file would wait for its server.
pub(super) fn look_at(holder: (Thread, i32)) -> io::Result<Statx> {
    Ok(statx(CWD, link(holder), AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)?)
}
