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
    owed: BTreeSet<Word>,
    read: Vec<Word>,
    /// Words that were recovered, or whose way back from a loan is in doubt.
    excused: BTreeSet<Word>,
    /// How many words may have gone with readers that are dead.
    allowance: usize,
}

impl Account {
    pub fn owe(&mut self, write: &Bytes) {
        self.owed.extend(write.as_chunks().0);
    }

    /// `lives` says whether its reader is there to read to the end.
    pub fn enter(&mut self, s: &Scenario, take: &Take, lives: bool) {
        let Some(Ok(Reply::Data { chunks, .. })) = s.poll(take.call) else {
            self.allowance += if lives { 0 } else { take.words };
            return;
        };
        self.read.extend(words(chunks));
        match take.give_back.map(|call| s.poll(call)) {
            Some(Some(Ok(_))) => _ = self.read.pop(),
            Some(None | Some(Err(CallError::Unknown))) => self.excused.extend(self.read.pop()),
            None | Some(Some(Err(_))) => {}
        }
    }

    /// Reads until nothing more can come, and returns why.
    pub fn drain(&mut self, s: &mut Scenario, reader: End) -> Result<(), CallError> {
        loop {
            let read = s.start_read(reader, 1 << 20);
            match s.result(read) {
                Ok(Reply::Data { chunks, .. }) => self.read.extend(words(&chunks)),
                Err(CallError::WriterLost | CallError::Skipped) => {}
                end => return end.map(drop),
            }
        }
    }

    pub fn recover(&mut self, s: &mut Scenario, reader: End) {
        while let Ok(Reply::SetAside { chunks, .. }) =
            s.call(reader.process, Request::Recover(reader.descriptor))
        {
            self.excused.extend(words(&chunks));
        }
    }

    pub fn check(&self) -> Result<(), String> {
        let read = BTreeSet::from_iter(self.read.iter().copied());
        let missing = self.owed.difference(&read).filter(|it| !self.excused.contains(*it)).count();
        if read.len() < self.read.len() {
            Err("a word was read TWICE".into())
        } else if missing > self.allowance {
            Err(format!("LOST {missing} words, of which the dead may have {}", self.allowance))
        } else {
            Ok(())
        }
    }
}

fn words(chunks: &[Bytes]) -> Vec<Word> {
    chunks.concat().as_chunks().0.to_vec()
}
