//! Keeping the parts of a mapping able to join again, after `mprotect` or `mlock` has split it.
//!
//! The kernel joins two areas only if their first pages were written while they were one, and `mremap`
//! takes one area only. CRIU maps all areas before it fills any, so those that are alike are one by then.
//! The target therefore takes their differences in access and locking out of the image, and the program
//! puts those back once it is restored.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;

use bytes::BufMut;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::file_table::{MAGIC_BYTES, entries};
use super::images::Images;
use super::mapping::{Mapping, PrivateArea};
use super::threads::Threads;
use driftline_twin::trace::Thread;
use driftline_twin::{pages_of_file, procfs};

/// The field of CRIU's `mm_entry` that has the areas.
const AREAS_TAG: u32 = 14;
const READ_WRITE: u32 = (libc::PROT_READ | libc::PROT_WRITE) as u32;

/// By process, in the order of their addresses.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Splits(BTreeMap<Thread, Vec<Part>>);

#[derive(Clone, Serialize, Deserialize)]
struct Part {
    range: Range<u64>,
    /// As `mprotect` takes it, unless that is reading and writing.
    access: Option<u64>,
    lock: Option<Lock>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Lock {
    Now,
    OnFault,
}

impl Splits {
    pub(crate) fn note(&mut self, process: Thread, area: &PrivateArea) {
        // Other areas have never been writable, and would be charged to the machine's commit limit.
        let was_writable = area.has("ac") || area.has("nr");
        let access = Some(area.access).filter(|&it| was_writable && it != u64::from(READ_WRITE));
        // Older kernels have no letters for this flag.
        let is_lazy = area.has("lf") || area.has("??");
        let lock = area.has("lo").then_some(if is_lazy { Lock::OnFault } else { Lock::Now });
        if access.is_some() || lock.is_some() {
            self.0.entry(process).or_default().push(Part {
                range: area.range.clone(),
                access,
                lock,
            });
        }
    }

    /// Makes each part like its neighbours in the image. Threads wait at `places`, so those stay executable.
    pub(crate) fn level(&self, images: &Images, places: &[u64]) -> io::Result<()> {
        for (process, parts) in &self.0 {
            let name = format!("mm-{}.img", process.0);
            let image = images.read(&name)?;
            let mut mended = image.get(..MAGIC_BYTES).unwrap_or_default().to_vec();
            for entry in entries(&image)? {
                let entry = level_areas(entry, parts, places)?;
                mended.put_u32_ne(entry.len() as u32);
                mended.extend(entry);
            }
            File::from(images.open(&name, OFlags::WRONLY)?).write_all(&mended)?;
        }
        Ok(())
    }

    /// The threads must be held.
    pub(crate) fn restore(&self, threads: &mut Threads) -> io::Result<()> {
        for (&process, parts) in &self.0 {
            let split = threads.inject(process, |it| {
                for Part { range, access, lock } in parts {
                    let size = range.end.wrapping_sub(range.start);
                    let call = |number, last| it.call(number, &[range.start, size, last]);
                    access.map(|access| call(libc::SYS_mprotect, access)).transpose()?;
                    lock.map(|_| call(libc::SYS_mlock2, libc::MLOCK_ONFAULT.into())).transpose()?;
                    if *lock == Some(Lock::Now) {
                        let uncopied = uncopied_pages(process, range)?;
                        // This fails for an area that cannot be read, and has locked it all the same.
                        call(libc::SYS_mlock2, 0).ok();
                        for Range { start, end } in uncopied {
                            let advice = libc::MADV_DONTNEED_LOCKED as u64;
                            it.call(libc::SYS_madvise, &[start, end - start, advice])?;
                        }
                    }
                }
                Ok(())
            });
            split.map_err(|error| {
                io::Error::other(format!("the target cannot lock or protect its memory ({error})"))
            })?;
        }
        Ok(())
    }
}

/// Those of a part that locking it would cut off from their file.
fn uncopied_pages(process: Thread, part: &Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let maps = procfs::read(format!("/proc/{}/maps", process.0))?;
    let is_it = |it: Mapping| it.range.contains(&part.start) && it.access.contains('w');
    if Mapping::all_in(&maps).any(is_it) { pages_of_file(process, part) } else { Ok(Vec::new()) }
}

/// Copies an `mm_entry`, with fields that are not known here.
fn level_areas(mut rest: &[u8], parts: &[Part], places: &[u64]) -> io::Result<Vec<u8>> {
    let mut mended = Vec::new();
    while !rest.is_empty() {
        let (field, (tag, kind)) = (rest, decode_key(&mut rest)?);
        if tag != AREAS_TAG {
            skip_field(kind, tag, &mut rest, DecodeContext::default())?;
            mended.extend(&field[..field.len() - rest.len()]);
            continue;
        }
        let mut encoded = Vec::new();
        prost::encoding::bytes::merge(kind, &mut encoded, &mut rest, DecodeContext::default())?;
        let mut area = Area::decode(&encoded[..])?;
        let next = parts.get(parts.partition_point(|it| it.range.end <= area.start));
        if let Some(part) = next.filter(|it| it.range.start < area.end) {
            let is_in_use = places.iter().any(|it| (area.start..area.end).contains(it));
            if part.access.is_some() && !is_in_use {
                area.access = READ_WRITE;
            }
            area.flags &= !(libc::MAP_LOCKED as u32);
            // A later value wins over an earlier one.
            area.encode(&mut encoded)?;
        }
        prost::encoding::bytes::encode(tag, &encoded, &mut mended);
    }
    Ok(mended)
}

/// The part of CRIU's `vma_entry` that matters here.
#[derive(Message)]
struct Area {
    #[prost(uint64, required, tag = 1)]
    start: u64,
    #[prost(uint64, required, tag = 2)]
    end: u64,
    #[prost(uint32, required, tag = 5)]
    access: u32,
    #[prost(uint32, required, tag = 6)]
    flags: u32,
}
