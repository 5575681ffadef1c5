//! The ends of named FIFOs that a pipeline's stages are given.
//!
//! As under a shell, a line whose stdout is a FIFO starts only once that has a reader. So no reader comes too late for
//! a line that writes nothing, and a line that is interrupted before then has never been a writer.

use anyhow::{Context, Result};
use driftline_client::{Direction, Node, Stream};
use driftline_local::Cause;

use crate::crew::{Crew, LOOK_EVERY};

/// If these are dropped, the line has failed to start, and its readers hear of a lost writer.
#[derive(Default)]
pub struct FifoEnds(Vec<(String, Direction, Stream)>);

impl FifoEnds {
    /// This command keeps them until `close`, so that each stage has the same FIFO however soon its other end is closed.
    pub fn open<'a>(
        node: &Node,
        names: impl Iterator<Item = (&'a String, Direction)>,
    ) -> Result<Self> {
        let mut ends = Self::default();
        for (name, end) in names {
            let opened = node.open_fifo(name, end);
            let stream = opened.with_context(|| format!("cannot open the FIFO `{name}`"))?;
            ends.0.push((name.clone(), end, stream));
        }
        Ok(ends)
    }

    /// A drain of this command's node ends the wait, since only a line that has started can leave that.
    pub fn await_reader(&mut self, name: &str, crew: &Crew) {
        let own = self.0.iter_mut().find(|it| it.0 == name && it.1 == Direction::Write);
        let stream = &mut own.expect("each was opened").2;
        stream.set_write_timeout(Some(LOOK_EVERY));
        // Even an empty write waits for a reader. Any other error is for the stage to meet.
        while stream.send(&[]).is_err_and(|it| it.cause() == Cause::TimedOut) {
            if crew.is_being_drained() {
                return;
            }
        }
    }

    pub fn duplicate(&self, name: &str, end: Direction) -> Result<Stream> {
        let own = self.0.iter().find(|it| it.0 == name && it.1 == end).expect("each was opened");
        own.2.duplicate().with_context(|| format!("cannot open the FIFO `{name}`"))
    }

    pub fn close(mut self) {
        self.0.clear();
    }
}

impl Drop for FifoEnds {
    fn drop(&mut self) {
        self.0.drain(..).filter(|it| it.1 == Direction::Write).for_each(|it| it.2.abort());
    }
}
