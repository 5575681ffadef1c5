//! Measures the arbiter on real processes: `cargo bench -p driftline-arbiter [-- PART]`, where the
//! parts are `latency`, `failover`, `recovery` and `crowd`.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/arbiter/rig/mod.rs"]
mod rig;

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use driftline_arbiter::{Client, ClientConfig, Entry, Event};
use driftline_core::{Answer, NodeId};
use rig::{Members, Node, Rig, question};
use rustix::process::{Pid, Signal};

const TRIALS: u64 = 10;
const CROWD: usize = 2000;

fn main() {
    rig::become_member_if_asked();
    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let parts: [(&str, fn()); 4] =
        [("latency", latency), ("failover", failover), ("recovery", recovery), ("crowd", crowd)];
    for (name, part) in parts {
        if wanted.as_ref().is_none_or(|wanted| wanted == name) {
            part();
        }
    }
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [min, p50, p99, max] = [0, 50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    let count = times.len();
    println!("{what}: n {count}, min {min:.2?}, p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?}");
}

/// How long until the node has a verdict on a new question, in whatever era is current.
fn verdict(node: &mut Node) -> Duration {
    let began = Instant::now();
    let serial = getrandom::u64().unwrap();
    while node.insist(question(node.era.unwrap(), serial)) == Answer::Refused {}
    began.elapsed()
}

fn nodes(rig: &Rig, count: usize) -> Vec<Node> {
    (0..count).map(|index| rig.node(&format!("n{index}"))).collect()
}

/// Runs `work` for all the nodes at once.
fn together<T: Send>(nodes: &mut [Node], work: fn(&mut Node) -> T) -> Vec<T> {
    scope(|scope| {
        let threads: Vec<_> =
            nodes.iter_mut().map(|node| scope.spawn(move || work(node))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

fn both_kinds(measure: impl Fn(&str, Rig)) {
    measure("embedded", Rig::embedded());
    measure("etcd", Rig::etcd(3));
}

fn latency() {
    both_kinds(|kind, rig| {
        for count in [1, 32] {
            let (mut nodes, began) = (nodes(&rig, count), Instant::now());
            let ask = |node: &mut Node| (0..2000).map(|_| verdict(node)).collect::<Vec<_>>();
            let times = together(&mut nodes, ask).concat();
            let rate = times.len() as f64 / began.elapsed().as_secs_f64();
            report(&format!("verdict, {kind}, {count} asking, {rate:.0}/s"), times);
        }
    });
}

fn failover() {
    for (fault, signal) in [("killed", Signal::KILL), ("paused", Signal::STOP)] {
        let trial = |_| {
            let mut rig = Rig::etcd(3);
            let (mut nodes, leader) = (nodes(&rig, 12), rig.members().leader());
            rig.members().signal(leader, signal);
            together(&mut nodes, verdict)
        };
        report(&format!("verdict, leader {fault}"), (0..TRIALS).flat_map(trial).collect());
    }
}

fn recovery() {
    type Damage = fn(&Members, usize);
    let cases: [(&str, usize, Damage); 4] = [
        ("one wiped", 1, Members::wipe_disk),
        ("one with an old disk", 1, Members::restore_disk),
        ("two wiped", 2, Members::wipe_disk),
        ("all with old disks", 3, Members::restore_disk),
    ];
    for (case, count, damage) in cases {
        let trial = |_| {
            let mut rig = Rig::etcd(3);
            let mut node = rig.node("a");
            (0..count).for_each(|seat| rig.members().copy_disk(seat));
            (0..count).for_each(|seat| rig.members().kill(seat));
            (0..count).for_each(|seat| damage(rig.members(), seat));
            let began = Instant::now();
            (0..count).for_each(|seat| rig.members().run(seat));
            verdict(&mut node);
            let served = began.elapsed();
            rig.await_members(0..3);
            (served, began.elapsed())
        };
        let (served, whole) = (0..TRIALS).map(trial).unzip();
        report(&format!("{case}, from the restart to a verdict"), served);
        report(&format!("{case}, until all members serve"), whole);
    }
}

fn crowd() {
    both_kinds(|kind, mut rig| {
        let config = |index| {
            let (id, name) = (NodeId(getrandom::u64().unwrap()), format!("n{index}"));
            let credentials = rig.authority.issue(&name, &[]).unwrap();
            let address = ([127, 0, 0, 1], 1).into();
            let me = Entry {
                id,
                name,
                zone: "zone0".to_owned(),
                address,
                sign_key: [0; 32],
                give_up: Default::default(),
                certificate: Default::default(),
                duty: Default::default(),
            };
            ClientConfig { arbiter: rig.addresses.clone(), me, credentials }
        };
        let configs: Vec<_> = (0..CROWD).map(config).collect();
        let seats = 0..if kind == "etcd" { 3 } else { 0 };
        let members = |seat| [rig.members().pid(seat), rig.members().etcd_pid(seat).unwrap()];
        let (members, own): (Vec<_>, _) =
            (seats.flat_map(members).collect(), [rustix::process::getpid()]);
        let phase = |what: &str, work: &mut dyn FnMut()| {
            let (began, members_before, own_before) = (Instant::now(), cpu(&members), cpu(&own));
            work();
            let (of_members, of_own) = (cpu(&members) - members_before, cpu(&own) - own_before);
            let took = began.elapsed();
            println!("{kind}, {what}: {took:.2?}; CPU of members {of_members:?}, else {of_own:?}");
        };
        let (mut clients, mut configs) = (Vec::new(), configs.into_iter());
        phase("until all see the whole roster", &mut || {
            clients.extend(configs.by_ref().map(|config| Client::start(config, || {}).unwrap()));
            for (_, events) in &clients {
                let mut listed = 0;
                while listed < CROWD {
                    if let Event::Roster { joined, left } = events.recv().unwrap() {
                        listed += joined.len() - left.len();
                    }
                }
            }
        });
        phase("idle", &mut || sleep(Duration::from_secs(10)));
        let mebibytes: Vec<_> =
            members.iter().map(|&pid| stat(pid, 24) * 4096 / (1 << 20)).collect();
        println!("{kind}, resident MiB of each supervisor and its etcd: {mebibytes:?}");
        rig.stop();
        let began = Instant::now();
        rig.start_again();
        while rig.survey().roster.len() < CROWD {
            sleep(Duration::from_millis(50));
        }
        println!("{kind}, until all are in a new generation: {:.2?}", began.elapsed());
        // Else each would wait in turn to leave.
        rig.stop();
    });
}

fn cpu(processes: &[Pid]) -> Duration {
    Duration::from_millis(processes.iter().map(|&pid| (stat(pid, 14) + stat(pid, 15)) * 10).sum())
}

/// A field of `/proc/PID/stat`, numbered as in proc(5).
fn stat(pid: Pid, field: usize) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_nonzero())).unwrap();
    stat.rsplit_once(") ").unwrap().1.split(' ').nth(field - 3).unwrap().parse().unwrap()
}
