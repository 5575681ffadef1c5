//! Seeing the stages of a pipeline to their end.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::os::unix::process::parent_id;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Error, Result};
use driftline_stage::{Activity, Denials, Exit, OutputFile, remote_caches};
use signal_hook::consts::{SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTSTP};

use super::foreground::{Foreground, OUR_FAILURE, Status, die_of};
use super::fragments::{Fragments, Invalidated};
use super::pipes::Pipes;
use super::stdin_file::LentFile;
use super::{calling_shell, named_files, output_files};
use crate::crew::{Crew, ENDING, News, Outlet};
use crate::output;

/// The status of a line or a job one of whose stages has had a drain's warning.
pub const EVICTED: u8 = 122;
/// A shell may stop reading a pipe before its end.
const ASK_CALLER_EVERY: Duration = Duration::from_millis(500);

pub struct Supervision<'a> {
    pub crew: &'a mut Crew,
    pub pipes: &'a mut Pipes,
    pub foreground: &'a Foreground,
    pub stages: usize,
    pub feeds_a_fifo: bool,
    pub is_recipe: bool,
    /// For a recipe, until it has exited or been stopped for an interrupt. Those of a lost one are left.
    pub fragments: &'a mut Option<Fragments>,
    pub output_files: Vec<OutputFile>,
}

#[derive(Default)]
struct Progress {
    /// How each stage's first process has ended, once it has. None if it was lost.
    exits: BTreeMap<usize, Option<Exit>>,
    /// How many stages have let go of their streams too.
    ended: usize,
    /// See [`News::CaughtUp`].
    is_caught_up: bool,
    /// See [`News::Impatient`].
    is_impatient: bool,
    has_loss: bool,
    /// A signal that came when only the output was left, which nobody may be taking.
    ending: Option<Status>,
    is_interrupted: bool,
    /// The signals that a recipe is yet to get, while it is stopped.
    held_signals: Vec<i32>,
    invalidated: Invalidated,
    used_outputs: BTreeSet<i32>,
    denials: BTreeMap<usize, Denials>,
    /// The user has been told that the result is not a shell's.
    has_diverged: bool,
    /// For each inspection that is yet to be answered, the outputs that end then.
    ending_outputs: VecDeque<Vec<Arc<Outlet>>>,
}

impl Progress {
    fn diverge(&mut self, how: &Error) {
        if !std::mem::replace(&mut self.has_diverged, true) {
            output::error(how);
        }
    }
}

impl Supervision<'_> {
    /// Waits for every stage and task, and returns the exit status. The caller may have had that sooner.
    pub fn run(mut self) -> Result<Option<Status>> {
        let (mut progress, mut have_exited) = (Progress::default(), false);
        while (progress.ended < self.stages || self.pipes.tasks > 0) && progress.ending.is_none() {
            let news = self.crew.next_through_drains()?;
            self.on_news(news, &mut progress)?;
            self.check_output_files(&mut progress);
            if progress.exits.len() == self.stages && !std::mem::replace(&mut have_exited, true) {
                self.on_all_exited(&mut progress);
            }
            if self.is_status_due(&progress) {
                self.foreground.release(self.status(&progress));
                self.end_outputs(&mut progress)?;
            }
        }
        Ok(self.status(&progress))
    }

    /// For when a stage has left something running.
    fn is_status_due(&self, progress: &Progress) -> bool {
        // What is left of an evicted recipe may yet write its target, and the drain is about to end it.
        if self.is_recipe && self.crew.has_evicted_member {
            return false;
        }
        // The output can tell of a loss before the stage's socket does.
        let is_judged = |is_cut_short: bool| !is_cut_short || self.status(progress).is_none();
        progress.is_impatient
            || progress.is_caught_up && self.pipes.is_stdout_cut_short().is_some_and(is_judged)
    }

    fn on_news(&mut self, news: News, progress: &mut Progress) -> Result<()> {
        match news {
            News::Started => {}
            News::InputEnded(fence) => {
                self.foreground.flush_signals();
                self.crew.drop_after_signals(fence);
            }
            News::Wants { member, number, answers, want } => {
                self.pipes.on_wanted(member, number, answers, want)
            }
            // The shell of a longer pipeline would keep its own copy.
            News::Closed(_) if self.stages > 1 => {}
            News::Closed(number) => {
                self.drop_remote_caches().ok();
                self.pipes.close(number)?;
            }
            News::Impatient => progress.is_impatient = true,
            News::WantsRange { offset, bytes } => {
                self.pipes.stdin_file.iter().for_each(|file| file.on_wanted(offset, bytes))
            }
            News::Recall { label, wants_room } => self.pipes.on_recall(label, wants_room),
            News::OutputCall { member, number, call } => {
                self.pipes.on_call(self.crew, member, number, call)
            }
            News::Tokens(tokens) => self.pipes.on_tokens(&tokens),
            News::Outlived(index, exit) => {
                self.check_denials(index, Some(&exit), progress);
                progress.exits.insert(index, Some(exit));
            }
            News::Ended(index, exit) => {
                self.check_denials(index, exit.as_ref(), progress);
                let checked = exit.iter().try_for_each(|it| self.pipes.check_all_read(index, it));
                checked.unwrap_or_else(|error| progress.diverge(&error));
                progress.exits.insert(index, exit);
                progress.ended += 1;
                self.pipes.on_stage_ended(index);
                if progress.ended == self.stages
                    && progress.exits.values().all(Option::is_some)
                    && !self.crew.options.buffered_writes
                {
                    self.pipes.on_writers_ended();
                }
                self.pipes.stdin_file.take_if(|_| index == 0);
            }
            News::CaughtUp => {
                self.check_output_files(progress);
                // A conflict with what the stage has left running would be found too late for the status.
                if let Some(file) = self.held_stdin_file(progress) {
                    file.refuse_to_share().unwrap_or_else(|error| progress.diverge(&error));
                }
                let (stdout, command) = (fs::read_link("/proc/self/fd/1"), parent_id());
                self.pipes.give_back(progress.exits[&0].as_ref())?;
                progress.is_caught_up = true;
                let wait = move || {
                    while stdout.as_ref().is_ok_and(|it| calling_shell::awaits_end_of(it, command))
                    {
                        thread::sleep(ASK_CALLER_EVERY);
                    }
                };
                self.crew.announce_after(wait, News::Impatient);
            }
            News::Loss => progress.has_loss = true,
            News::TaskDone => self.pipes.tasks -= 1,
            News::Signal(signal) => self.on_signal(signal, progress),
            News::Activity(member, activity) => self.on_activity(member, &activity, progress),
        }
        Ok(())
    }

    fn on_all_exited(&mut self, progress: &mut Progress) {
        // An evicted recipe has exited, but its fragments are those of a lost one.
        if progress.exits[&0].is_some() && !self.crew.has_evicted_member {
            self.invalidate_fragments();
            std::mem::take(&mut progress.invalidated).repeat();
        }
        // Under `run`, the caller is then left with what NFS itself promises. Make cannot work with that.
        if let (Err(error), true) = (self.drop_remote_caches(), self.is_recipe) {
            output::error(&error);
            progress.has_loss = true;
        }
        if progress.ended < self.stages {
            let wait = self.pipes.until_copied(&Vec::from_iter(progress.exits.values().flatten()));
            self.crew.announce_after(wait, News::CaughtUp);
        }
    }

    /// So that the caller sees what the stages have done to shared files.
    fn drop_remote_caches(&self) -> Result<()> {
        // Only make is worth a wait for this machine's node to be restarted.
        if !remote_caches::are_in_sight() || self.crew.is_remote() && !self.is_recipe {
            return Ok(());
        }
        let (node, pid) = (self.crew.local_node()?, driftline_codec::encode(&std::process::id())?);
        let ((reader, writer), own) = (node.pipe()?, node.nodes()?[0]);
        node.launch(remote_caches::KIND, "dropping NFS's caches", &pid, vec![writer.into()], own)?;
        let answer = reader.receive(usize::MAX)?.context("NFS's caches were not dropped")?;
        driftline_codec::decode::<Result<(), String>>(&answer.data)?.map_err(Error::msg)
    }

    fn on_signal(&mut self, signal: i32, progress: &mut Progress) {
        progress.is_interrupted |= signal == SIGINT;
        if signal == SIGTSTP {
            // The kernel would drop SIGTSTP for a stage that has begun a session of its own.
            self.crew.signal(SIGSTOP);
            signal_hook::low_level::raise(SIGSTOP).ok();
        } else if signal == SIGCONT && !progress.held_signals.is_empty() {
            // `timeout` sends one after its signal. The recipe must stay stopped, and gets one after those anyway.
        } else if signal == SIGKILL && self.fragments.is_none() {
            die_of(SIGKILL);
        } else if !ENDING.contains(&signal) && signal != SIGKILL {
            self.crew.signal(signal);
        } else if progress.exits.len() == self.stages {
            progress.ending = Some(Status::Killed(signal));
        } else if self.fragments.is_none() {
            self.crew.signal(signal);
        } else {
            // What a recipe writes once it has the signal is its own affair, as under any shell.
            self.crew.signal(SIGSTOP);
            self.crew.inspect();
            progress.held_signals.push(signal);
        }
    }

    fn on_activity(&mut self, member: usize, activity: &Activity, progress: &mut Progress) {
        if let Some((file, offset)) = self.pipes.stdin_file.as_mut().zip(activity.stdin_offset) {
            file.follow(offset).unwrap_or_else(|error| progress.diverge(&error));
        }
        let who = self.crew.describe(member);
        if let Err(error) = named_files::check_met(&who, activity) {
            progress.diverge(&error);
            // Another stage may be waiting at the other end.
            self.crew.signal(SIGKILL);
        }
        let checked = named_files::check_unmissed(&who, &activity.denials);
        checked.unwrap_or_else(|error| progress.diverge(&error));
        progress.denials.entry(member).or_default().merge(&activity.denials);
        progress.used_outputs.extend(&activity.used_outputs);
        self.fragments.iter_mut().for_each(|fragments| fragments.note(activity));
        let answered = progress.ending_outputs.len().min(activity.inspections as usize);
        progress.ending_outputs.drain(..answered);
        if activity.inspections > 0 && !progress.held_signals.is_empty() {
            progress.invalidated = self.invalidate_fragments();
            if progress.held_signals.contains(&SIGKILL) {
                die_of(SIGKILL);
            }
            progress.held_signals.drain(..).chain([SIGCONT]).for_each(|it| self.crew.signal(it));
        }
    }

    fn check_denials(&self, member: usize, exit: Option<&Exit>, progress: &mut Progress) {
        let Some(denials) = progress.denials.get(&member) else { return };
        let checked = named_files::check_exit(&self.crew.describe(member), denials, exit);
        checked.unwrap_or_else(|error| progress.diverge(&error));
    }

    fn invalidate_fragments(&mut self) -> Invalidated {
        self.fragments.take().map(|it| it.invalidate(self.foreground, false)).unwrap_or_default()
    }

    /// A stage that reads its own output might never end.
    fn check_output_files(&mut self, progress: &mut Progress) {
        let is_used_both_ways = |file: &mut OutputFile| {
            progress.used_outputs.contains(&file.number) && self.pipes.has_copied(file.number)
        };
        for file in Vec::from_iter(self.output_files.extract_if(.., is_used_both_ways)) {
            progress.diverge(&output_files::used_error(&file));
            self.crew.signal(SIGKILL);
        }
    }

    fn held_stdin_file(&self, progress: &Progress) -> Option<&LentFile> {
        let is_held = progress.exits[&0].as_ref().is_some_and(|it| it.is_stdin_held);
        self.pipes.stdin_file.as_ref().filter(|_| is_held)
    }

    /// For when the caller has gone on. It may take the end of an output for the sign to read on in a file
    /// on stdin, so that offset must be right first. Stderr is kept for as long as it can go wrong.
    fn end_outputs(&mut self, progress: &mut Progress) -> Result<()> {
        let ended = self.pipes.take_ended_outputs();
        if self.held_stdin_file(progress).is_none() {
            progress.ending_outputs.clear();
            return self.pipes.let_go_of_stderr();
        }
        if !ended.is_empty() {
            progress.ending_outputs.push_back(ended);
            self.crew.inspect();
        }
        Ok(())
    }

    fn status(&self, progress: &Progress) -> Option<Status> {
        // For a recipe it is a loss like any other, since make deletes a target only after a kill.
        if self.crew.has_evicted_member && !self.is_recipe {
            return Some(Status::Exited(EVICTED));
        }
        let exits = progress.exits.values().map(Option::as_ref);
        let code = pipefail(exits, progress.has_loss, self.feeds_a_fifo)?;
        let mut statuses = progress.exits.values().flatten().map(Status::from);
        let status = statuses.clone().rfind(|it| it.code() == code).unwrap_or(Status::Exited(code));
        // Make deletes a target only if its recipe was killed.
        let ours =
            if self.is_recipe { Status::Killed(SIGKILL) } else { Status::Exited(OUR_FAILURE) };
        // A later stage may fail for its input's early end, before the interrupt has reached it too.
        let interrupted =
            statuses.find(|&it| progress.is_interrupted && it == Status::Killed(SIGINT));
        Some(
            progress
                .ending
                .or(interrupted)
                .or(progress.has_diverged.then_some(ours))
                .unwrap_or(status),
        )
    }
}

pub fn eviction_error(who: &str, why: &str) -> Error {
    anyhow::anyhow!(
        "{who} was sent SIGTERM, since its node is being drained and it cannot move: {why}"
    )
}

/// The status of the last stage that failed, unless a stage or some bytes were lost.
pub fn pipefail<'a>(
    exits: impl Iterator<Item = Option<&'a Exit>>,
    has_loss: bool,
    feeds_a_fifo: bool,
) -> Option<u8> {
    let statuses: Vec<_> = exits.map(|exit| Some(exit?.status)).collect::<Option<_>>()?;
    // A stage that was killed passes that on to the FIFO as a loss, and its status says more.
    let is_killed = statuses.iter().any(|&it| driftline_stage::fatal_signal(it).is_some());
    let is_whole = !has_loss || (feeds_a_fifo && is_killed);
    is_whole.then(|| statuses.into_iter().rfind(|&status| status != 0).unwrap_or(0))
}
