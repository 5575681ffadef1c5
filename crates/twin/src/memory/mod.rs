//! Bringing a twin's mappings and pages up to date.
//!
//! No call is replayed. The original's areas are compared with the twin's, and so are the pages that it
//! *owns*, which are neither a file's nor the zero page. A page is sent unless it was sent before and is
//! still write-protected. One that is no longer owned is dropped.

mod area;
mod landmarks;
mod pagemap;
mod ranges;
mod receiver;
mod runs;
mod segments;
mod sender;
mod tracker;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::area::Map;
use self::landmarks::Landmarks;
pub(crate) use self::ranges::Ranges;
pub(crate) use self::receiver::Receiver;
pub(crate) use self::segments::{SegmentSizes, Segments, survey_segments};
pub(crate) use self::sender::Sender;
pub(crate) use self::tracker::Tracker;

pub(crate) const PAGE: u64 = 4096;

/// What a twin's process is to have mapped.
#[derive(Serialize, Deserialize)]
pub(crate) struct Layout {
    map: Map,
    landmarks: Landmarks,
    /// What stays of the last layout, with its pages.
    kept: Ranges,
    /// Those of its pages that the original no longer owns.
    dropped: Ranges,
    /// The pages of files that the original has used, and for which the twin should not have to wait.
    warm: Ranges,
}

fn size(range: &Range<u64>) -> u64 {
    range.end.saturating_sub(range.start)
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
