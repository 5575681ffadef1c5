//! Divides a large history into shards that can be checked apart, each on a core of its own.
//!
//! A process gets descriptors from its parent, over a stream that it already holds, or by a name. So
//! a family of processes that uses no name shares no stream with any other family. All that use
//! names stay together, and every shard sees every fault.
//!
//! Bytes that strayed into another shard's stream are still caught, as bytes that nobody wrote.

use std::path::PathBuf;

use memmap2::Mmap;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::call::{Endpoint, Reply};
use crate::event::{Event, Placement, Role, What};
use crate::file::{Decoder, FileError, Frame, map};
use crate::id::{ProcessId, StreamId};

/// The files of one history, mapped into memory.
pub struct Files<'a> {
    paths: &'a [PathBuf],
    maps: Vec<Mmap>,
}

/// Some of a history's events, still encoded: for each file, those that it holds, in order.
pub struct Shard<'a>(Vec<Vec<Frame<'a>>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Member {
    /// Stands for every name.
    Names,
    Process(ProcessId),
    Stream(StreamId),
}

/// Disjoint sets of members.
#[derive(Default)]
struct Families {
    rows: FxHashMap<Member, usize>,
    parents: Vec<usize>,
}

impl<'a> Files<'a> {
    pub fn open(paths: &'a [PathBuf]) -> Result<Self, FileError> {
        Ok(Self { paths, maps: paths.iter().map(|path| map(path)).collect::<Result<_, _>>()? })
    }

    pub fn bytes(&self) -> usize {
        self.maps.iter().map(|map| map.len()).sum()
    }

    /// Returns `count` shards, and how many events there are up to the one that ends the history.
    pub fn divide(&self, count: usize) -> Result<(Vec<Shard<'_>>, u64), FileError> {
        let ties = self.fold_each(|(ties, end): &mut (Vec<_>, Option<_>), event, _| {
            note_ties(&event.what, ties);
            *end = end.or(matches!(event.what, What::Finished { .. }).then_some(event.at));
        })?;
        let end = ties.iter().filter_map(|&(_, end)| end).min().ok_or(FileError::Unfinished)?;
        let places = Families::of(ties.into_iter().flat_map(|(ties, _)| ties)).deal(count);
        let divided =
            self.fold_each(|(parts, events): &mut (Vec<Vec<_>>, u64), event, frame| {
                parts.resize(count, Vec::new());
                *events += u64::from(event.at <= end);
                match subject(&event.what) {
                    Some(member) => parts[places.get(&member).copied().unwrap_or(0)].push(frame),
                    None => parts.iter_mut().for_each(|part| part.push(frame)),
                }
            })?;
        let mut shards: Vec<_> = (0..count).map(|_| Shard(Vec::new())).collect();
        let events = divided.iter().map(|&(_, events)| events).sum();
        for (parts, _) in divided {
            shards.iter_mut().zip(parts).for_each(|(shard, part)| shard.0.push(part));
        }
        Ok((shards, events))
    }

    /// Goes through the files side by side, with a state for each.
    fn fold_each<'s, T: Default + Send>(
        &'s self,
        step: impl Fn(&mut T, Event, Frame<'s>) + Sync,
    ) -> Result<Vec<T>, FileError> {
        let fold = |(path, map): (&'s PathBuf, &'s Mmap)| {
            let (mut decoder, mut state) = (Decoder::new(path, map)?, T::default());
            while let Some((event, frame)) = decoder.next_with_frame()? {
                step(&mut state, event, frame);
            }
            Ok(state)
        };
        self.paths.par_iter().zip(&self.maps).map(fold).collect()
    }
}

impl Shard<'_> {
    /// In order of time, and within one instant in the order of the files.
    pub fn events(self) -> impl Iterator<Item = Event> {
        let mut frames: Vec<_> = self.0.into_iter().flatten().collect();
        frames.sort_by_key(|frame| frame.at);
        frames.into_iter().map(Frame::event)
    }
}

/// Adds the pairs of members that this event puts in one family.
fn note_ties(what: &What, ties: &mut Vec<[Member; 2]>) {
    match what {
        What::Call { process, request, .. } if request.name().is_some() => {
            ties.push([Member::Process(*process), Member::Names]);
        }
        What::Return { process, result: Ok(reply), .. } => {
            let opened = match reply {
                Reply::Spawned(child) => {
                    return ties.push([*process, *child].map(Member::Process));
                }
                Reply::Opened(opened) => &[*opened][..],
                Reply::Pair(one, other) => &[*one, *other],
                Reply::Data { passed, .. } => passed,
                _ => &[],
            };
            for opened in opened {
                let members = match opened.endpoint {
                    Endpoint::Stream { reads, writes } => {
                        [reads, writes].map(|it| it.map(Member::Stream))
                    }
                    Endpoint::Listener(_) => [Some(Member::Names), None],
                };
                ties.extend(
                    members.into_iter().flatten().map(|it| [Member::Process(*process), it]),
                );
            }
        }
        _ => {}
    }
}

/// `None` for what every shard must see.
fn subject(what: &What) -> Option<Member> {
    match what {
        What::Call { process, .. }
        | What::Return { process, .. }
        | What::Cancel { process, .. }
        | What::Label { process, .. }
        | What::Killed { process }
        | What::MoveAsked { process, .. }
        | What::MoveStep { process, .. }
        | What::MoveEnded { process, .. } => Some(Member::Process(*process)),
        What::Placement(Placement::Recruits { stream, .. }) => Some(Member::Stream(*stream)),
        What::Placement(Placement::Took(role) | Placement::Left(role)) => match role {
            Role::Holder(stream) | Role::Standby(stream) | Role::Mirror(stream) => {
                Some(Member::Stream(*stream))
            }
            _ => Some(Member::Names),
        },
        _ => None,
    }
}

impl Families {
    fn of(ties: impl Iterator<Item = [Member; 2]>) -> Self {
        let mut families = Self::default();
        // Being the first row makes it its family's root, and so puts that family in shard 0.
        families.row(Member::Names);
        for tie in ties {
            let [one, other] = tie.map(|member| {
                let row = families.row(member);
                families.root(row)
            });
            families.parents[one.max(other)] = one.min(other);
        }
        families
    }

    /// Gives each member its family's shard.
    fn deal(mut self, count: usize) -> FxHashMap<Member, usize> {
        let (mut shards, mut dealt) = (Vec::with_capacity(self.parents.len()), 0);
        for (row, &parent) in self.parents.iter().enumerate() {
            // A row's parent is never a later row, so it has its shard already.
            shards.push(if parent == row { dealt % count } else { shards[parent] });
            dealt += usize::from(parent == row);
        }
        self.rows.values_mut().for_each(|row| *row = shards[*row]);
        self.rows
    }

    fn row(&mut self, member: Member) -> usize {
        *self.rows.entry(member).or_insert_with(|| {
            self.parents.push(self.parents.len());
            self.parents.len() - 1
        })
    }

    fn root(&mut self, mut row: usize) -> usize {
        while self.parents[row] != row {
            self.parents[row] = self.parents[self.parents[row]];
            row = self.parents[row];
        }
        row
    }
}
