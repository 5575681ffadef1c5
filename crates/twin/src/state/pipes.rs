//! The pipes that have all their ends in the stage.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::event::PollFlags;
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fcntl_setfl, open, statx};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use serde::{Deserialize, Serialize};

use super::{readiness, require};
use crate::Site;
use crate::args;
use crate::procfs::duplicate;
use crate::puppets::Puppets;
use crate::script::{Outcome, Script};
use crate::trace::Thread;

#[derive(Serialize, Deserialize)]
pub(super) struct Pipe {
    size: usize,
    contents: Vec<u8>,
}

/// A descriptor of a pipe.
pub(super) struct End {
    pub holder: (Thread, i32),
    /// Such as `O_RDONLY`.
    pub access: i32,
}

impl Pipe {
    /// `ends` are all of its openings in the stage. What is in it stays there.
    pub fn read(ends: &[End]) -> io::Result<Self> {
        let reader = ends.iter().find(|it| it.access != libc::O_WRONLY);
        let has_writer = ends.iter().any(|it| it.access != libc::O_RDONLY);
        let (process, number) = reader.unwrap_or(&ends[0]).holder;
        let mut pipe = duplicate(process.0, number)?;
        if reader.is_none() || !has_writer {
            let is_widowed = readiness(&pipe)?.intersects(PollFlags::HUP | PollFlags::ERR);
            require(is_widowed, process, "has a pipe whose other end is outside the stage")?;
        }
        let size = fcntl_getpipe_size(&pipe)?;
        let mut contents = vec![0; rustix::io::ioctl_fionread(&pipe)? as usize];
        if !contents.is_empty() {
            if reader.is_none() {
                let path = format!("/proc/self/fd/{}", pipe.as_raw_fd());
                pipe = open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
            }
            let (mut copy, mut writer) = io::pipe()?;
            fcntl_setpipe_size(&writer, 2 * size).or_else(|_| fcntl_setpipe_size(&writer, size))?;
            fcntl_setfl(&writer, OFlags::NONBLOCK)?;
            let count = contents.len();
            tee(&pipe, &writer, count, SpliceFlags::NONBLOCK)?;
            // Only a read shows where a packet ends, by stopping there. This byte shows it of the last one too.
            contents.resize(count + writer.write(&[0]).unwrap_or(0), 0);
            let otherwise = "has packets waiting in a pipe; it can move once it has read them";
            require(copy.read(&mut contents)? == contents.len(), process, otherwise)?;
            contents.truncate(count);
        }
        Ok(Self { size, contents })
    }
}

/// The pipes without a reader, whose sizes and bytes CRIU drops. A writer can still ask for both, or open another reader.
#[derive(Default, Serialize, Deserialize)]
pub struct ReaderlessPipes(Vec<((Thread, i32), Pipe)>);

impl ReaderlessPipes {
    /// The processes must be held. The target has other files for the `external` names.
    pub fn of(processes: impl Iterator<Item = i32>, external: &[String]) -> io::Result<Self> {
        let (mut pipes, mut seen) = (Vec::new(), BTreeSet::new());
        for pid in processes {
            for entry in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
                let Ok(number) = entry.file_name().to_string_lossy().parse() else { continue };
                let name = entry.path().read_link()?.display().to_string();
                if !external.contains(&name)
                    && identity_of_pipe(&entry.path()).is_some_and(|it| seen.insert(it))
                    && readiness(&duplicate(pid, number)?)?.contains(PollFlags::ERR)
                {
                    let holder = (Thread(pid), number);
                    pipes.push((holder, Pipe::read(&[End { holder, access: libc::O_WRONLY }])?));
                }
            }
        }
        Ok(Self(pipes))
    }

    /// Each process sets the size itself, which so is bounded as its user's are.
    pub fn restore(
        &self,
        ask: &mut dyn FnMut(Thread, &Script) -> io::Result<Outcome>,
    ) -> io::Result<()> {
        for &((process, number), Pipe { size, ref contents }) in &self.0 {
            let mut script = Script::default();
            script.call(libc::SYS_fcntl, args![number, libc::F_SETPIPE_SZ, size]);
            ask(process, &script)?;
            let link = format!("/proc/{}/fd/{number}", process.0);
            require(identity_of_pipe(link.as_ref()).is_some(), process, "has lost a pipe")?;
            let both =
                open(link, OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
            require(
                rustix::io::ioctl_fionread(&both)? == 0,
                process,
                "has a FIFO that others use",
            )?;
            File::from(both).write_all(contents)?;
        }
        Ok(())
    }
}

/// With or without a name. From the cache, since asking a FUSE file would wait for its server.
fn identity_of_pipe(link: &Path) -> Option<(u32, u32, u64)> {
    let it = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).ok()?;
    let is_pipe = FileType::from_raw_mode(it.stx_mode.into()) == FileType::Fifo;
    is_pipe.then_some((it.stx_dev_major, it.stx_dev_minor, it.stx_ino))
}

/// The twin makes them, so that they count against its user. Returns the numbers of its ends of each.
pub(super) fn make(
    pipes: &[Pipe],
    maker: Thread,
    twin: &mut Puppets,
    site: &mut dyn Site,
) -> io::Result<Vec<[i32; 2]>> {
    if pipes.is_empty() {
        return Ok(Vec::new());
    }
    let mut script = Script::default();
    let ask = |pipe: &Pipe| {
        let ends = script.room(8);
        script.call(libc::SYS_pipe2, args![ends, 0]);
        // The kernel ignores the upper half of a descriptor, which is the other end.
        script.call(libc::SYS_fcntl, args![ends.load(), libc::F_SETPIPE_SZ, pipe.size]);
        ends
    };
    let asked: Vec<_> = pipes.iter().map(ask).collect();
    let done = twin.run(maker, &script, site)?;
    let fill = |(pipe, ends): (&Pipe, _)| {
        let [both] = done.words(ends);
        let ends = [both as i32, (both >> 32) as i32];
        if !pipe.contents.is_empty() {
            let writer = duplicate(maker.0, ends[1])?;
            fcntl_setfl(&writer, OFlags::NONBLOCK)?;
            File::from(writer).write_all(&pipe.contents)?;
        }
        Ok(ends)
    };
    pipes.iter().zip(asked).map(fill).collect()
}
