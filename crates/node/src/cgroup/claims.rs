//! Room in a pool for a program that is on its way here. Without a claim, two that arrive at once would both
//! fit, and the kernel would then kill a neighbour.
//!
//! Each arrival has a process of its own. So a claim is a lock on a range of one of the pool's files, whose offsets
//! stand for the pool's bytes up to its limit. It ends with that process, and nobody waits for one.

use std::fs::File;
use std::io;
use std::path::Path;

use super::Cgroup;
use crate::{memory, sys};

/// The offset of every pool's limit.
const LIMIT: u64 = 1 << 62;
/// One for each version of cgroups, which only the pool's maker can open. Nothing is written to them.
const LEDGERS: [&str; 2] = ["cgroup.kill", "memory.force_empty"];

/// It lasts until it is dropped.
#[derive(Default)]
pub struct Claim(Vec<File>);

impl Cgroup {
    /// Claims `bytes` in each of its pools, if they have that much. Also returns how much they had, up to `most`.
    pub fn claim(&self, bytes: u64, most: u64) -> io::Result<(u64, Claim)> {
        let (mut room, mut claim) = (most, Claim::default());
        for pool in self.memory_pools() {
            room = room.min(claim.add(&pool.path, bytes)?);
        }
        Ok((room, claim))
    }
}

impl Claim {
    /// Returns the room above what is used and what others have claimed.
    fn add(&mut self, pool: &Path, bytes: u64) -> io::Result<u64> {
        let mut room = memory::room_in(pool, LIMIT);
        let open = |name| File::options().write(true).open(pool.join(name)).ok();
        let Some(ledger) = LEDGERS.into_iter().find_map(open) else { return Ok(room) };
        while (1..=room).contains(&bytes) {
            match sys::lock_range(&ledger, LIMIT - room, bytes)? {
                Ok(()) => break,
                Err(taken_until) => room = LIMIT.saturating_sub(taken_until),
            }
        }
        self.0.push(ledger);
        Ok(room)
    }
}

/// A child that was forked meanwhile has the files too, and would keep the locks.
impl Drop for Claim {
    fn drop(&mut self) {
        self.0.iter().for_each(sys::unlock_ranges);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn those_that_arrive_at_once_do_not_count_on_the_same_room() {
        let pool = tempfile::tempdir().unwrap();
        let write = |file, text| std::fs::write(pool.path().join(file), text).unwrap();
        let claim = |bytes| {
            let mut claim = Claim::default();
            (claim.add(pool.path(), bytes).unwrap(), claim)
        };
        write("cgroup.kill", "");
        write("memory.max", "160");
        write("memory.current", "60");
        let (room, first) = claim(55);
        assert_eq!((room, claim(55).0), (100, 45));
        // What has come of the first is not counted twice.
        write("memory.current", "90");
        assert_eq!(claim(45).0, 45);
        let _inherited = first.0[0].try_clone().unwrap();
        drop(first);
        assert_eq!(claim(55).0, 70);
    }
}
