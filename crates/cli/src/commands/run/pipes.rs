//! This command's own descriptors, and the streams that stand for them in its stages.
//!
//! Every stage has every pipe that the command inherited, as in a shell. Others may read those too, so
//! bytes are taken from one only when a stage asks for them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::IsTerminal;
use std::os::fd::{AsFd, BorrowedFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::{env, io, thread};

use anyhow::{Context, Result};
use driftline_client::{Cause, Stream};
use driftline_core::Direction;
use driftline_stage::copying::{Fate, Label, OutputCall};
use driftline_stage::{Exit, Inherited, NamedJobserver, Order, Plan, RingUse, Want};
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, tell};
use rustix::io::{FdFlags, fcntl_getfd};
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};

use super::demand::{Demand, Source};
use super::jobserver::{self, Address, Jobserver};
use super::stdin_file::LentFile;
use crate::crew::{Crew, Outlet, stdio};
use crate::{output, stderr};

#[derive(Default)]
pub struct Pipes {
    inherited: BTreeMap<i32, Pipe>,
    jobserver: Option<Arc<Jobserver>>,
    named_jobserver: Option<NamedJobserver>,
    pub stdin_file: Option<LentFile>,
    /// By stage and descriptor, where to say what is wanted.
    feeders: BTreeMap<(usize, i32), Demand>,
    /// By the same, how many bytes have been taken.
    taken: BTreeMap<(usize, i32), Arc<AtomicU64>>,
    /// How many of the crew's tasks are copying output.
    pub tasks: usize,
    /// They begin with `stop_lending`. A task that waits for its node reads every answer, and would have to wake
    /// this thread for each of the calls that launch the stages.
    unbegun: Vec<Box<dyn FnOnce() -> Result<()> + Send>>,
    /// For each task, the stages' descriptors that lead to it.
    outlets: Vec<(Vec<i32>, Arc<Copied>)>,
    /// The same with the file of each, until `take_ended_outputs` has it.
    outputs: Vec<(Vec<i32>, Arc<Outlet>, Arc<Copied>)>,
    /// See `close`.
    closed: Vec<i32>,
    /// Standard input is read for as long as this is open.
    reading_stdin: Option<io::PipeWriter>,
    has_read_ahead: bool,
}

/// How many bytes a task has copied. It is the most that there is once the task has ended.
#[derive(Default)]
struct Copied {
    bytes: Mutex<u64>,
    has_grown: Condvar,
    has_begun: AtomicBool,
    has_lost_writer: AtomicBool,
}

impl Copied {
    fn add(&self, more: u64) {
        let mut bytes = self.bytes.lock().unwrap_or_else(PoisonError::into_inner);
        *bytes = bytes.saturating_add(more);
        self.has_grown.notify_all();
    }

    fn wait_for(&self, wanted: u64) {
        let bytes = self.bytes.lock().unwrap_or_else(PoisonError::into_inner);
        drop(self.has_grown.wait_while(bytes, |bytes| *bytes < wanted));
    }

    fn is_all(&self) -> bool {
        *self.bytes.lock().unwrap_or_else(PoisonError::into_inner) == u64::MAX
    }
}

enum Pipe {
    Input(Source),
    /// Each stage gets a duplicate.
    Output(Stream),
}

impl Pipes {
    /// An input needs FUSE, so with buffered writes the stages get none, and no jobserver.
    pub fn inherit(crew: &Crew, is_buffered: bool) -> Result<Self> {
        let (mut pipes, mut found) = (Self::default(), inherited_pipes());
        if is_buffered {
            found.retain(|_, (_, direction)| *direction == Direction::Write);
        } else {
            pipes.find_jobserver(crew, &mut found)?;
        }
        for (number, (file, direction)) in found {
            if pipes.inherited.len() == Plan::INHERITED_MAX {
                output::warning(format_args!(
                    "descriptor {number} is one pipe too many to inherit"
                ));
                break;
            }
            let pipe = match direction {
                Direction::Read => Pipe::Input(Source::File(file.into())),
                Direction::Write => Pipe::Output(pipes.outlet(crew, &[number], file)?),
            };
            pipes.inherited.insert(number, pipe);
        }
        Ok(pipes)
    }

    /// Adds the inherited pipes to the plan of this stage, and returns their streams.
    pub fn lend(&mut self, crew: &Crew, stage: usize, plan: &mut Plan) -> Result<Vec<Stream>> {
        plan.jobserver.clone_from(&self.named_jobserver);
        let mut streams = Vec::new();
        for (&number, pipe) in &self.inherited {
            let (stream, feeder) = match pipe {
                Pipe::Output(stream) => {
                    plan.inherited.push(Inherited { number, direction: Direction::Write });
                    streams.push(stream.duplicate()?);
                    continue;
                }
                Pipe::Input(source) => on_demand(crew, number, source.clone())?,
            };
            plan.inherited.push(Inherited { number, direction: Direction::Read });
            streams.push(stream);
            self.taken.insert((stage, number), feeder.taken());
            self.feeders.insert((stage, number), feeder);
        }
        Ok(streams)
    }

    /// The stages have all been launched, so an output ends once they have closed it.
    pub fn stop_lending(&mut self, crew: &Crew) {
        self.unbegun.drain(..).for_each(|task| crew.task(task));
        self.inherited.clear();
    }

    /// A stream of standard input, for the first stage. Nothing waits for it to end.
    pub fn stdin(&mut self, crew: &Crew, reads_ahead: bool) -> Result<Stream> {
        let file = io::stdin().as_fd().try_clone_to_owned()?;
        if reads_ahead {
            let (stop, reading) = io::pipe()?;
            (self.reading_stdin, self.has_read_ahead) = (Some(reading), true);
            return inlet(crew, 0, move |buffer| {
                stdio::read_until(&file, &stop, buffer).map(|count| (count > 0).then_some(count))
            });
        }
        let (stream, feeder) = on_demand(crew, 0, Source::File(file.into()))?;
        self.taken.insert((0, 0), feeder.taken());
        self.feeders.insert((0, 0), feeder);
        Ok(stream)
    }

    /// A stream to one of this command's own outputs, served by a task. The stages have it as `numbers`.
    pub fn outlet(&mut self, crew: &Crew, numbers: &[i32], to: OwnedFd) -> Result<Stream> {
        let ((reader, writer), copied) = (crew.pipe_from_members()?, Arc::<Copied>::default());
        self.outlets.push((numbers.to_vec(), copied.clone()));
        let outlet =
            Arc::new(Outlet::new(to, crew.fate_announcer(), crew.common_fate_announcer(numbers))?);
        self.outputs.push((numbers.to_vec(), outlet.clone(), copied.clone()));
        let has_labels = !crew.options.buffered_writes;
        self.unbegun.push(Box::new(move || {
            let on_copied = |bytes| {
                copied.has_begun.store(true, Ordering::SeqCst);
                copied.add(bytes as u64);
            };
            let on_loss = || copied.has_lost_writer.store(true, Ordering::SeqCst);
            let drained = outlet.drain(reader, has_labels, on_copied, on_loss);
            copied.add(u64::MAX);
            if has_labels && !matches!(drained, Ok(true)) {
                (outlet.announce_to_all)(Fate::Closed);
            }
            drained.map(drop)
        }));
        self.tasks += 1;
        Ok(writer)
    }

    /// The outputs that the stages have closed. Their readers see the end only once these are dropped.
    pub fn take_ended_outputs(&mut self) -> Vec<Arc<Outlet>> {
        self.outputs.extract_if(.., |it| it.2.is_all()).map(|it| it.1).collect()
    }

    /// The descriptors that lead to an outlet, of the last stage or of any other.
    pub fn copied_numbers(&self, is_last: bool) -> Vec<i32> {
        let numbers = self.outlets.iter().flat_map(|(numbers, _)| numbers).copied();
        numbers.filter(|&number| number != 1 || is_last).collect()
    }

    /// If its outlet has ended, the stage hears of that.
    pub fn on_recall(&self, label: Label, wants_room: bool) {
        let outlet = self.outputs.iter().find(|it| it.0.contains(&label.number));
        outlet.into_iter().for_each(|it| it.1.recall(label, wants_room));
    }

    /// An outlet that has ended has nothing left to guard.
    pub fn on_call(&self, crew: &Crew, stage: usize, number: i32, call: OutputCall) {
        let outlet = self.outputs.iter().find(|it| it.0.contains(&number)).map(|it| it.1.clone());
        crew.order_after(stage, move || {
            let error = outlet.and_then(|it| it.openings.call(stage, call).err());
            Order::Returned { number, error: error.map_or(0, |it| it.raw_os_error() as u8) }
        });
    }

    pub fn on_stage_ended(&self, stage: usize) {
        self.outputs.iter().for_each(|it| it.1.openings.on_ended(stage));
    }

    /// Not for buffered writes, which may have returned and yet be to come.
    pub fn on_writers_ended(&self) {
        self.outputs.iter().for_each(|it| it.1.on_writers_ended());
    }

    /// Whether any byte has come from this descriptor of the stages'.
    pub fn has_copied(&self, number: i32) -> bool {
        let mut outlets = self.outlets.iter();
        outlets.any(|(numbers, copied)| {
            numbers.contains(&number) && copied.has_begun.load(Ordering::SeqCst)
        })
    }

    /// For when the stages are lost. They may have been waiting for input.
    pub fn stop_feeding(&mut self) {
        self.feeders.clear();
    }

    /// Besides make's tokens, which go back.
    pub fn has_taken_input(&self) -> bool {
        self.has_read_ahead || self.taken.values().any(|it| it.load(Ordering::SeqCst) > 0)
    }

    /// Besides what has gone to the same place as this command's own complaints, which is a log.
    pub fn has_given_output(&self) -> bool {
        self.outlets.iter().any(|it| !it.0.contains(&2) && it.1.has_begun.load(Ordering::SeqCst))
    }

    /// Returns what waits until the caller has all that was saved by these exits.
    pub fn until_copied(&self, exits: &[&Exit]) -> impl FnOnce() + use<> {
        let saved =
            |number: &i32| exits.iter().filter_map(|it| it.saved_bytes.get(number)).sum::<u64>();
        let due = |(numbers, copied): &(Vec<_>, Arc<Copied>)| {
            (copied.clone(), numbers.iter().map(saved).sum())
        };
        let all_due: Vec<_> = self.outlets.iter().map(due).collect();
        || all_due.into_iter().for_each(|(copied, bytes)| copied.wait_for(bytes))
    }

    /// The caller is about to go on, while something that a stage has left running holds some streams.
    /// Only the copying of those may keep the caller's files open. `first` is how the first stage exited.
    pub fn give_back(&mut self, first: Option<&Exit>) -> Result<()> {
        // A terminal belongs to the caller's next command.
        if !first.is_some_and(|it| it.is_stdin_held) || io::stdin().is_terminal() {
            self.end_input(0);
        }
        let_go_of_stdin_and_stdout()?;
        self.settle_tokens();
        Ok(())
    }

    /// After that, this command's own complaints are heard only while a stage holds standard error.
    pub fn let_go_of_stderr(&self) -> Result<()> {
        // A stream can show a stage's loss before its socket does, and that loss has yet to be told.
        let has_ended = |it: &Copied| it.is_all() && !it.has_lost_writer.load(Ordering::SeqCst);
        if self.outlets.iter().any(|(numbers, copied)| numbers.contains(&2) && has_ended(copied)) {
            output::await_notes(|| false);
            dup2_stderr(open_nothing()?)?;
        }
        Ok(())
    }

    pub fn on_wanted(&self, stage: usize, number: i32, answers: u64, want: Want) {
        self.feeders.get(&(stage, number)).inspect(|it| it.set(answers, want));
    }

    /// A read that a move has cut off is made again, unless its process is killed first.
    pub fn check_all_read(&self, stage: usize, exit: &Exit) -> Result<()> {
        for (&number, &read) in &exit.read_bytes {
            let taken = self.taken.get(&(stage, number)).map_or(0, |it| it.load(Ordering::SeqCst));
            let unread = taken.saturating_sub(read);
            anyhow::ensure!(
                unread == 0,
                "{unread} bytes were taken from descriptor {number} for a stage that never read them"
            );
        }
        Ok(())
    }

    /// The only stage has closed this descriptor.
    pub fn close(&mut self, number: i32) -> Result<()> {
        self.end_input(number);
        self.closed.push(number);
        self.outputs.retain(|it| !it.0.iter().all(|it| self.closed.contains(it)));
        if !self.outputs.iter().any(|it| it.0.contains(&2)) {
            stderr::release()?;
        }
        match number {
            0 => Ok(dup2_stdin(open_nothing()?)?),
            1 => Ok(dup2_stdout(open_nothing()?)?),
            _ => Ok(()),
        }
    }

    /// One of the first stage.
    fn end_input(&mut self, number: i32) {
        self.feeders.remove(&(0, number));
        self.reading_stdin.take_if(|_| number == 0);
    }

    /// Once standard output has ended, whether that has lost a writer.
    pub fn is_stdout_cut_short(&self) -> Option<bool> {
        let (_, copied) = self.outlets.iter().find(|it| it.0.contains(&1) && it.1.is_all())?;
        Some(copied.has_lost_writer.load(Ordering::SeqCst))
    }

    /// Whatever does not come back this way is settled in the end.
    pub fn on_tokens(&self, tokens: &[u8]) {
        if let Some(jobserver) = &self.jobserver {
            tokens.iter().for_each(|&token| _ = jobserver.give_back(token));
        }
    }

    fn settle_tokens(&self) {
        let settled = self.jobserver.iter().try_for_each(|it| it.settle());
        settled.context("cannot give make's tokens back").unwrap_or_else(|it| output::error(&it));
    }

    fn find_jobserver(&mut self, crew: &Crew, found: &mut Found) -> Result<()> {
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
            // A path means nothing on another machine, so each stage serves one of its own.
            Some(Address::Fifo(path)) => {
                let Ok(fifo) = File::options().read(true).write(true).open(path) else {
                    return Ok(());
                };
                let number = (3..).find(|it| !found.contains_key(it)).expect("some number is free");
                self.named_jobserver =
                    Some(NamedJobserver { number, flags: jobserver::around(&flags, path) });
                let jobserver = Arc::new(Jobserver::new(fifo.try_clone()?.into(), fifo.into()));
                self.inherited.insert(
                    number,
                    Pipe::Input(Source::Tokens(self.jobserver.insert(jobserver).clone())),
                );
                return Ok(());
            }
            None => return Ok(()),
        };
        let jobserver = self.jobserver.insert(Arc::new(Jobserver::new(reader, writer))).clone();
        let (returned, stream) = crew.pipe_from_members()?;
        self.inherited.insert(read, Pipe::Input(Source::Tokens(jobserver.clone())));
        self.inherited.insert(write, Pipe::Output(stream));
        // Whatever does not come back this way is settled in the end.
        thread::spawn(move || {
            loop {
                match returned.receive(stdio::CHUNK_BYTES) {
                    Ok(Some(it)) => it.data.iter().for_each(|&it| _ = jobserver.give_back(it)),
                    Err(error) if matches!(error.cause(), Cause::WriterLost | Cause::Skipped) => {}
                    Ok(None) | Err(_) => break,
                }
            }
        });
        Ok(())
    }
}

impl Drop for Pipes {
    fn drop(&mut self) {
        self.settle_tokens();
    }
}

/// For a process of this command that copies nothing, and so must keep no pipe of the caller's from ending.
pub fn let_go() -> io::Result<()> {
    drop(inherited_pipes());
    stderr::release()?;
    let_go_of_stdin_and_stdout()
}

fn let_go_of_stdin_and_stdout() -> io::Result<()> {
    let nothing = open_nothing()?;
    Ok(dup2_stdin(&nothing).and_then(|()| dup2_stdout(&nothing))?)
}

fn open_nothing() -> io::Result<File> {
    File::options().read(true).write(true).open("/dev/null")
}

/// Whether a write to standard output does just what one to standard error would, so that one can carry both.
pub fn outputs_are_one() -> bool {
    const KCMP_FILE: i32 = 0;
    let describe = |file: BorrowedFd| {
        let (found, flags) = (fstat(file).ok()?, fcntl_getfl(file).ok()?);
        let has_offset = !flags.contains(OFlags::APPEND) && tell(file).is_ok();
        (flags & OFlags::ACCMODE != OFlags::RDONLY && !has_offset)
            .then_some((found.st_dev, found.st_ino))
    };
    let pid = std::process::id();
    // SAFETY: the call takes only numbers.
    let is_one_opening =
        unsafe { libc::syscall(libc::SYS_kcmp, pid, pid, KCMP_FILE, 1_usize, 2_usize) } == 0;
    is_one_opening
        || describe(io::stdout().as_fd())
            .is_some_and(|it| Some(it) == describe(io::stderr().as_fd()))
}

/// For the last stage. A write to a file waits for no reader, and a stage keeps the order of its own outputs. But
/// another stage's standard error could overtake its blocks.
pub fn ring_use_of_stdout(has_other_stages: bool) -> RingUse {
    let (Ok(output), errors) = (fstat(io::stdout()), fstat(io::stderr())) else {
        return RingUse::Never;
    };
    let is_shared = errors.is_ok_and(|it| (it.st_dev, it.st_ino) == (output.st_dev, output.st_ino));
    let null = rustix::fs::makedev(1, 3);
    match FileType::from_raw_mode(output.st_mode) {
        FileType::CharacterDevice if output.st_rdev == null => RingUse::Always,
        FileType::RegularFile if !(is_shared && has_other_stages) => RingUse::IfClosesWait,
        _ => RingUse::Never,
    }
}

fn on_demand(crew: &Crew, number: i32, source: Source) -> Result<(Stream, Demand)> {
    let (demand, mut supply) = source.open()?;
    Ok((inlet(crew, number, move |buffer| supply.answer(buffer))?, demand))
}

fn inlet(
    crew: &Crew,
    number: i32,
    mut read: impl FnMut(&mut [u8]) -> io::Result<Option<usize>> + Send + 'static,
) -> Result<Stream> {
    // Its writer may have died of the same Ctrl-C that the stages have yet to get.
    let await_signals = crew.signal_awaiter();
    let read =
        move |buffer: &mut [u8]| read(buffer).inspect(|it| _ = it.is_none().then(&await_signals));
    let (reader, writer) = crew.pipe_to_member()?;
    let name = if number == 0 { "stdin".into() } else { format!("descriptor {number}") };
    thread::spawn(move || {
        let fed = stdio::feed(read, writer);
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
