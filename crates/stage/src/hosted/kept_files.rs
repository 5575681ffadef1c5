//! Having the warden keep what a program has left in its temporary directory, before the program's exit is told.

use std::io;
use std::os::fd::OwnedFd;

use serde::{Deserialize, Serialize};

use super::line::Line;
use crate::Report;
use crate::files::safekeeping::KeepSwitch;
use crate::protocol::leash::{Leash, Left, ToWarden};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeptFiles {
    #[serde(skip)]
    switch: Option<KeepSwitch>,
    step: Step,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
enum Step {
    #[default]
    Unasked,
    Asked,
    Done,
}

impl KeptFiles {
    pub fn on_switch(&mut self, file: Option<OwnedFd>) {
        self.switch = file.map(|it| KeepSwitch(it.into()));
    }

    /// Takes over the switch of the job that has built the program's twin.
    pub fn succeed(&mut self, forerunner: Self) {
        self.switch = forerunner.switch;
    }

    /// Whether the files are to stay on this machine if the warden dies before it has kept them.
    pub fn set_wanted(&self, is_wanted: bool) {
        self.switch.iter().for_each(|it| it.set(is_wanted));
    }

    /// Only the first call does anything.
    pub fn ask(&mut self, leash: &Leash) -> io::Result<()> {
        if self.step == Step::Unasked {
            self.step = Step::Asked;
            leash.send(&ToWarden::KeepFiles, &[])?;
        }
        Ok(())
    }

    pub fn on_answer(&mut self, Left { notes, loss, is_final }: Left, line: &mut Line) {
        self.step = Step::Done;
        self.switch.take_if(|_| is_final).inspect(|it| it.set(false));
        let reports = notes.into_iter().map(Report::LeftFiles).chain(loss.map(Report::Loss));
        reports.for_each(|it| line.tell(it));
    }

    pub fn is_done(&self) -> bool {
        self.step == Step::Done
    }
}
