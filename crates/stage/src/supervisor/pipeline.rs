//! Whether a program's processes form a pipeline, and whether a part of that is missing. See `hosted::rehearsal`.

use std::io;

use driftline_codec::New;
use rustix::fs::{FileType, fstat};

use super::Warden;
use super::plumbing::is_broken;
use crate::moving::holdings::duplicate;
use crate::protocol::leash::{FromWarden, Pipeline};

impl Warden {
    pub(super) fn inspect_pipeline(&mut self, new: New<51>) -> io::Result<()> {
        let outputs = self.cell.processes()?.filter_map(|pid| duplicate(pid, 1).ok());
        let pipes = outputs.filter(|it| {
            fstat(it).is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == FileType::Fifo)
        });
        let states =
            pipes.map(|it| if is_broken(&it) { Pipeline::Broken } else { Pipeline::Whole });
        self.tell(&FromWarden::Pipeline(new, states.max().unwrap_or(Pipeline::None)))
    }
}
