//! What a node keeps for each user: how many processes they have here, and their turns to move.

use std::collections::VecDeque;

use driftline_core::{Input, Shares};
use rustc_hash::FxHashMap;

use super::busy::Busy;
use super::{Owner, Users};

/// Few moves leave a node at a time, and a user's program can make its own slow.
const MOVES_AT_ONCE: usize = 2;
/// Part of the reason for refusing a process whose user has as many on the node as the quota allows.
pub const AT_THE_QUOTA: &str = "is at the quota of";

pub struct Tenants {
    pub users: Users,
    pub(crate) busy: Busy,
    pub bytes: Shares,
    places: Shares,
    places_taken: usize,
    /// Only those with a quota, and with something here.
    tenants: FxHashMap<u32, Tenant>,
}

/// Whom a place is for.
#[derive(Clone, Copy)]
pub(crate) enum Place {
    /// A job's. If the place `is_owed`, no quota refuses it.
    Keeper {
        is_owed: bool,
    },
    Other,
}

#[derive(Default)]
struct Tenant {
    processes: usize,
    /// How many of those keep jobs.
    keepers: usize,
    moves: usize,
    waiting_moves: VecDeque<Input>,
}

impl Tenants {
    pub fn new(users: Users, processes_max: usize, bytes_max: u64) -> Self {
        let places = Shares::of(processes_max as u64);
        Self {
            users,
            busy: Busy::default(),
            bytes: Shares::of(bytes_max),
            places,
            places_taken: 0,
            tenants: FxHashMap::default(),
        }
    }

    /// Whether the user may have one more process, besides `promised` that are not counted yet.
    ///
    /// Keepers never take the last place, since only a command can read their jobs and remove them.
    pub fn check_place(&self, user: &Owner, promised: usize) -> Result<(), String> {
        let counted = self.users.quota.processes.saturating_sub(1);
        let held = |it: &Tenant| it.processes - it.keepers.saturating_sub(counted);
        self.check_room(user, self.tenants.get(&user.uid).map_or(0, held), promised)
    }

    fn check_room(&self, user: &Owner, held: usize, promised: usize) -> Result<(), String> {
        match self.users.quota_of(user).map(|quota| quota.processes) {
            Some(max) if held + promised >= max => {
                Err(format!("user {} {AT_THE_QUOTA} {max} processes on this node", user.uid))
            }
            Some(_) if !self.places.has_one_for(held + promised, self.places_taken + promised) => {
                Err(format!("the node's users have {} processes already", self.places_taken))
            }
            _ => Ok(()),
        }
    }

    /// Says whether it was counted, and so must be given back.
    pub(crate) fn take_place(&mut self, user: &Owner, place: Place) -> Result<bool, String> {
        if self.users.is_admin(user) {
            return Ok(false);
        }
        let held = self.tenants.get(&user.uid).map_or(0, |tenant| tenant.processes);
        match place {
            Place::Keeper { is_owed: true } => {}
            Place::Keeper { is_owed: false } => self.check_room(user, held, 0)?,
            Place::Other => self.check_place(user, 0)?,
        }
        self.change(user.uid, |tenant| {
            tenant.processes += 1;
            tenant.keepers += usize::from(matches!(place, Place::Keeper { .. }));
        });
        self.places_taken += 1;
        Ok(true)
    }

    pub(crate) fn give_back_place(&mut self, uid: u32, place: Place) {
        self.change(uid, |tenant| {
            tenant.processes -= 1;
            tenant.keepers -= usize::from(matches!(place, Place::Keeper { .. }));
        });
        self.places_taken -= 1;
    }

    pub fn has_many_moves_waiting(&self, uid: u32) -> bool {
        self.tenants
            .get(&uid)
            .is_some_and(|it| it.waiting_moves.len() >= self.users.quota.processes)
    }

    /// Returns the move if it may begin now.
    pub fn queue_move(&mut self, uid: u32, begin: Input) -> Option<Input> {
        self.change(uid, |tenant| {
            tenant.waiting_moves.push_back(begin);
            tenant.next_move()
        })
    }

    /// Returns the move that may begin in its place.
    pub fn end_move(&mut self, uid: u32) -> Option<Input> {
        self.change(uid, |tenant| {
            tenant.moves -= 1;
            tenant.next_move()
        })
    }

    fn change<T>(&mut self, uid: u32, change: impl FnOnce(&mut Tenant) -> T) -> T {
        let tenant = self.tenants.entry(uid).or_default();
        let result = change(tenant);
        if tenant.processes == 0 && tenant.moves == 0 {
            self.tenants.remove(&uid);
        }
        result
    }
}

impl Tenant {
    fn next_move(&mut self) -> Option<Input> {
        let begin = self.waiting_moves.pop_front_if(|_| self.moves < MOVES_AT_ONCE)?;
        self.moves += 1;
        Some(begin)
    }
}
