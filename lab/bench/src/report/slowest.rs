//! Lists the slowest writes, so that they can be held against a trace of the scheduler.

use std::io::{self, BufWriter, Write};

use super::{Run, Writes};

/// Those that were delivered, and waited at least the p99 of all writes or, if they met a move, of those.
pub fn list(run: &Run, writes: &Writes, into: impl Write) -> io::Result<()> {
    let mut into = BufWriter::new(into);
    writeln!(into, "group,meets_move,writer,reader,due,called,read,frozen")?;
    for (slot, write) in run.top_level_writes() {
        let Some(read) = write.delivered() else { continue };
        let wait_us = read.saturating_sub(write.due).div_ceil(1_000);
        let reaches = |p99: Option<u64>| p99.is_some_and(|p99| wait_us >= p99);
        if reaches(writes.wait.p99) || write.meets_move && reaches(writes.wait_meeting_move.p99) {
            let group = run.workload.groups[slot.group].name.replace('"', "\"\"");
            let meets = u8::from(write.meets_move);
            let [writer, reader] = write.nodes.map(|node| node.0);
            let (due, called, frozen) = (write.due, write.called, write.frozen);
            writeln!(into, "\"{group}\",{meets},{writer},{reader},{due},{called},{read},{frozen}")?;
        }
    }
    into.flush()
}
