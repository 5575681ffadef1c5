//! Supplies the peers that the events do not name.
//!
//! A door does not record, so a TCP client's streams are joined to the accepted socket's by the
//! first record that crossed. And where the call that opened a peer never returned, a hold that
//! stays adrift stands in for it.

use rustc_hash::FxHashMap;

use super::{Call, Got, Hold, Kind, Model, SHORT_FAULT, descriptors};
use crate::call::{Direction, Failure, Request};
use crate::report::{Broken, Findings};
use crate::span::NEVER;

pub fn join_peers(model: &mut Model, found: &mut Findings) {
    frame_connections(model);
    join_clients(model, found);
    add_strangers(model);
    model.has_unread_connection =
        model.streams.iter().any(|it| it.accepted_from.is_some() && it.pieces.is_empty());
}

/// Others can join a listener whose maker was never told that it was made.
fn frame_connections(model: &mut Model) {
    let (mut made, mut unanswered) = (FxHashMap::default(), FxHashMap::default());
    for call in &model.calls {
        match (&call.request, &call.holds[..]) {
            (&Request::Listen { messages, .. }, &[hold]) => {
                _ = made.insert(model.holds[hold].stream, messages)
            }
            (Request::Listen { name, messages }, _) => {
                *unanswered.entry(name).or_default() |= *messages
            }
            _ => {}
        }
    }
    for accepted in 0..model.streams.len() {
        let Some(listener) = model.streams[accepted].accepted_from else { continue };
        let guess = || unanswered.get(model.streams[listener].name.as_ref()?);
        let kind = match (made.get(&listener), guess()) {
            (Some(true), _) => Kind::Messages,
            (None, Some(true)) => Kind::Unsure,
            _ => continue,
        };
        let replies =
            model.holds_of(&model.streams[accepted].readers).find_map(|hold| hold.sibling);
        for stream in replies.map(|hold| model.holds[hold].stream).into_iter().chain([accepted]) {
            model.streams[stream].kind = kind;
        }
    }
}

/// It may have made something that its process never got.
fn is_in_doubt(call: &Call) -> bool {
    call.during.to == NEVER
        || matches!(
            call.failure,
            Some(Failure::Lost | Failure::Cancelled | Failure::ArbiterUnavailable)
        )
}

fn join_clients(model: &mut Model, found: &mut Findings) {
    let mut senders = FxHashMap::default();
    for hold in model.holds.iter().filter(|hold| hold.outside) {
        let writes = &model.streams[hold.stream].writes;
        senders.extend(writes.iter().map(|write| (write.record.id, write.hold)));
    }
    for accepted in 0..model.streams.len() {
        let stream = &model.streams[accepted];
        let (Some(_), [], [worker, ..]) =
            (stream.accepted_from, &stream.writers[..], &stream.readers[..])
        else {
            continue;
        };
        let Some(&client) = stream.pieces.first().and_then(|first| senders.get(&first.record))
        else {
            continue;
        };
        let (worker, client) = (&model.holds[*worker], &model.holds[client]);
        if let Some(first) = model.holds_of(&model.streams[client.stream].readers).next() {
            let [first, second, client] = [first, worker, client].map(|hold| model.name(hold));
            let evidence = format!("{first} and {second} both read from the client {client}");
            found.add(Broken::AcceptedTwice, worker.opened, evidence);
        }
        let (request, replies) = (client.stream, client.sibling.zip(worker.sibling));
        move_readers(model, accepted, request);
        if let Some((client, worker)) = replies {
            move_readers(model, model.holds[client].stream, model.holds[worker].stream);
        }
    }
}

fn move_readers(model: &mut Model, from: usize, to: usize) {
    let Ok([from, into]) = model.streams.get_disjoint_mut([from, to]) else { return };
    for mut read in from.reads.drain(..) {
        if let Got::Data(chunk) | Got::SetAside { chunk, .. } = &mut read.got {
            chunk.first += into.pieces.len() as u32;
        }
        into.reads.push(read);
    }
    into.pieces.append(&mut from.pieces);
    into.tenures.append(&mut from.tenures);
    into.accepted_from = from.accepted_from.take();
    from.readers.iter().for_each(|&reader| model.holds[reader].stream = to);
    into.readers.append(&mut from.readers);
}

/// A call that took long may have given up one seat before it got another. None outlasts its call.
fn add_strangers(model: &mut Model) {
    let mut unanswered = FxHashMap::<_, Vec<_>>::default();
    for call in
        model.calls.iter().filter(|call| is_in_doubt(call) || call.during.length() > SHORT_FAULT)
    {
        let end = match call.request {
            Request::OpenFifo { end, .. } => end,
            Request::Connect { .. } => Direction::Write,
            Request::BindDatagram { .. } => Direction::Read,
            _ => continue,
        };
        unanswered.entry(call.request.name()).or_default().push((end, call));
    }
    let mut strangers = Vec::new();
    for (row, stream) in model.streams.iter().enumerate() {
        let mut holds = model.holds_of(&stream.readers).chain(model.holds_of(&stream.writers));
        let Some(known) = holds.next() else { continue };
        let stranger =
            |end, since| Hold { adrift: true, ..Hold::new(row, end, known.process, since) };
        if known.sibling.is_some() {
            if stream.readers.is_empty() {
                strangers.push(stranger(Direction::Read, known.asked));
            } else if stream.writers.is_empty() {
                strangers.push(stranger(Direction::Write, known.asked));
            }
        } else if stream.kind != Kind::Listener {
            let calls = unanswered.get(&stream.name.as_deref()).into_iter().flatten();
            strangers.extend(calls.map(|&(end, call)| Hold {
                claimant: Some(call.process),
                closed: call.during.to,
                ..stranger(end, call.during.from)
            }));
        }
    }
    for stranger in strangers {
        descriptors::add(model, Some(stranger), None);
    }
}
