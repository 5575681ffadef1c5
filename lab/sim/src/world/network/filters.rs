//! A script's hold on particular frames.

use crate::world::env::{Env, HostId, Machine};

/// Picks out frames on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Frames {
    /// As `Frame::kind` gives it, or [`Frames::ANY`].
    pub kind: &'static str,
    pub from: Option<Machine>,
    pub to: Option<Machine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Treatment {
    /// The frame waits, and so does all that is behind it on its link. To the mesh this is a slow
    /// reader, and no stall.
    Hold,
    /// The frame vanishes from a link that stays open, which no real link does. The reset that is
    /// owed comes when the script asks for it, or at its end.
    Drop,
}

impl Frames {
    pub const ANY: &str = "any frame";

    pub fn from(self, machine: Machine) -> Self {
        Self { from: Some(machine), ..self }
    }

    pub fn to(self, machine: Machine) -> Self {
        Self { to: Some(machine), ..self }
    }

    pub(crate) fn matches(&self, kind: &str, from: Machine, to: Machine) -> bool {
        (self.kind == kind || self.kind == Self::ANY)
            && self.from.is_none_or(|m| m == from)
            && self.to.is_none_or(|m| m == to)
    }

    pub(super) fn catches(&self, env: &Env, kind: &str, from: HostId, to: HostId) -> bool {
        self.matches(kind, env.hosts[from].machine, env.hosts[to].machine)
    }
}
