//! A member whose disk is full. Each test has mounts of its own.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use crate::faults::generation_outlives;
use crate::named;
use crate::partitions::run;
use crate::rig::eventually;

pub const TESTS: &[(&str, fn())] =
    named![a_member_without_room_for_a_log_waits, a_member_without_room_for_a_directory_waits,];

fn a_member_without_room_for_a_log_waits() {
    a_member_waits_for_room("size=8m,nr_inodes=1000");
}

/// The root and the lock take one inode each.
fn a_member_without_room_for_a_directory_waits() {
    a_member_waits_for_room("size=512m,nr_inodes=2");
}

fn a_member_waits_for_room(options: &str) {
    assert!(generation_outlives(3, |rig, contest| {
        let members = rig.members();
        let (seat, disk) = (1, members.disk(1));
        members.kill(seat);
        run(Command::new("mount").args(["-t", "tmpfs", "-o", options, "tmpfs"]).arg(&disk));
        let earlier = members.logged(seat, "starts afresh");
        members.run(seat);
        let failures = eventually("its first etcd has failed", || {
            members.assert_running();
            Some(members.logged(seat, "starts afresh")).filter(|&count| count > earlier)
        });
        sleep(Duration::from_secs(3));
        contest.await_progress();
        members.assert_running();
        assert_eq!(members.logged(seat, "starts afresh"), failures, "it does not rest");
        assert_eq!(members.logged(seat, "waits for room"), 1);
        run(Command::new("mount").args(["-o", "remount,size=512m,nr_inodes=1000"]).arg(&disk));
        rig.await_members(0..3);
        // So that its directory can be removed.
        run(Command::new("umount").arg("--lazy").arg(&disk));
    }));
}
