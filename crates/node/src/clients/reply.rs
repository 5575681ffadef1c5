//! The frame that tells a client how its call ended.

use bytes::Bytes;
use driftline_core::{CallError, CallId, NodeId, Opened, Reply};
use driftline_local::{Cause, Frame, Kind};
use serde::{Deserialize, Serialize};

use super::message::INTERESTS;

#[derive(Serialize, Deserialize)]
pub(super) struct Failure(pub Cause, pub String);

/// What a call asks of its reply, beyond what the core knows of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    #[default]
    Plain,
    /// A message comes as `Message`, and not as `Data`. A status says whether the stream has messages.
    MarksMessages,
    /// A status says that too, and then which node is unreachable, or 0.
    ShowsUnreachable,
    ListsNodes,
    /// The node has done what was asked, and the core's answer to a stand-in does not matter.
    Done,
}

pub(super) fn frame(
    call: CallId,
    form: Form,
    result: Result<Reply, Failure>,
) -> (Kind, Vec<u64>, Vec<Bytes>) {
    let mut numbers = Vec::with_capacity(4);
    numbers.push(call.0);
    let number = |opened: Opened| opened.descriptor.0;
    let (mut kind, mut data) = (Kind::Done, Vec::new());
    match result {
        Ok(Reply::Done | Reply::Saved { .. }) => {}
        Ok(Reply::Opened(one)) => {
            kind = Kind::Opened;
            numbers.push(number(one));
        }
        Ok(Reply::Pair(one, other)) => {
            kind = Kind::Opened;
            numbers.extend([one, other].map(number));
        }
        Ok(Reply::Spawned(child)) => numbers.extend([child.0.birth.0, child.0.serial]),
        Ok(Reply::Data { chunks, passed, is_message }) => {
            let is_marked = is_message && form == Form::MarksMessages;
            (kind, data) = (if is_marked { Kind::Message } else { Kind::Data }, chunks);
            numbers.extend(passed.into_iter().map(number));
        }
        Ok(Reply::Withheld { chunks, is_message }) => {
            (kind, data) = (Kind::Withheld, chunks);
            numbers.push(is_message.into());
        }
        Ok(Reply::Reserved(bytes)) => numbers.push(bytes.into()),
        Ok(Reply::End) => kind = Kind::End,
        Ok(Reply::SetAside { chunks, maybe_delivered }) => {
            (kind, data) = (Kind::SetAside, chunks);
            numbers.push(maybe_delivered.into());
        }
        Ok(Reply::Status(status)) => {
            numbers.extend([status.writers_lost, status.set_aside].map(u64::from));
            numbers
                .extend([status.reading_lost, status.writing_lost, status.broken].map(u64::from));
            numbers.extend((form != Form::Plain).then_some(u64::from(status.has_messages)));
            if form == Form::ShowsUnreachable {
                numbers.push(status.unreachable.map_or(0, |node| node.0));
            }
        }
        Ok(Reply::Ready(ready)) => numbers.extend(ready.into_iter().flat_map(|(on, interest)| {
            [on.0, INTERESTS.iter().take_while(|&&other| other != interest).count() as u64]
        })),
        Err(Failure(cause, message)) => {
            (kind, data) = (Kind::Failed, vec![message.into()]);
            numbers.push(cause as u64);
        }
    }
    numbers.truncate(Frame::NUMBERS_MAX);
    (kind, numbers, data)
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        let cause = match error {
            CallError::BadDescriptor(_) => Cause::BadDescriptor,
            CallError::Busy(_) => Cause::Busy,
            CallError::NoSuchProcess => Cause::Disconnected,
            CallError::TooLarge { .. } => Cause::TooLarge,
            CallError::Invalid(_) => Cause::Invalid,
            CallError::WouldBlock => Cause::WouldBlock,
            CallError::TimedOut => Cause::TimedOut,
            CallError::Cancelled => Cause::Cancelled,
            CallError::EarlierRefused => Cause::EarlierRefused,
            CallError::Overloaded | CallError::TooMuchShared => Cause::Overloaded,
            CallError::OverQuota(_) | CallError::QuotaDeadlock(_) => Cause::OverQuota,
            CallError::BrokenPipe => Cause::BrokenPipe,
            CallError::Lost => Cause::Lost,
            CallError::Unknown => Cause::Unknown,
            CallError::WriterLost | CallError::Forfeited => Cause::WriterLost,
            CallError::Skipped => Cause::Skipped,
            CallError::NameInUse(_) => Cause::NameInUse,
            CallError::NoSuchName(_) => Cause::NoSuchName,
            CallError::WrongKind(_) => Cause::WrongKind,
            CallError::ConnectionRefused => Cause::ConnectionRefused,
            CallError::BacklogFull => Cause::BacklogFull,
            CallError::ArbiterUnavailable => Cause::ArbiterUnavailable,
            CallError::CutOff | CallError::NoSecondNode => Cause::CutOff,
        };
        Self(cause, error.to_string())
    }
}

pub(super) fn nodes(call: CallId, this: NodeId, all: Vec<NodeId>) -> (Kind, Vec<u64>, Vec<Bytes>) {
    let others = all.into_iter().filter(|&node| node != this).map(|node| node.0);
    let numbers = [call.0, this.0].into_iter().chain(others).take(Frame::NUMBERS_MAX);
    (Kind::Done, numbers.collect(), Vec::new())
}
