//! A standard input that is a file. The first stage can seek in it, and the caller's offset follows the stage's.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, ensure};
use driftline_client::Stream;
use driftline_stage::numbered::Message;
use driftline_stage::{FileRange, FileState, Plan, StdinFile};
use rustix::fs::{OFlags, fcntl_getfl};
use tempfile::NamedTempFile;

use crate::crew::Crew;
use crate::output;

pub struct LentFile {
    file: Arc<File>,
    described: StdinFile,
    /// Where to say which ranges the stage wants, if its node cannot open the file.
    server: Option<mpsc::Sender<(u64, u32)>>,
    /// What a stage without FUSE opens, if the file has no name.
    copy: Option<NamedTempFile>,
}

impl LentFile {
    /// None if standard input is anything else, and so is to be a stream.
    pub fn find() -> Option<Self> {
        let mut file = File::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
        let (found, path) = (file.metadata().ok()?, fs::read_link("/proc/self/fd/0").ok()?);
        // The kernel's own files have no true size, and may change between two reads.
        let is_kernels = ["/proc", "/sys"].iter().any(|top| path.starts_with(top));
        let is_file = (found.is_file() && !is_kernels) || path == Path::new(StdinFile::NOTHING);
        if !is_file || fcntl_getfl(&file).ok()? & OFlags::ACCMODE == OFlags::WRONLY {
            return None;
        }
        let (offset, state) = (file.stream_position().ok()?, FileState::from(&found));
        let described = StdinFile { path: path.into(), inode: found.ino(), offset, state };
        Some(Self { file: file.into(), described, server: None, copy: None })
    }

    /// Adds it to the plan of the first stage, and returns that stage's input.
    pub fn lend(&mut self, crew: &Crew, plan: &mut Plan) -> Result<Stream> {
        if plan.buffered && self.described.path != StdinFile::NOTHING {
            self.give_it_a_name().context("cannot copy stdin, which has no name, to $TMPDIR")?;
            plan.callers_files.push(self.described.path.clone());
        }
        plan.stdin_file = Some(self.described.clone());
        let ((reader, writer), (server, ranges)) = (crew.pipe_to_member()?, mpsc::channel());
        let file = self.file.clone();
        self.server = Some(server);
        thread::spawn(move || {
            for (offset, bytes) in ranges {
                match read_range(&file, offset, bytes) {
                    Ok(range) if writer.send(Message::Data(&range)).is_ok() => {}
                    Ok(_) => return,
                    Err(error) => {
                        output::note(format_args!("driftline: stdin: {error}"));
                        return drop(writer.send(Message::CutShort));
                    }
                }
            }
        });
        Ok(reader)
    }

    /// Adds it to the plan of a stage that must open it by its name, since nobody will serve it.
    pub fn hand_over(self, plan: &mut Plan) -> Result<()> {
        let StdinFile { path, inode, .. } = &self.described;
        ensure!(
            fs::metadata(path).is_ok_and(|found| found.ino() == *inode),
            "a job cannot have a file without a name on stdin; give it another, or `</dev/null`"
        );
        plan.callers_files.extend(Some(path.clone()).filter(|it| it != StdinFile::NOTHING));
        plan.stdin_file = Some(self.described);
        Ok(())
    }

    pub fn on_wanted(&self, offset: u64, bytes: u32) {
        self.server.iter().for_each(|server| _ = server.send((offset, bytes)));
    }

    /// Moves the caller's offset as the stage has moved its own. Fails if another process has moved it too.
    pub fn follow(&mut self, offset: u64) -> Result<()> {
        let step = offset.wrapping_sub(std::mem::replace(&mut self.described.offset, offset));
        // One call both moves and tests it, so of two commands that do this at once, one finds out.
        ensure!(
            step == 0
                || (&*self.file)
                    .seek(SeekFrom::Current(step.cast_signed()))
                    .is_ok_and(|it| it == offset),
            "another process has read {} on stdin while the stage did, so both have got the same \
             bytes; to share an input, make it a pipe, as with `cat FILE |`",
            self.described.path.display()
        );
        Ok(())
    }

    /// The caller is about to go on, while something that the stage has left running holds the file.
    pub fn refuse_to_share(&self) -> Result<()> {
        ensure!(
            self.described.path == StdinFile::NOTHING,
            "what the stage has left running holds {} on stdin, and could get the same bytes as the \
             caller's next command; give it `</dev/null`, or put the redirection inside the line",
            self.described.path.display()
        );
        Ok(())
    }

    fn give_it_a_name(&mut self) -> io::Result<()> {
        let StdinFile { path, inode, .. } = &mut self.described;
        if !fs::metadata(&path).is_ok_and(|found| found.ino() == *inode) {
            let copy = self.copy.insert(NamedTempFile::new()?);
            io::copy(&mut File::open("/proc/self/fd/0")?, copy)?;
            (*path, *inode) = (copy.path().into(), copy.as_file().metadata()?.ino());
        }
        Ok(())
    }
}

fn read_range(file: &File, offset: u64, wanted: u32) -> Result<Vec<u8>> {
    let (mut bytes, state) = (vec![0; wanted as usize], FileState::from(&file.metadata()?));
    let mut count = 0;
    while let more @ 1.. = file.read_at(&mut bytes[count..], offset + count as u64)? {
        count += more;
    }
    bytes.truncate(count);
    Ok(driftline_codec::encode(&FileRange { state, bytes: bytes.into() })?)
}
