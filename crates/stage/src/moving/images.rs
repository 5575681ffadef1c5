//! The files of one run of CRIU, on a file system in memory that is mounted nowhere.
//!
//! They are the user's, since CRIU runs as the user, and on a target their names are another node's
//! word. The warden may be root, so it follows no link here and takes no name on trust.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{
    AtFlags, Dir, FileType, Gid, Mode, OFlags, SeekFrom, Uid, chownat, fchown, mknodat, openat,
    seek,
};

use crate::supervisor::plumbing::mount_detached;

const PRIVATE: Mode = Mode::RUSR.union(Mode::WUSR);

pub(crate) struct Images {
    root: OwnedFd,
    owner: (Option<Uid>, Option<Gid>),
}

impl Images {
    pub fn new(owner: (Option<Uid>, Option<Gid>), bytes_max: u64) -> io::Result<Self> {
        // A size of zero would mean no limit.
        let size = bytes_max.max(1).to_string();
        let root = mount_detached("tmpfs", &[("mode", "700"), ("size", &size)])?;
        chownat(&root, ".", owner.0, owner.1, AtFlags::empty())?;
        Ok(Self { root, owner })
    }

    /// Puts a FIFO where a dump will write the memory of its `number`th process, counting from 1, and
    /// returns its name and its reading end. Closing that once it is in use ends the dump cleanly.
    pub fn divert_pages(&self, number: usize) -> io::Result<(String, OwnedFd)> {
        let name = format!("pages-{number}.img");
        mknodat(&self.root, &name, FileType::Fifo, PRIVATE, 0)?;
        self.open(&name, OFlags::RDONLY).map(|fifo| (name, fifo))
    }

    /// What a dump has written, apart from what was diverted.
    pub fn names(&self) -> io::Result<Vec<String>> {
        let root = openat(&self.root, ".", OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty())?;
        let entries = Dir::new(root)?.collect::<Result<Vec<_>, _>>()?.into_iter();
        let files = entries.filter(|entry| entry.file_type() == FileType::RegularFile);
        let names = files.map(|entry| entry.file_name().to_string_lossy().into_owned());
        Ok(names.filter(|name| name.ends_with(".img")).collect())
    }

    /// Opens a file at its end, as `splice` refuses `O_APPEND`.
    pub fn append(&self, name: &str) -> io::Result<OwnedFd> {
        let file = self.open(name, OFlags::WRONLY | OFlags::CREATE)?;
        seek(&file, SeekFrom::End(0))?;
        Ok(file)
    }

    pub fn read(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        File::from(self.open(name, OFlags::RDONLY)?).read_to_end(&mut bytes)?;
        Ok(bytes)
    }

    pub fn open(&self, name: &str, flags: OFlags) -> io::Result<OwnedFd> {
        if name.contains('/') || name.starts_with('.') {
            return Err(io::Error::other(format!("its image has a file named {name:?}")));
        }
        let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = openat(&self.root, name, flags, PRIVATE)?;
        fchown(&file, self.owner.0, self.owner.1)?;
        Ok(file)
    }
}

impl AsFd for Images {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.root.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_images() {
        let outside = tempfile::tempdir().unwrap();
        let victim = outside.path().join("victim.img");
        let images = Images::new((None, None), 1 << 20).expect("this test needs root");
        rustix::fs::symlinkat(&victim, &images, "link.img").unwrap();
        rustix::fs::symlinkat(outside.path(), &images, "out").unwrap();
        for name in [victim.to_str().unwrap(), "link.img", "out/victim.img", ".."] {
            assert!(images.append(name).is_err() && !victim.exists(), "{name}");
        }
        images.append("core-1000.img").unwrap();
        assert_eq!(images.names().unwrap(), ["core-1000.img"]);
    }
}
