//! A large cluster, in which the suspicion of all nodes meets at a few that have fallen behind.

use driftline_mesh::CROWD_MEMBERS_MIN;
use driftline_mesh::PeerEvent::Lost;
use driftline_sim::{Fault, Impairment, MS, Machine, Meshes, Micros, SECOND, Traffic};

use crate::mesh::{cluster, has_lost, others, run};

/// Each of 200 writers has links to the same thirteen readers. None of them is a witness.
struct Crowd {
    m: Meshes,
    writers: Vec<Machine>,
    readers: Vec<Machine>,
}

impl Crowd {
    fn new() -> Self {
        let m = cluster(CROWD_MEMBERS_MIN as usize);
        let (writers, readers) = (others(&m)[100..300].to_vec(), others(&m)[300..313].to_vec());
        let mut crowd = Self { m, writers, readers };
        crowd.write_for(3);
        crowd
    }

    /// Returns how many probes, answers, knocks and dials a writer has sent in that time, on average.
    fn write_for(&mut self, seconds: u64) -> u64 {
        let Self { m, writers, readers } = self;
        let sent = |m: &Meshes| writers.iter().map(|&it| m.packets_sent(it).probing).sum::<u64>();
        let before = sent(m);
        for _ in 0..seconds {
            for &writer in writers.iter() {
                readers.iter().for_each(|&reader| m.send(writer, reader, 8).unwrap());
            }
            run(m, SECOND);
        }
        assert_eq!(m.events.iter().find(|it| it.3 == Lost), None, "a living node was given up");
        (sent(m) - before) / writers.len() as u64
    }

    fn all_have_lost(&self, reader: Machine) -> bool {
        self.writers.iter().all(|&writer| has_lost(&self.m, writer, reader))
    }
}

#[test]
fn peers_whose_main_loops_lag_are_seldom_asked_and_their_death_is_still_seen_in_time() {
    let mut crowd = Crowd::new();
    for &reader in &crowd.readers {
        crowd.m.strike(Fault::Starve(reader, 9 * SECOND));
    }
    crowd.write_for(5);
    let sent = crowd.write_for(15);
    assert!(sent <= 15 * 10, "a writer sent {sent}");
    crowd.m.strike(Fault::PowerLoss(crowd.readers[0]));
    run(&mut crowd.m, 5 * SECOND);
    assert!(crowd.all_have_lost(crowd.readers[0]));
}

/// Returns how much a writer sends in a second, once it has had time to notice the queue.
fn behind_a_queue(delay: Micros, loss_percent: u8) -> u64 {
    let mut crowd = Crowd::new();
    for &reader in &crowd.readers {
        let queue = Impairment { delay, loss_percent, bytes_per_second: 0 };
        crowd.m.strike(Fault::Slow(reader, queue));
    }
    crowd.write_for(5);
    crowd.write_for(15) / 15
}

#[test]
fn peers_behind_a_deep_queue_are_seldom_asked_and_not_lost() {
    for (delay, loss_percent, most) in [(400 * MS, 0, 4), (700 * MS, 10, 30)] {
        let sent = behind_a_queue(delay, loss_percent);
        assert!(sent <= most, "a writer sent {sent} a second");
    }
}

/// An open defect, asserted to fail: the few probes that a crowded node sends can all be dropped.
#[test]
#[should_panic(expected = "a living node was given up")]
fn nor_are_they_lost_if_it_is_deeper_and_drops_a_fifth_of_all_packets() {
    behind_a_queue(1_200 * MS, 20);
}

#[test]
fn the_late_answers_of_a_peer_that_was_paused_put_off_no_other_loss() {
    let mut crowd = Crowd::new();
    let pause = crowd.m.strike(Fault::Pause(crowd.readers[0]));
    crowd.m.strike(Fault::PowerLoss(crowd.readers[1]));
    run(&mut crowd.m, 3 * SECOND);
    crowd.m.heal(pause);
    run(&mut crowd.m, 2 * SECOND);
    assert!(crowd.all_have_lost(crowd.readers[1]));
}

/// Their answers say that they have read what came after the frames, and the next probe is seconds away.
#[test]
fn lagging_peers_are_not_given_up_while_their_stuck_links_leave_them_alone() {
    let mut crowd = Crowd::new();
    crowd.writers.truncate(60);
    for &reader in &crowd.readers {
        crowd.m.strike(Fault::Starve(reader, 6 * SECOND));
    }
    let (from, to) = (crowd.writers.clone(), crowd.readers.clone());
    crowd.m.strike(Fault::Cut { from, to, one_way: false, traffic: Traffic::Links });
    crowd.write_for(30);
}
