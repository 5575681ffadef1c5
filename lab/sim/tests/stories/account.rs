//! What became of each word that a story has written. No two words of eight bytes are alike.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::support::*;

pub const WORD: usize = 8;

type Word = [u8; WORD];

/// A read or a borrowing of so many words, and the call that gives its last word back.
pub struct Take {
    pub reader: End,
    pub call: CallId,
    pub words: usize,
    pub is_loan: bool,
    pub give_back: Option<CallId>,
}

#[derive(Default)]
pub struct Account {
    /// The words that may be read, in the order of the stream.
    written: Vec<Word>,
    owed: BTreeSet<Word>,
    /// Each reader's are in the order in which it got them.
    read: Vec<(End, Word)>,
    /// Words that were recovered, or whose way back from a loan is in doubt.
    excused: BTreeSet<Word>,
    /// How many words may have gone with readers that are dead.
    allowance: usize,
    /// How many of those a reader's node may have confirmed, as it died with the reader frozen for a move.
    confirmed: usize,
    /// The readers that have been told that something is missing.
    warned: Vec<End>,
    has_ended_cleanly: bool,
}

impl Account {
    pub fn enter_write(
        &mut self,
        write: &Bytes,
        result: Option<&Result<Reply, CallError>>,
        is_owed_if_saved: bool,
    ) {
        if let None | Some(Ok(_) | Err(CallError::Unknown)) = result {
            self.written.extend(write.as_chunks().0);
        }
        if is_owed_if_saved && matches!(result, Some(Ok(_))) {
            self.owed.extend(write.as_chunks().0);
        }
    }

    /// `lives` says whether its reader is there to read to the end.
    pub fn enter(&mut self, s: &Scenario, take: &Take, lives: bool) {
        let chunks = match s.poll(take.call) {
            Some(Ok(Reply::Data { chunks, .. })) => chunks,
            Some(Ok(_)) => return self.has_ended_cleanly |= !self.warned.contains(&take.reader),
            Some(Err(CallError::WriterLost | CallError::Skipped | CallError::Forfeited)) => {
                return self.warned.push(take.reader);
            }
            None | Some(Err(_)) if lives => return,
            None | Some(Err(_)) => {
                self.confirmed += if is_moving(s, take.reader.process) { take.words } else { 0 };
                return self.allowance += take.words;
            }
        };
        self.read.extend(words(chunks).into_iter().map(|word| (take.reader, word)));
        match take.give_back.map(|call| s.poll(call)) {
            Some(Some(Ok(_))) => _ = self.read.pop(),
            Some(None | Some(Err(CallError::Unknown))) => {
                self.excused.extend(self.read.pop().map(|(_, word)| word))
            }
            None | Some(Some(Err(_))) => {}
        }
    }

    pub fn recover(&mut self, s: &mut Scenario, reader: End) {
        while let Ok(Reply::SetAside { chunks, .. }) =
            s.call(reader.process, Request::Recover(reader.descriptor))
        {
            self.excused.extend(words(&chunks));
        }
    }

    /// `endings` are those of the readers that are left, once every fault has healed.
    pub fn judge(
        &self,
        endings: &[Result<(), CallError>],
        is_explained: impl Fn(&CallError) -> bool,
    ) -> Result<(), String> {
        let errors_are_explained =
            match endings.iter().filter_map(|it| it.as_ref().err()).all(is_explained) {
                true => Ok(()),
                false => Err("nothing explains an ERROR".into()),
            };
        let outcome = self.check().and(errors_are_explained);
        outcome.map_err(|error| format!("{error}; the readers ended with {endings:?}"))
    }

    fn check(&self) -> Result<(), String> {
        let read = BTreeSet::from_iter(self.read.iter().map(|&(_, word)| word));
        let missing = self.owed.difference(&read).filter(|it| !self.excused.contains(*it)).count();
        let place = |word: &Word| self.written.iter().position(|it| it == word);
        let is_in_order = |reader: End| {
            self.read.iter().filter(|it| it.0 == reader).is_sorted_by_key(|(_, word)| place(word))
        };
        if read.len() < self.read.len() {
            Err("a word was read TWICE".into())
        } else if read.iter().any(|word| place(word).is_none()) {
            Err("a word was read that was REFUSED or never written".into())
        } else if !self.read.iter().all(|&(reader, _)| is_in_order(reader)) {
            Err("a reader read BACKWARDS".into())
        } else if missing > self.allowance {
            Err(format!("LOST {missing} words, of which the dead may have {}", self.allowance))
        } else if missing > self.confirmed && self.has_ended_cleanly {
            Err(format!("a CLEAN end hid {missing} words"))
        } else {
            Ok(())
        }
    }
}

/// Reads until nothing more can come, and returns why.
pub fn read_to_the_end(
    s: &mut Scenario,
    reader: End,
    takes: &mut Vec<Take>,
) -> Result<(), CallError> {
    loop {
        let (call, words) = (s.start_read(reader, 1 << 20), (1 << 20) / WORD);
        takes.push(Take { reader, call, words, is_loan: false, give_back: None });
        match s.result(call) {
            Ok(Reply::Data { .. })
            | Err(CallError::WriterLost | CallError::Skipped | CallError::Forfeited) => {}
            end => return end.map(drop),
        }
    }
}

fn is_moving(s: &Scenario, moving: ProcessId) -> bool {
    let is_open = |notice: &Notice| match *notice {
        Notice::MoveStep { process, .. } if process == moving => Some(true),
        Notice::Running(process) if process == moving => Some(false),
        _ => None,
    };
    s.log.iter().rev().find_map(is_open) == Some(true)
}

fn words(chunks: &[Bytes]) -> Vec<Word> {
    chunks.concat().as_chunks().0.to_vec()
}
