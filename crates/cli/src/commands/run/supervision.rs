//! Seeing the stages of a pipeline to their end.

use std::collections::BTreeMap;
use std::ffi::OsStr;

use anyhow::{Context, Error, Result};
use driftline_stage::{Activity, Exit, remote_caches};
use signal_hook::consts::{SIGCONT, SIGSTOP, SIGTSTP};

use super::foreground::Foreground;
use super::fragments;
use super::pipes::Pipes;
use crate::crew::{Crew, ENDING, News};
use crate::output;

pub struct Supervision<'a> {
    pub crew: &'a mut Crew,
    pub pipes: &'a mut Pipes,
    pub foreground: &'a Foreground,
    pub stages: usize,
    pub feeds_a_fifo: bool,
    /// The line, if it is one of make's.
    pub recipe: Option<&'a OsStr>,
}

#[derive(Default)]
struct Progress {
    /// How each stage's first process has ended, once it has. None if it was lost.
    exits: BTreeMap<usize, Option<Exit>>,
    /// How many stages have let go of their streams too.
    ended: usize,
    has_loss: bool,
    /// A signal that came when only the output was left, which nobody may be taking.
    ending: Option<u8>,
    /// The signals that a recipe is yet to get, while it is stopped.
    held_signals: Vec<i32>,
    has_inspected: bool,
}

impl Supervision<'_> {
    /// Waits for every stage and task, and returns the exit status. The caller may have had that sooner.
    pub fn run(mut self) -> Result<Option<u8>> {
        let (mut progress, mut have_exited) = (Progress::default(), false);
        while (progress.ended < self.stages || self.pipes.tasks > 0) && progress.ending.is_none() {
            let news = self.crew.next_through_drains()?;
            self.on_news(news, &mut progress)?;
            if progress.exits.len() == self.stages && !std::mem::replace(&mut have_exited, true) {
                self.on_all_exited(&mut progress)?;
            }
            if self.foreground.is_released() {
                self.pipes.let_go_of_stderr()?;
            }
        }
        Ok(self.status(&progress))
    }

    fn on_news(&mut self, news: News, progress: &mut Progress) -> Result<()> {
        match news {
            News::Started => {}
            News::Wants { member, number, bytes } => self.pipes.on_wanted(member, number, bytes),
            News::WantsRange { offset, bytes } => {
                self.pipes.stdin_file.iter().for_each(|file| file.on_wanted(offset, bytes))
            }
            News::Tokens(tokens) => self.pipes.on_tokens(&tokens),
            News::Outlived(index, exit) => drop(progress.exits.insert(index, Some(exit))),
            News::Ended(index, exit) => {
                progress.exits.insert(index, exit);
                progress.ended += 1;
            }
            News::CaughtUp => {
                self.pipes.give_back(progress.exits[&0].as_ref())?;
                self.foreground.release(self.status(progress));
            }
            News::Loss => progress.has_loss = true,
            News::TaskDone => self.pipes.tasks -= 1,
            News::Signal(signal) => self.on_signal(signal, progress),
            News::Activity(activity) => self.on_inspected(&activity, progress),
        }
        Ok(())
    }

    fn on_all_exited(&self, progress: &mut Progress) -> Result<()> {
        let offset = progress.exits[&0].as_ref().and_then(|first| first.stdin_offset);
        if let Some((file, offset)) = self.pipes.stdin_file.as_ref().zip(offset) {
            file.take_back(offset).context("cannot seek in stdin")?;
        }
        // Under `run`, the caller is then left with what NFS itself promises. Make cannot work with that.
        if let (Err(error), Some(_)) = (self.drop_remote_caches(), self.recipe) {
            output::error(&error);
            progress.has_loss = true;
        }
        if progress.ended < self.stages {
            let wait = self.pipes.until_copied(&Vec::from_iter(progress.exits.values().flatten()));
            self.crew.announce_after(wait, News::CaughtUp);
        }
        Ok(())
    }

    /// So that the caller sees what the stages have done to shared files.
    fn drop_remote_caches(&self) -> Result<()> {
        // Only make is worth a wait for this machine's node to be restarted.
        if !remote_caches::are_in_sight() || self.crew.is_remote() && self.recipe.is_none() {
            return Ok(());
        }
        let (node, pid) = (self.crew.local_node()?, postcard::to_stdvec(&std::process::id())?);
        let ((reader, writer), own) = (node.pipe()?, node.nodes()?[0]);
        node.launch(remote_caches::KIND, "dropping NFS's caches", &pid, vec![writer.into()], own)?;
        let answer = reader.receive(usize::MAX)?.context("NFS's caches were not dropped")?;
        postcard::from_bytes::<Result<(), String>>(&answer.data)?.map_err(Error::msg)
    }

    fn on_signal(&self, signal: i32, progress: &mut Progress) {
        if signal == SIGTSTP {
            // The kernel would drop SIGTSTP for a stage that has begun a session of its own.
            self.crew.signal(SIGSTOP);
            signal_hook::low_level::raise(SIGSTOP).ok();
        } else if !ENDING.contains(&signal) {
            self.crew.signal(signal);
        } else if progress.exits.len() == self.stages {
            progress.ending = Some(128 + signal as u8);
        } else if self.recipe.is_none() || progress.has_inspected {
            self.crew.signal(signal);
        } else {
            // What a recipe writes once it has the signal is its own affair, as under any shell.
            self.crew.signal(SIGSTOP);
            self.crew.inspect();
            progress.held_signals.push(signal);
        }
    }

    fn on_inspected(&self, activity: &Activity, progress: &mut Progress) {
        let interrupted = self.recipe.zip(self.foreground.interrupted_at());
        if let (Some((recipe, time)), false) = (interrupted, progress.has_inspected) {
            fragments::invalidate(recipe, activity, time);
            self.foreground.note_interrupt_handled();
            progress.has_inspected = true;
            progress.held_signals.drain(..).chain([SIGCONT]).for_each(|it| self.crew.signal(it));
        }
    }

    fn status(&self, progress: &Progress) -> Option<u8> {
        let statuses = progress.exits.values().map(|exit| Some(exit.as_ref()?.status));
        let statuses: Vec<_> = statuses.collect::<Option<_>>()?;
        // A stage that was killed passes that on to the FIFO as a loss, and its status says more.
        let is_killed = statuses.iter().any(|&it| driftline_stage::fatal_signal(it).is_some());
        let is_whole = !progress.has_loss || (self.feeds_a_fifo && is_killed);
        let failed = statuses.into_iter().rfind(|&status| status != 0);
        is_whole.then(|| progress.ending.or(failed).unwrap_or(0))
    }
}
