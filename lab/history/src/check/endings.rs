//! Promises 3, 6 and 17: a stream ends cleanly only if it was closed, and an ending is final.

use rustc_hash::FxHashMap;

use super::causes::may_be_lost;
use super::delivery::Delivery;
use super::limits::Case;
use super::{Verdict, breach};
use crate::call::Failure;
use crate::event::Seconds;
use crate::id::Nanos;
use crate::model::{Asks, Got, Hold, Kind, Model, Read, Stream};
use crate::report::Broken;
use crate::span::NEVER;

pub fn check(delivery: &Delivery) -> Verdict {
    let Delivery { model, stream, .. } = delivery;
    let mut reads: Vec<&Read> =
        stream.reads.iter().filter(|r| matches!(r.asks, Asks::Bytes(_))).collect();
    reads.sort_by_key(|read| read.during.to);
    // For each reader: its last ending, and how many of its bytes have no name yet.
    let mut readers = FxHashMap::<usize, (Option<&Read>, i64)>::default();
    let (mut first_ending, mut first_loss) = (NEVER, NEVER);
    for read in reads {
        let (hold, at) = (&model.holds[read.hold], read.during.to);
        let (ending, unnamed) = readers.entry(read.hold).or_default();
        let wrong = |broken, why: &str| {
            breach(broken, at, format!("{} got {:?} {why}", model.name(hold), read.got))
        };
        match (read.got, ending.map(|ending| ending.got)) {
            (Got::Data(_) | Got::End, _) if read.during.from > hold.failed && !hold.outside => {
                return wrong(
                    Broken::ErrorNotFinal,
                    &format!("after it was lost at {}", Seconds(hold.failed)),
                );
            }
            (Got::Data(_) | Got::Failed(Failure::WriterLost), Some(ending)) => {
                return wrong(Broken::AfterEnd, &format!("after {ending:?}"));
            }
            (Got::Data(_), _) if delivery.asked_since(read) > first_ending + model.skew => {
                return wrong(
                    Broken::AfterEnd,
                    &format!("after the end at {}", Seconds(first_ending)),
                );
            }
            (Got::Data(chunk), _) => {
                let named = stream.pieces_of(chunk).iter().map(|piece| i64::from(piece.len));
                *unnamed += i64::from(chunk.len) - named.sum::<i64>();
            }
            (Got::End | Got::Failed(Failure::WriterLost), _) if *unnamed != 0 => {
                return wrong(
                    Broken::Corrupt,
                    &format!("after {unnamed} bytes that are no record's"),
                );
            }
            // A reader that has shut down reads the end, as in POSIX.
            (Got::End, _) if hold.closing < at || hold.failed < at => {}
            (Got::End, None) => {
                // A copy of a descriptor need not repeat the news that its original was given.
                if hold.asked < first_loss {
                    check_clean(model, stream, read)?;
                }
                (*ending, first_ending) = (Some(read), first_ending.min(at));
            }
            (Got::Failed(Failure::WriterLost), None) => {
                (*ending, first_ending, first_loss) =
                    (Some(read), first_ending.min(at), first_loss.min(at));
            }
            _ => {}
        }
    }
    check_writes(delivery, first_ending)
}

fn check_clean(model: &Model, stream: &Stream, end: &Read) -> Verdict {
    let (reader, at) = (model.name(&model.holds[end.hold]), end.during.to);
    if stream.kind == Kind::Datagrams {
        return breach(Broken::EarlyEnd, at, format!("{reader} read the end of a datagram socket"));
    }
    let mut writers = model.holds_of(&stream.writers);
    if writers.clone().all(|writer| writer.asked > at) {
        return breach(
            Broken::EarlyEnd,
            at,
            format!("{reader} read the end before any writer came"),
        );
    }
    // A named pipe may end while another writer is still opening it.
    let counted = |writer: &Hold| if writer.adrift { writer.asked } else { writer.opened };
    let open = writers.find(|writer| {
        counted(writer) < at && writer.opened != NEVER && !writer.may_have_closed(at + model.skew)
    });
    let Some(writer) = open else { return Ok(()) };
    let lost = [writer, &model.holds[end.hold]]
        .iter()
        .any(|hold| may_be_lost(&Case::new(model), hold, at));
    let broken = if lost { Broken::CrashLookedClean } else { Broken::EarlyEnd };
    breach(
        broken,
        at,
        format!("{reader} read a clean end, but {} had not closed", model.name(writer)),
    )
}

fn check_writes(delivery: &Delivery, first_ending: Nanos) -> Verdict {
    let Delivery { model, stream, .. } = delivery;
    let (mut broken_at, mut passed) = (FxHashMap::default(), 0);
    for (write, fate) in stream.writes.iter().zip(&delivery.fates) {
        let (hold, began) = (&model.holds[write.hold], write.during.from);
        let told = hold.told_lost.min(broken_at.get(&write.hold).copied().unwrap_or(NEVER));
        let took_effect = write.is_saved() || fate.bytes > 0;
        if took_effect && began > told {
            let evidence =
                format!("{write}, though {} failed at {}", model.name(hold), Seconds(told));
            return breach(Broken::ErrorNotFinal, began, evidence);
        }
        if took_effect && began > first_ending + model.skew && !hold.outside {
            let evidence = format!("{write}, though the stream ended at {}", Seconds(first_ending));
            return breach(Broken::AfterEnd, began, evidence);
        }
        if write.failure() == Some(Failure::BrokenPipe) {
            broken_at.entry(write.hold).or_insert(write.during.to);
        }
        passed += if fate.read.is_some() { write.passed as usize } else { 0 };
        if passed > stream.passed {
            return breach(
                Broken::PartialWrite,
                began,
                format!("{write}, came without its descriptors"),
            );
        }
    }
    Ok(())
}
