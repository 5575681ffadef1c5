//! How users share something of which there is only so much, such as a node's memory or the names
//! of a cluster.
//!
//! Quotas bound each user, but enough users together would take everything. So only five eighths
//! go to whoever asks first. The next quarter is for users who hold less than a small floor, and
//! the last eighth is kept for administrators, who are not counted here.

#[derive(Clone, Copy, Debug)]
pub struct Shares {
    pub capacity: u64,
    /// What a user may hold however much the others do, until the quarter for floors is used up.
    pub floor: u64,
}

impl Shares {
    /// With a floor that 64 users can have at once.
    pub fn of(capacity: u64) -> Self {
        Self { capacity, floor: capacity.div_ceil(256) }
    }

    pub fn with_floor_of_at_least(self, floor: u64) -> Self {
        Self { floor: self.floor.max(floor), ..self }
    }

    /// The most that a user may hold while all the other users hold `others` between them.
    pub fn allowance(self, others: u64) -> u64 {
        let left_below = |eighths: u64| {
            (self.capacity - self.capacity / 8 * (8 - eighths)).saturating_sub(others)
        };
        left_below(5).max(left_below(7).min(self.floor))
    }

    /// Whether a user who has `theirs` of the `all` that users hold may have one more.
    pub fn has_one_for(self, theirs: usize, all: usize) -> bool {
        (theirs as u64) < self.allowance((all - theirs) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_take_the_common_part_and_the_rest_their_floors() {
        let (shares, mut held) = (Shares::of(1024), 0);
        let mut take = || {
            let taken = shares.allowance(held).min(400);
            held += taken;
            taken
        };
        assert_eq!([take(), take()], [400, 240]);
        assert!((0..64).all(|_| take() == 4));
        assert_eq!((take(), held), (0, 896));
    }
}
