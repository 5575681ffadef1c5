//! Corrections to CRIU's image of the open files, made on the target before the restore.
//!
//! The image is a series of protocol buffers, in which a later value wins over an earlier one.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};
use prost::Message;
use rustix::fs::OFlags;

use super::images::Images;
use crate::protocol::leash::Tree;
use crate::supervisor::user::User;

const TABLE: &str = "files.img";
pub(crate) const MAGIC_BYTES: usize = 8;
/// The `remap_type` of a file that has no name.
const GHOST: i32 = 1;

/// Files without a name are made in `nameless`, which is on the stage's own file system.
pub(crate) fn mend(images: &Images, tree: &Tree, nameless: Option<&Path>) -> io::Result<()> {
    let remaps = match images.read("remap-fpath.img") {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        image => entries(&image?)?.into_iter().map(Remap::decode).collect::<Result<_, _>>()?,
    };
    let is_ghost = |id| remaps.iter().any(|it| it.file == id && it.kind == Some(GHOST));
    let unopened = [tree.locked_names(), tree.sockets.names()].concat();
    let unopened: BTreeSet<_> = unopened.iter().map(String::as_bytes).collect();
    let image = images.read(TABLE)?;
    let mut mended = image.get(..MAGIC_BYTES).unwrap_or_default().to_vec();
    for bytes in entries(&image)? {
        let mut entry = FileEntry::decode(bytes)?;
        let place = nameless.filter(|_| is_ghost(entry.id));
        let place = place.map(|directory| directory.join(entry.id.to_string()));
        let bytes = match (&mut entry.regular, &mut entry.timer, &mut entry.pipe) {
            (Some(regular), ..) => {
                let flags = RegularFile::decode(&regular[..])?.flags.map(without_sigio);
                RegularFile { flags, ..RegularFile::default() }.encode(regular)?;
                mend_file(RegularFile::decode(&regular[..])?, tree, &unopened, place.as_deref())
                    .encode(regular)?;
                entry.encode_to_vec()
            }
            (_, Some(timer), _) => {
                mend_timer(&Timer::decode(&timer[..])?).encode(timer)?;
                entry.encode_to_vec()
            }
            (.., Some(pipe)) => {
                Pipe { flags: Pipe::decode(&pipe[..])?.flags.map(without_sigio) }.encode(pipe)?;
                entry.encode_to_vec()
            }
            _ => bytes.to_vec(),
        };
        mended.put_u32_ne(bytes.len() as u32);
        mended.extend(bytes);
    }
    File::from(images.open(TABLE, OFlags::WRONLY)?).write_all(&mended)
}

/// Makes the copy of another's removed file the user's own, as CRIU could make no other. Such a file is only
/// mapped, as a library is after an upgrade, so that nothing shows its owner.
pub(crate) fn adopt_ghosts(images: &Images, user: &User) -> io::Result<()> {
    let Some([uid, gid]) = user.confined_ids() else { return Ok(()) };
    for name in images.names()?.iter().filter(|it| it.starts_with("ghost-file-")) {
        let mut file = File::from(images.open(name, OFlags::RDWR)?);
        let (mut head, mut entry) = ([0; MAGIC_BYTES + 4], Vec::new());
        file.read_exact(&mut head)?;
        (&file).take((&head[MAGIC_BYTES..]).get_u32_ne().into()).read_to_end(&mut entry)?;
        let owner = Ghost::decode(&entry[..])?;
        if !user.could_make(owner.uid, owner.gid) {
            Ghost { uid, gid }.encode(&mut entry)?;
            let mut image =
                [&head[..MAGIC_BYTES], &(entry.len() as u32).to_ne_bytes(), &entry].concat();
            file.read_to_end(&mut image)?;
            file.write_all_at(&image, 0)?;
        }
    }
    Ok(())
}

/// CRIU opens each external file anew, and seeks in it unless the position is all ones. Our FUSE files
/// cannot seek, but for a file on standard input. A locked file or a socket must be left `unopened`, and is
/// if its name looks like a path.
///
/// It makes a deleted file again beside its old name, and then under that name for a moment. Others
/// could see both in a shared directory, and for good if the target died meanwhile.
fn mend_file(
    file: RegularFile,
    tree: &Tree,
    unopened: &BTreeSet<&[u8]>,
    place: Option<&Path>,
) -> RegularFile {
    match file {
        RegularFile { external: Some(true), name: Some(name), flags, .. } => {
            if tree.linkable.keys().any(|it| it.as_bytes() == name) {
                // CRIU opens it through its link in `/proc`.
                let flags = flags.map(|it| it & !OFlags::NOFOLLOW.bits());
                return RegularFile { flags, ..RegularFile::default() };
            }
            if tree.readings.stdin.is_some()
                && tree.stream_names.first().is_some_and(|it| it.as_bytes() == name)
            {
                return RegularFile::default();
            }
            let name = unopened.contains(&name[..]).then(|| [b"/", &name[..]].concat());
            RegularFile { position: Some(u64::MAX), name, ..RegularFile::default() }
        }
        _ => {
            let name = place.map(|it| it.as_os_str().as_bytes().to_vec());
            RegularFile { name, ..RegularFile::default() }
        }
    }
}

/// `sigio` says why.
fn without_sigio(flags: u32) -> u32 {
    flags & !OFlags::ASYNC.bits()
}

/// `Portrait` sets each `timerfd` again that was not idle, or just due, when the program stopped. One that has expired
/// shows no time left. CRIU would set one with an absolute time to ring early, and a periodic one never to ring again.
fn mend_timer(timer: &Timer) -> Timer {
    if (timer.seconds, timer.nanoseconds) != (Some(0), Some(0)) {
        return Timer { flags: Some(0), ..Timer::default() };
    }
    let is_unread = timer.ticks.is_some_and(|ticks| ticks > 0);
    Timer {
        flags: Some(0),
        seconds: timer.interval_seconds.filter(|_| is_unread),
        nanoseconds: timer.interval_nanoseconds.filter(|_| is_unread),
        ..Timer::default()
    }
}

pub(crate) fn entries(image: &[u8]) -> io::Result<Vec<&[u8]>> {
    let (mut rest, mut entries) = (image.get(MAGIC_BYTES..).unwrap_or_default(), Vec::new());
    while let Ok(size) = rest.try_get_u32_ne() {
        let entry = rest.split_off(..size as usize);
        entries.push(entry.ok_or_else(|| io::Error::other("CRIU's image is cut short"))?);
    }
    Ok(entries)
}

/// All that CRIU's `file_entry` holds for a regular file, a `timerfd` or a pipe.
#[derive(Message)]
struct FileEntry {
    #[prost(int32, required, tag = 1)]
    kind: i32,
    #[prost(uint32, required, tag = 2)]
    id: u32,
    #[prost(bytes = "vec", optional, tag = 3)]
    regular: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = 12)]
    timer: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = 18)]
    pipe: Option<Vec<u8>>,
}

/// The part of its `pipe_entry` that matters here.
#[derive(Message)]
struct Pipe {
    #[prost(uint32, optional, tag = 3)]
    flags: Option<u32>,
}

/// The part of its `reg_file_entry` that matters here.
#[derive(Message)]
struct RegularFile {
    #[prost(uint32, optional, tag = 2)]
    flags: Option<u32>,
    #[prost(uint64, optional, tag = 3)]
    position: Option<u64>,
    #[prost(bytes = "vec", optional, tag = 6)]
    name: Option<Vec<u8>>,
    #[prost(bool, optional, tag = 9)]
    external: Option<bool>,
}

/// The part of its `timerfd_entry` that matters here.
#[derive(Message)]
struct Timer {
    #[prost(uint64, optional, tag = 5)]
    ticks: Option<u64>,
    #[prost(uint32, optional, tag = 6)]
    flags: Option<u32>,
    #[prost(uint64, optional, tag = 7)]
    seconds: Option<u64>,
    #[prost(uint64, optional, tag = 8)]
    nanoseconds: Option<u64>,
    #[prost(uint64, optional, tag = 9)]
    interval_seconds: Option<u64>,
    #[prost(uint64, optional, tag = 10)]
    interval_nanoseconds: Option<u64>,
}

/// The part of its `ghost_file_entry` that matters here. The file's contents follow that.
#[derive(Message)]
struct Ghost {
    #[prost(uint32, required, tag = 1)]
    uid: u32,
    #[prost(uint32, required, tag = 2)]
    gid: u32,
}

/// The part of its `remap_file_path_entry` that matters here.
#[derive(Message)]
struct Remap {
    #[prost(uint32, required, tag = 1)]
    file: u32,
    #[prost(int32, optional, tag = 3)]
    kind: Option<i32>,
}
