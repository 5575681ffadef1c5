//! Whether to look for an answer for a moment, in place of sleeping until it comes.
//!
//! A program that writes and waits costs four wake-ups a write, and they are most of its wait. So its daemons and
//! its library stay awake, but only while answers come that soon, and only on a core that nobody else wants.

use std::time::{Duration, Instant};

/// A yield that takes this long has let another task run.
const YIELD_TAKEN: Duration = Duration::from_micros(500);
/// A thread that sleeps would have got that core back sooner, so it sleeps for this long.
const RESPITE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Spin {
    pub most: Duration,
    /// A moving average of how long answers have taken to come.
    usual_wait: Duration,
    respite_until: Instant,
}

impl Spin {
    pub fn new(most: Duration) -> Self {
        Self { most, usual_wait: most, respite_until: Instant::now() }
    }

    /// `look` is told whether it may sleep, and says whether anything has come.
    pub fn wait<E>(&mut self, mut look: impl FnMut(bool) -> Result<bool, E>) -> Result<(), E> {
        let began = Instant::now();
        let worthwhile = self.usual_wait < self.most && self.respite_until <= began;
        if !(worthwhile && self.spin(began, &mut look)?) {
            look(true)?;
        }
        self.usual_wait = (3 * self.usual_wait + began.elapsed().min(2 * self.most)) / 4;
        Ok(())
    }

    fn spin<E>(
        &mut self,
        began: Instant,
        look: &mut impl FnMut(bool) -> Result<bool, E>,
    ) -> Result<bool, E> {
        loop {
            let (has_come, now) = (look(false)?, Instant::now());
            if has_come || now - began >= self.most {
                return Ok(has_come);
            }
            // The kernel may have put the very task that we have just woken on this core.
            std::thread::yield_now();
            if now.elapsed() >= YIELD_TAKEN {
                self.respite_until = now + RESPITE;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Says whether its first look might have slept.
    fn sleeps_at_once(spin: &mut Spin, takes: Duration) -> bool {
        let mut first = None;
        let look = |may_sleep| {
            first.get_or_insert(may_sleep);
            std::thread::sleep(takes);
            Ok::<_, ()>(true)
        };
        spin.wait(look).unwrap();
        first.unwrap()
    }

    #[test]
    fn it_stays_awake_only_once_answers_have_come_soon() {
        let mut patient = Spin::new(Duration::from_secs(3600));
        assert!(sleeps_at_once(&mut patient, Duration::ZERO));
        assert!(!sleeps_at_once(&mut patient, Duration::ZERO));
        for most in [Duration::ZERO, Duration::from_micros(10)] {
            let mut spin = Spin::new(most);
            assert!((0..4).all(|_| sleeps_at_once(&mut spin, 2 * most)));
        }
    }
}
