//! Real packet drops between members. The contestants still reach every member, on both sides.

use std::env;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use crate::faults::generation_outlives;
use crate::named;
use crate::rig::Rig;

pub const TESTS: &[(&str, fn())] = named![
    a_member_that_is_cut_from_the_leader_alone,
    a_member_restarts_while_the_leader_is_isolated,
    an_isolated_leader_is_replaced_and_returns,
    a_new_generation_is_founded_across_from_the_old,
];

const INSIDE: &str = "DRIFTLINE_TEST_IN_OWN_NETWORK";

/// Runs the test in a new process, in namespaces where it may filter packets and mount.
pub fn in_own_network(name: &str, test: fn()) {
    if env::var_os(INSIDE).is_some() {
        run(Command::new("ip").args(["link", "set", "lo", "up"]));
        nft("add table ip test; add chain ip test input { type filter hook input priority 0; }");
        return test();
    }
    // In a user namespace members cannot raise their priority, and those of other tests would starve
    // them. Where it cannot be raised here either, `nice` goes on without.
    let mut again = Command::new("nice");
    again.args(["-n", "-20", "unshare"]);
    again.args(["--map-root-user", "--net", "--mount"]).arg(env::current_exe().unwrap());
    let path = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default());
    run(again.args(["--exact", name]).env(INSIDE, "1").env("PATH", path));
}

pub fn run(command: &mut Command) {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [out, err] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{command:?} failed:\n{out}\n{err}");
}

fn nft(rules: &str) {
    run(Command::new("nft").arg(rules));
}

/// Drops what the first members send to the second.
fn cut_one_way(rig: &Rig, from: &[usize], to: &[usize]) {
    let [from, to] = [from, to].map(|seats| {
        let addresses = seats.iter().map(|&seat| rig.addresses[seat].ip().to_string());
        addresses.collect::<Vec<_>>().join(",")
    });
    nft(&format!("add rule ip test input ip saddr {{ {from} }} ip daddr {{ {to} }} drop"));
}

fn cut(rig: &Rig, one: &[usize], other: &[usize]) {
    cut_one_way(rig, one, other);
    cut_one_way(rig, other, one);
}

fn heal() {
    nft("flush chain ip test input");
}

/// All the seats, starting with the leader's.
fn leader_first<const N: usize>(rig: &mut Rig) -> [usize; N] {
    let leader = rig.members().leader();
    std::array::from_fn(|place| (leader + place) % N)
}

fn an_isolated_leader_is_replaced_and_returns() {
    assert!(generation_outlives(3, |rig, contest| {
        for cut in [cut, cut_one_way] {
            let [leader, others @ ..] = leader_first::<3>(rig);
            cut(rig, &[leader], &others);
            contest.await_progress();
            assert_eq!(rig.generation_at(leader), None, "it serves alone");
            heal();
            rig.await_members(0..3);
        }
    }));
}

fn a_member_that_is_cut_from_the_leader_alone() {
    assert!(generation_outlives(3, |rig, contest| {
        let [leader, cut_off, _] = leader_first(rig);
        cut(rig, &[leader], &[cut_off]);
        // Long enough for it to give up its vote and try to join anew.
        sleep(Duration::from_secs(14));
        contest.await_progress();
        heal();
    }));
}

fn a_member_restarts_while_the_leader_is_isolated() {
    assert!(generation_outlives(3, |rig, contest| {
        let [leader, restarted, other] = leader_first(rig);
        cut(rig, &[leader], &[restarted, other]);
        rig.members().kill(restarted);
        rig.members().run(restarted);
        // Each survey takes two seconds to fail, which leaves a founding time enough.
        let seats = [leader, restarted, other];
        assert_eq!(seats.map(|seat| rig.generation_at(seat)), [None; 3], "one vote serves");
        heal();
        contest.await_progress();
    }));
}

fn a_new_generation_is_founded_across_from_the_old() {
    assert!(!generation_outlives(5, |rig, contest| {
        let seats = leader_first::<5>(rig);
        let (old_side, new_side) = seats.split_at(2);
        cut(rig, old_side, new_side);
        for &seat in new_side {
            rig.members().kill(seat);
            rig.members().wipe_disk(seat);
            rig.members().run(seat);
        }
        let new = rig.await_members(new_side.iter().copied());
        contest.await_progress();
        assert!(old_side.iter().all(|&seat| rig.generation_at(seat).is_none()), "both sides serve");
        heal();
        assert_eq!(rig.await_members(0..5), new, "the old side upset the new generation");
    }));
}
