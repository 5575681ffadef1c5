//! A member whose disk is full. Each test has mounts of its own.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use driftline_arbiter::register::Expect;
use rustix::process::Signal;

use crate::faults::generation_outlives;
use crate::named;
use crate::partitions::run;
use crate::register::{list, set};
use crate::rig::{Rig, eventually};

pub const TESTS: &[(&str, fn())] = named![
    a_member_without_room_for_a_log_waits,
    a_member_without_room_for_a_directory_waits,
    a_disk_of_unlimited_size_has_room,
    full_disks_close_the_register_until_there_is_room,
];

fn a_member_without_room_for_a_log_waits() {
    a_member_waits_for_room("size=8m,nr_inodes=1000");
}

/// The root and the lock take one inode each.
fn a_member_without_room_for_a_directory_waits() {
    a_member_waits_for_room("size=512m,nr_inodes=2");
}

/// Such a file system says that it has no blocks, and so none that are free.
fn a_disk_of_unlimited_size_has_room() {
    assert!(generation_outlives(3, |rig, _| {
        let (seat, disk) = (1, rig.members().disk(1));
        rig.members().kill(seat);
        run(Command::new("mount").args(["-t", "tmpfs", "-o", "size=0", "tmpfs"]).arg(&disk));
        rig.members().run(seat);
        rig.await_members(0..3);
        let etcd = rig.members().etcd_pid(seat);
        rig.members().signal_etcd(seat, Signal::KILL);
        eventually("it is replaced", || {
            rig.members().etcd_pid(seat).filter(|&it| Some(it) != etcd)
        });
        rig.await_members(0..3);
        run(Command::new("umount").arg("--lazy").arg(&disk));
    }));
}

fn full_disks_close_the_register_until_there_is_room() {
    let mut rig = Rig::etcd(3);
    let disks = [0, 1, 2].map(|seat| rig.members().disk(seat));
    rig.stop();
    for disk in &disks {
        run(Command::new("mount").args(["-t", "tmpfs", "-o", "size=256m", "tmpfs"]).arg(disk));
    }
    rig.start_again();
    rig.await_members(0..3);
    // etcd starts in this room, and would run out of it later.
    assert!(rig.survey().disk_trouble.is_some_and(|it| it.contains("needs 512")));
    let node = rig.node("a");
    node.operate(set("early", Expect::Any, b""));
    // Only the register's saves are to fail, and not etcd's own writes.
    for disk in &disks {
        run(Command::new("mount").args(["-o", "remount,nr_inodes=100"]).arg(disk));
    }
    let fill = |disk: &PathBuf| {
        let make = |number: u32| fs::write(disk.join(format!("filler{number}")), "").is_ok();
        (0..).take_while(|&it| make(it)).count()
    };
    let reason = eventually("it refuses", || {
        disks.iter().for_each(|it| _ = fill(it));
        node.call(set("late", Expect::Any, b""))
            .err()
            .map(|it| it.to_string())
            .filter(|it| it.contains("closed"))
    });
    assert!(reason.contains("No space left"), "{reason}");
    let survey = rig.survey();
    assert!(
        survey.register_closed.is_some()
            && survey.disk_trouble.as_ref().is_some_and(|it| !it.contains("needs 512")),
        "{survey:?}"
    );
    for disk in &disks {
        run(Command::new("mount").args(["-o", "remount,nr_inodes=1000"]).arg(disk));
    }
    node.operate(set("late", Expect::Any, b""));
    assert_eq!(list(&node).len(), 2);
    disks.iter().for_each(|disk| run(Command::new("umount").arg("--lazy").arg(disk)));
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
