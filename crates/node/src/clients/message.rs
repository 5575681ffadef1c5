//! What a client's frame asks for. Past this point nothing about it is malformed.

use bytes::Bytes;
use driftline_core::{CallId, Descriptor, Direction, Framing, Interest, NodeId, Request};
use driftline_local::{Command, Frame, Kind, Malformed, decode_timeout};
use std::time::Duration;

use super::reply::Form;

const _: () = assert!(driftline_local::DATA_BYTES_MAX == driftline_core::WRITE_BYTES_MAX);
const REASON_BYTES_MAX: usize = 1024;
/// For a user with a quota.
const COMMAND_BYTES_MAX: usize = 256 << 10;
const GIVEN_MAX: usize = 256;
const WORD_BYTES: usize = 32;

#[derive(Debug)]
pub enum Message {
    Hello { movable: bool, command: Command },
    OtherVersion(u64),
    Cancel(CallId),
    Thread(u32),
    Closing(Descriptor),
    Saved { freeze: u64, state: Result<Bytes, String> },
    Restored(Result<(), String>),
    Call(Request, Option<Duration>, Form),
    Spawn { give: Vec<Descriptor>, on: Option<String>, command: Command },
    Launch { give: Vec<Descriptor>, on: NodeId, kind: String, title: String, arguments: Bytes },
    Nodes,
    Reserve,
    Abandon(Descriptor),
}

impl Message {
    pub fn parse(frame: Frame) -> Result<Self, Malformed> {
        let Frame { kind, numbers, data } = frame;
        let reason = || String::from_utf8_lossy(&data[..data.len().min(REASON_BYTES_MAX)]).into();
        Ok(match (kind, &numbers[..]) {
            (Kind::Hello, &[version, ..]) if version != driftline_local::VERSION => {
                Self::OtherVersion(version)
            }
            (Kind::Hello, &[_, movable, arguments]) => {
                Self::Hello { movable: movable != 0, command: Command::decode(arguments, &data)? }
            }
            (Kind::Cancel, &[call]) => Self::Cancel(CallId(call)),
            (Kind::Thread, &[it]) => Self::Thread((it % u64::from(u32::MAX)) as u32 + 1),
            (Kind::Closing, &[descriptor]) => Self::Closing(Descriptor(descriptor)),
            (Kind::State, &[freeze]) => Self::Saved { freeze, state: Ok(data) },
            (Kind::NotSaved, &[freeze]) => Self::Saved { freeze, state: Err(reason()) },
            (Kind::Restored, []) => Self::Restored(Ok(())),
            (Kind::NotRestored, []) => Self::Restored(Err(reason())),
            (Kind::Spawn, &[arguments, ref give @ ..]) => {
                let end = data.iter().position(|&byte| byte == 0).ok_or(Malformed::Command)?;
                let command = Command::decode(arguments, &data[end + 1..])?;
                let on = (end > 0).then(|| String::from_utf8_lossy(&data[..end.min(255)]).into());
                Self::Spawn { give: descriptors(give), on, command }
            }
            (Kind::Launch, &[on, ref give @ ..]) => {
                let parts: Vec<_> = data.splitn(3, |&byte| byte == 0).collect();
                let [kind, title, arguments] = parts[..] else {
                    return Err(Malformed::Frame(kind));
                };
                let text = |it: &[u8]| {
                    String::from_utf8_lossy(&it[..it.len().min(REASON_BYTES_MAX)]).into()
                };
                let (give, arguments) = (descriptors(give), data.slice_ref(arguments));
                Self::Launch {
                    give,
                    on: NodeId(on),
                    kind: text(kind),
                    title: text(title),
                    arguments,
                }
            }
            (Kind::Nodes, []) => Self::Nodes,
            (Kind::Reserve, []) => Self::Reserve,
            (Kind::Abandon, &[descriptor]) => Self::Abandon(Descriptor(descriptor)),
            _ => {
                let (numbers, form) = match (kind, &numbers[..]) {
                    (Kind::Redeem, numbers) => (numbers, Form::MarksMessages),
                    (Kind::Read | Kind::Borrow | Kind::BorrowBytes, [_, _, _, 1]) => {
                        (&numbers[..3], Form::MarksMessages)
                    }
                    (Kind::Status, [_, 1]) => (&numbers[..1], Form::MarksMessages),
                    (Kind::Status, [_, 2]) => (&numbers[..1], Form::ShowsUnreachable),
                    (_, numbers) => (numbers, Form::Plain),
                };
                let (request, timeout) = call(kind, numbers, data).ok_or(Malformed::Frame(kind))?;
                Self::Call(request, decode_timeout(timeout), form)
            }
        })
    }
}

/// The node keeps a command for as long as its process runs, and each word costs more than its bytes.
pub(super) fn check_command_size(frame: &Frame) -> Result<(), String> {
    let words = || frame.data.iter().filter(|&&byte| byte == 0).count();
    if !matches!(frame.kind, Kind::Hello | Kind::Spawn | Kind::Launch) {
        Ok(())
    } else if frame.numbers.len() > 1 + GIVEN_MAX {
        Err(format!("it gave a child over {GIVEN_MAX} descriptors"))
    } else if frame.data.len() + words() * WORD_BYTES > COMMAND_BYTES_MAX {
        Err(format!("its arguments and environment are over {COMMAND_BYTES_MAX} bytes"))
    } else {
        Ok(())
    }
}

fn call(kind: Kind, numbers: &[u64], data: Bytes) -> Option<(Request, u64)> {
    let name = || String::from_utf8(data.to_vec()).ok();
    let framing = |number| [Framing::Bytes, Framing::Messages].get(number as usize).copied();
    let direction = |number| [Direction::Read, Direction::Write].get(number as usize).copied();
    let narrow = |number: u64, max: usize| number.min(max as u64) as u32;
    let untimed = match (kind, numbers) {
        (Kind::Write, &[to, timeout, chained, ref pass @ ..]) => {
            let (to, pass, chained) = (Descriptor(to), descriptors(pass), chained != 0);
            return Some((Request::Write { to, data, pass, chained }, timeout));
        }
        (Kind::Read | Kind::Borrow | Kind::BorrowBytes, &[from, timeout, max]) => {
            let (from, max) = (Descriptor(from), narrow(max, driftline_local::DATA_BYTES_MAX));
            let request = match kind {
                Kind::Read => Request::Read { from, max },
                Kind::Borrow => Request::Borrow { from, max },
                _ => Request::BorrowBytes { from, max },
            };
            return Some((request, timeout));
        }
        (Kind::Wait, &[timeout, ref pairs @ ..]) => {
            let (pairs, []) = pairs.as_chunks() else { return None };
            let pair = |&[on, interest]: &[u64; 2]| {
                Some((Descriptor(on), *INTERESTS.get(interest as usize)?))
            };
            return Some((Request::Wait(pairs.iter().map(pair).collect::<Option<_>>()?), timeout));
        }
        (Kind::Accept, &[on, timeout]) => return Some((Request::Accept(Descriptor(on)), timeout)),
        (Kind::Connect, &[timeout]) => return Some((Request::Connect { name: name()? }, timeout)),
        (Kind::Pipe, []) => Request::Pipe,
        (Kind::SocketPair, &[number]) => Request::SocketPair(framing(number)?),
        (Kind::Duplicate, &[on]) => Request::Duplicate(Descriptor(on)),
        (Kind::ReadAt, numbers @ (&[from, offset, max] | &[from, offset, max, 1])) => {
            let max = narrow(max, driftline_local::DATA_BYTES_MAX);
            Request::ReadAt { from: Descriptor(from), offset, max, is_patient: numbers.len() > 3 }
        }
        (Kind::Redeem, &[on]) => Request::Redeem(Descriptor(on)),
        (Kind::Recover, &[on]) => Request::Recover(Descriptor(on)),
        (Kind::Shutdown, &[on, number]) => Request::Shutdown(Descriptor(on), direction(number)?),
        (Kind::GiveBack, &[to, bytes]) => {
            Request::GiveBack { to: Descriptor(to), bytes: narrow(bytes, u32::MAX as usize) }
        }
        (Kind::Forfeit, &[on]) => Request::Forfeit(Descriptor(on)),
        (Kind::Close, &[on]) => Request::Close(Descriptor(on)),
        (Kind::Status, &[on]) => Request::Status(Descriptor(on)),
        (Kind::OpenFifo, &[end]) => Request::OpenFifo { name: name()?, end: direction(end)? },
        (Kind::BindDatagram, []) => Request::BindDatagram { name: name()? },
        (Kind::Listen, &[number, backlog]) => {
            let backlog = narrow(backlog, u32::MAX as usize);
            Request::Listen { name: name()?, framing: framing(number)?, backlog }
        }
        (Kind::JoinListener, []) => Request::JoinListener { name: name()? },
        (Kind::Exit, []) => Request::Exit,
        _ => return None,
    };
    Some((untimed, u64::MAX))
}

/// In the order of their numbers.
pub(super) const INTERESTS: [Interest; 6] = [
    Interest::Readable,
    Interest::Writable,
    Interest::Loss,
    Interest::Recalled,
    Interest::Unreachable,
    Interest::Reachable,
];

fn descriptors(numbers: &[u64]) -> Vec<Descriptor> {
    numbers.iter().copied().map(Descriptor).collect()
}
