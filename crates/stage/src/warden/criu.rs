//! One run of CRIU, with its images in memory where no other user can reach them.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};

use bytes::{Buf, BufMut, Bytes};
use driftline_node::users::Warrant;
use prost::Message;
use rustix::fs::{MemfdFlags, fstatvfs, memfd_create};
use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::Pid;

use super::plumbing::mount_detached;
use crate::leash::Tree;

/// In the node's environment, the path of CRIU.
const VARIABLE: &str = "DRIFTLINE_CRIU";
const PLACES: [&str; 3] = ["/usr/local/sbin/criu", "/usr/sbin/criu", "/usr/bin/criu"];
/// A node serves nothing else while it copies an image, and must not be taken for dead.
const IMAGE_MIB_MAX: u32 = 192;
const MAGIC_BYTES: usize = 8;

/// CRIU reopens a program's files by their paths, as root, and the program's user can change where
/// a path leads. So to move a user's programs is to trust that user with root's files.
fn check_trusted(warrant: &Warrant) -> io::Result<()> {
    if warrant.is_trusted {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "CRIU would reopen its files as root, and user {} is not in the node's --trusted-users \
         (DRIFTLINE_TRUSTED_USERS)",
        warrant.owner.uid
    )))
}

pub(super) struct Criu {
    program: PathBuf,
    images: OwnedFd,
    log: File,
}

impl Criu {
    pub fn new(warrant: &Warrant) -> io::Result<Self> {
        check_trusted(warrant)?;
        let places: Vec<PathBuf> = match std::env::var_os(VARIABLE) {
            Some(path) => vec![path.into()],
            None => PLACES.map(PathBuf::from).into(),
        };
        let Some(program) = places.iter().find(|path| path.exists()).cloned() else {
            let place = places[0].display();
            return Err(io::Error::other(format!(
                "there is no CRIU at {place}; scripts/install-criu builds one"
            )));
        };
        let images =
            mount_detached("tmpfs", &[("mode", "700"), ("size", &format!("{IMAGE_MIB_MAX}m"))])?;
        Ok(Self { program, images, log: memfd_create("log", MemfdFlags::CLOEXEC)?.into() })
    }

    /// The processes are stopped, and stay so whatever happens.
    pub fn dump(&self, root: Pid, stream_names: &[String]) -> io::Result<Command> {
        let mut command = self.command("dump")?;
        command.args(["--leave-running", "--tree", &root.to_string()]);
        for name in stream_names.iter().filter(|name| name.starts_with("file")) {
            command.args(["--external", name]);
        }
        Ok(command)
    }

    /// The processes come back stopped, as they were dumped.
    pub fn restore(&self, tree: &Tree, streams: &[OwnedFd]) -> io::Result<Command> {
        for (name, bytes) in &tree.files {
            let bytes =
                if name == "files.img" { forget_positions(bytes)?.into() } else { bytes.clone() };
            fs::write(self.directory().join(name), bytes)?;
        }
        let mut command = self.command("restore")?;
        command.args(["--restore-detached", "--leave-stopped"]);
        for (stream, name) in streams.iter().zip(&tree.stream_names) {
            fcntl_setfd(stream, FdFlags::empty())?;
            command.args(["--inherit-fd", &format!("fd[{}]:{name}", stream.as_raw_fd())]);
        }
        Ok(command)
    }

    /// Fails with CRIU's own words.
    pub fn check(&self, status: ExitStatus) -> io::Result<()> {
        if status.success() {
            return Ok(());
        }
        if fstatvfs(&self.images)?.f_bfree == 0 {
            return Err(io::Error::other(format!(
                "it uses more than {IMAGE_MIB_MAX} MiB of memory"
            )));
        }
        let mut log = Vec::new();
        (&self.log).rewind()?;
        (&self.log).read_to_end(&mut log)?;
        let log = String::from_utf8_lossy(&log);
        let mut errors =
            log.lines().filter_map(|line| line.split_once("Error (")?.1.split_once("): "));
        // It says this of its own limit wherever that cannot be raised, and carries on.
        let first = errors.find(|(_, why)| !why.contains("RLIMIT_NOFILE for self"));
        let why = first.map_or_else(|| status.to_string(), |(_, why)| why.trim().to_owned());
        Err(io::Error::other(format!("CRIU failed: {why}")))
    }

    pub fn files(&self) -> io::Result<Vec<(String, Bytes)>> {
        let read = |entry: io::Result<fs::DirEntry>| {
            let entry = entry?;
            Ok((entry.file_name().to_string_lossy().into_owned(), fs::read(entry.path())?.into()))
        };
        fs::read_dir(self.directory())?.map(read).collect()
    }

    fn command(&self, action: &str) -> io::Result<Command> {
        let mut command = Command::new(&self.program);
        command.args([action, "--no-default-config", "--manage-cgroups=ignore", "--images-dir"]);
        // The default would read from every open file, a stream too.
        command.arg(self.directory()).args(["--file-validation", "filesize"]);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(self.log.try_clone()?);
        Ok(command)
    }

    fn directory(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.images.as_raw_fd()).into()
    }
}

/// All that CRIU's `file_entry` holds for a regular file.
#[derive(Message)]
struct FileEntry {
    #[prost(int32, required, tag = 1)]
    kind: i32,
    #[prost(uint32, required, tag = 2)]
    id: u32,
    #[prost(bytes = "vec", optional, tag = 3)]
    regular: Option<Vec<u8>>,
}

/// The part of its `reg_file_entry` that matters here.
#[derive(Message)]
struct RegularFile {
    #[prost(uint64, optional, tag = 3)]
    position: Option<u64>,
    #[prost(bool, optional, tag = 9)]
    external: Option<bool>,
}

/// CRIU seeks in every regular file that it restores, unless the position is all ones, and our FUSE
/// files cannot seek. The image is a series of protocol buffers, in which a later value wins.
fn forget_positions(mut image: &[u8]) -> io::Result<Vec<u8>> {
    let truncated = || io::Error::other("CRIU's image of the files is cut short");
    let mut patched = image.split_off(..MAGIC_BYTES).ok_or_else(truncated)?.to_vec();
    while let Ok(size) = image.try_get_u32_ne() {
        let mut bytes = image.split_off(..size as usize).ok_or_else(truncated)?.to_vec();
        let mut entry = FileEntry::decode(&bytes[..])?;
        if let Some(regular) = &mut entry.regular
            && RegularFile::decode(&regular[..])?.external == Some(true)
        {
            RegularFile { position: Some(u64::MAX), external: None }.encode(regular)?;
            bytes = entry.encode_to_vec();
        }
        patched.put_u32_ne(bytes.len() as u32);
        patched.extend(bytes);
    }
    Ok(patched)
}
