//! This command's own descriptors, and the streams that stand for them in its stages.
//!
//! Every stage has every pipe that the command inherited, as in a shell. Others may read those too, so
//! bytes are taken from one only when a stage asks for them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::{Arc, mpsc};
use std::{env, io, iter, thread};

use anyhow::{Context, Result};
use driftline_client::{Cause, Stream};
use driftline_core::Direction;
use driftline_stage::{Inherited, Plan};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat};
use rustix::io::{FdFlags, fcntl_getfd};

use super::jobserver::{self, Address, Jobserver};
use crate::job::{Job, Portable, stdio};
use crate::output;

#[derive(Default)]
pub struct Pipes {
    inherited: BTreeMap<i32, Pipe>,
    jobserver: Option<Arc<Jobserver>>,
    /// For the stages, if they are not this command's own.
    make_flags: Option<String>,
    /// By stage and descriptor, where to say how many bytes are wanted.
    feeders: BTreeMap<(usize, i32), mpsc::Sender<usize>>,
    /// How many of the job's tasks are copying output.
    pub tasks: usize,
}

enum Pipe {
    Input(Arc<OwnedFd>),
    Tokens(Arc<Jobserver>),
    /// Each stage gets a duplicate.
    Output(Portable),
}

impl Pipes {
    /// An input needs FUSE, so with buffered writes the stages get none, and no jobserver.
    pub fn inherit(job: &Job, is_buffered: bool) -> Result<Self> {
        let (mut pipes, mut found) = (Self::default(), inherited_pipes());
        if is_buffered {
            found.retain(|_, (_, direction)| *direction == Direction::Write);
        } else {
            pipes.find_jobserver(job, &mut found)?;
        }
        for (number, (file, direction)) in found {
            if pipes.inherited.len() == Plan::INHERITED_MAX {
                output::warning(format_args!(
                    "descriptor {number} is one pipe too many to inherit"
                ));
                break;
            }
            let pipe = match direction {
                Direction::Read => Pipe::Input(Arc::new(file)),
                Direction::Write => Pipe::Output(job.keep(pipes.outlet(job, file)?)),
            };
            pipes.inherited.insert(number, pipe);
        }
        Ok(pipes)
    }

    /// Adds the inherited pipes to the plan of this stage, and returns their streams.
    pub fn lend(&mut self, job: &Job, stage: usize, plan: &mut Plan) -> Result<Vec<Stream>> {
        if let Some(flags) = &self.make_flags {
            plan.environment.retain(|(name, _)| name != jobserver::VARIABLE);
            plan.environment.push((jobserver::VARIABLE.into(), flags.into()));
        }
        let mut streams = Vec::new();
        for (&number, pipe) in &self.inherited {
            let (stream, feeder) = match pipe {
                Pipe::Output(stream) => {
                    plan.inherited.push(Inherited { number, direction: Direction::Write });
                    streams.push(stream.duplicate()?);
                    continue;
                }
                Pipe::Input(file) => {
                    let file = file.clone();
                    on_demand(job, number, move |buffer| stdio::read(&file, buffer))?
                }
                Pipe::Tokens(jobserver) => {
                    let jobserver = jobserver.clone();
                    on_demand(job, number, move |mut buffer| {
                        io::Write::write(&mut buffer, jobserver.take()?.as_slice())
                    })?
                }
            };
            plan.inherited.push(Inherited { number, direction: Direction::Read });
            streams.push(stream);
            self.feeders.insert((stage, number), feeder);
        }
        Ok(streams)
    }

    /// The stages have all been launched, so an output ends once they have closed it.
    pub fn stop_lending(&mut self) {
        self.inherited.clear();
    }

    /// A stream of standard input, for the first stage. Nothing waits for it to end.
    pub fn stdin(&mut self, job: &Job, reads_ahead: bool) -> Result<Stream> {
        let read = |buffer: &mut [u8]| stdio::read(io::stdin(), buffer);
        if reads_ahead {
            return inlet(job, 0, read, iter::repeat(stdio::CHUNK_BYTES));
        }
        let (stream, feeder) = on_demand(job, 0, read)?;
        self.feeders.insert((0, 0), feeder);
        Ok(stream)
    }

    /// A stream to one of this command's own outputs, served by a task.
    pub fn outlet(&mut self, job: &Job, to: impl AsFd + Send + 'static) -> Result<Stream> {
        let (reader, writer) = job.pipe_from_members()?;
        job.task(|| stdio::drain(reader, to));
        self.tasks += 1;
        Ok(writer)
    }

    pub fn on_wanted(&self, stage: usize, number: i32, bytes: u32) {
        self.feeders.get(&(stage, number)).into_iter().for_each(|it| _ = it.send(bytes as usize));
    }

    fn find_jobserver(&mut self, job: &Job, found: &mut Found) -> Result<()> {
        let flags = env::var(jobserver::VARIABLE).unwrap_or_default();
        let (read, write, reader, writer) = match Address::in_flags(&flags) {
            Some(Address::Pipe { read, write }) => {
                // Make closes them for a recipe that it does not take for a part of itself.
                let has = |number, end| found.get(&number).is_some_and(|it| it.1 == end);
                if !has(read, Direction::Read) || !has(write, Direction::Write) {
                    return Ok(());
                }
                let [reader, writer] = [read, write].map(|it| found.remove(&it).expect("it has").0);
                (read, write, reader, writer)
            }
            // A path means nothing on another machine, so the stages are given a pipe's two ends.
            Some(Address::Fifo(path)) => {
                let Ok(fifo) = File::options().read(true).write(true).open(path) else {
                    return Ok(());
                };
                // Scripts take the numbers below 10 for their own.
                let mut read = 10;
                while found.range(read..=read + 1).next().is_some() {
                    read += 1;
                }
                self.make_flags = Some(jobserver::with_pipe(&flags, read, read + 1));
                (read, read + 1, fifo.try_clone()?.into(), fifo.into())
            }
            None => return Ok(()),
        };
        let jobserver = self.jobserver.insert(Arc::new(Jobserver::new(reader, writer))).clone();
        let (returned, stream) = job.pipe_from_members()?;
        self.inherited.insert(read, Pipe::Tokens(jobserver.clone()));
        self.inherited.insert(write, Pipe::Output(job.keep(stream)));
        // Whatever does not come back this way is settled in the end.
        thread::spawn(move || {
            loop {
                match returned.receive(stdio::CHUNK_BYTES) {
                    Ok(Some(it)) => it.data.iter().for_each(|&it| _ = jobserver.give_back(it)),
                    Err(error) if error.cause() == Cause::WriterLost => {}
                    Ok(None) | Err(_) => break,
                }
            }
        });
        Ok(())
    }
}

impl Drop for Pipes {
    fn drop(&mut self) {
        let settled = self.jobserver.iter().try_for_each(|it| it.settle());
        settled.context("cannot give make's tokens back").unwrap_or_else(|it| output::error(&it));
    }
}

/// Whether standard output and error are one file, in which their order shows.
pub fn outputs_are_one() -> bool {
    let identity = |file: BorrowedFd| fstat(file).ok().map(|it| (it.st_dev, it.st_ino));
    identity(io::stdout().as_fd()).is_some_and(|it| Some(it) == identity(io::stderr().as_fd()))
}

fn on_demand(
    job: &Job,
    number: i32,
    read: impl FnMut(&mut [u8]) -> io::Result<usize> + Send + 'static,
) -> Result<(Stream, mpsc::Sender<usize>)> {
    let (feeder, sizes) = mpsc::channel();
    Ok((inlet(job, number, read, sizes.into_iter())?, feeder))
}

fn inlet(
    job: &Job,
    number: i32,
    read: impl FnMut(&mut [u8]) -> io::Result<usize> + Send + 'static,
    sizes: impl Iterator<Item = usize> + Send + 'static,
) -> Result<Stream> {
    let (reader, writer) = job.pipe_to_member()?;
    let name = if number == 0 { "stdin".into() } else { format!("descriptor {number}") };
    thread::spawn(move || {
        let fed = stdio::feed(read, sizes, writer);
        fed.map_err(|error| output::note(format_args!("driftline: {name}: {error}")))
    });
    Ok(reader)
}

type Found = BTreeMap<i32, (OwnedFd, Direction)>;

/// The ends of pipes beyond the standard three that this command was started with.
fn inherited_pipes() -> Found {
    let entries = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let numbers = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    let inspect = |number: i32| {
        // SAFETY: it is only looked at. One that another thread has closed since fails these checks.
        let file = unsafe { BorrowedFd::borrow_raw(number) };
        let is_inherited = number > 2 && !fcntl_getfd(file).ok()?.contains(FdFlags::CLOEXEC);
        let is_pipe = FileType::from_raw_mode(fstat(file).ok()?.st_mode) == FileType::Fifo;
        let direction = match fcntl_getfl(file).ok()? & OFlags::ACCMODE {
            _ if !is_inherited || !is_pipe => return None,
            OFlags::RDONLY => Direction::Read,
            OFlags::WRONLY => Direction::Write,
            _ => return None,
        };
        // SAFETY: all that this process opens is closed on exec, so nothing else owns this one.
        Some((number, (unsafe { OwnedFd::from_raw_fd(number) }, direction)))
    };
    numbers.filter_map(inspect).collect()
}
