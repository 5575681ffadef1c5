//! Asking the client about a pipe of its own, which others may read too.
//!
//! Bytes are taken from that only for a read that is sure to get them. So a `poll` takes none, and a read that
//! must not wait, or has a signal, still waits for the client to say what the pipe has.

use driftline_core::{CallError, Reply};
use serde::{Deserialize, Serialize};

use super::line::Line;
use crate::{Report, Want};

#[derive(Serialize, Deserialize)]
pub(super) struct Asking {
    number: i32,
    /// The last answer has said so.
    pub is_readable: bool,
    /// An answer has come since the polls that are held.
    pub is_answered: bool,
    /// Since the last answer.
    asked: Want,
    answers: u64,
    /// What the program has got.
    pub read_bytes: u64,
}

impl Asking {
    /// `number` is that of the program's descriptor.
    pub fn new(number: i32) -> Self {
        let (is_readable, is_answered, answers, read_bytes) = Default::default();
        Self { number, is_readable, is_answered, asked: Want::Nothing, answers, read_bytes }
    }

    pub fn completed(&mut self, result: &Result<Reply, CallError>) {
        let is_readable = match result {
            Ok(Reply::Data { chunks, .. }) => chunks.iter().all(|it| it.is_empty()),
            Ok(_) | Err(CallError::WouldBlock) => false,
            Err(_) => return,
        };
        (self.is_readable, self.is_answered) = (is_readable, true);
        (self.asked, self.answers) = (Want::Nothing, self.answers.saturating_add(1));
    }

    pub fn ask(&mut self, line: &mut Line, want: Want) {
        if std::mem::replace(&mut self.asked, want) != want {
            line.tell(Report::Wants { number: self.number, answers: self.answers, want });
        }
    }
}
