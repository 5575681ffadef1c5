//! Random creations, scalings and removals from any node, each round under another fault. After every healing, what
//! runs and what is listed must agree with what the commands said. `SERVICES_SEED` chooses another story.

use std::collections::BTreeSet;
use std::thread;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::partitions::{Machine, await_roster, cut_off};
use super::*;

crate::tests! {
    what_runs_and_what_is_listed_agree_with_what_was_confirmed,
}

const NODES: usize = 6;
/// The others have the arbiter's members.
const FAR: [usize; 3] = [3, 4, 5];
const NAMES: usize = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Isolation,
    Partition,
    Pause,
    Drain,
    OldDisks,
    EmptyDisk,
}

/// The command of a service's workers, which no other creation has, and their number.
type State = Option<(String, usize)>;

struct Name {
    name: String,
    random: StdRng,
    /// More than one after a command that could not say what it had done.
    possible: Vec<State>,
}

fn what_runs_and_what_is_listed_agree_with_what_was_confirmed() {
    use Fault::*;
    let seed = std::env::var("SERVICES_SEED").map_or(1, |it| it.parse().unwrap());
    let (rig, mut random) = (start(NODES, ArbiterKind::Etcd), StdRng::seed_from_u64(seed));
    let mut names = Vec::from_iter((0..NAMES).map(|it| Name::new(it, random.next_u64())));
    let all = Vec::from_iter(0..NODES);
    each(&mut names, |it| it.command(&rig, &all));
    FAR.into_iter().for_each(|node| copy_disk(&rig, node, "", ".old"));
    let mut faults = [Isolation, Partition, Pause, Drain, OldDisks, EmptyDisk];
    faults.shuffle(&mut random);
    for fault in faults {
        let victim = *FAR.choose(&mut random).unwrap();
        println!("seed {seed}: {fault:?}, at n{victim}");
        fault.during(&rig, victim, |nodes| each(&mut names, |it| it.command(&rig, nodes)));
        await_roster(&rig, NODES);
        each(&mut names, |it| it.check(&rig));
    }
}

fn each(names: &mut [Name], work: impl Fn(&mut Name) + Sync) {
    thread::scope(|scope| names.iter_mut().for_each(|it| _ = scope.spawn(|| work(it))));
}

impl Fault {
    /// `work` is given the nodes on which commands can be run.
    fn during(self, rig: &Rig, victim: usize, work: impl FnOnce(&[usize])) {
        let but = |some: &[usize]| Vec::from_iter((0..NODES).filter(|it| !some.contains(it)));
        match self {
            Self::Isolation | Self::Partition => {
                let alone = [victim];
                let victims = if let Self::Isolation = self { &alone[..] } else { &FAR };
                let heal = cut_off(rig, victims);
                work(&[victims, &but(victims)[..victims.len()]].concat());
                heal();
            }
            Self::Pause => {
                rig.0.pause(victim);
                work(&but(&[victim]));
                rig.0.resume(victim);
            }
            Self::Drain => {
                ok(rig, &format!("drain n{victim} --close-doors"));
                work(&but(&[]));
                ok(rig, &format!("uncordon n{victim}"));
            }
            Self::OldDisks => {
                // One loses what it has saved since the start, so every service still has a copy.
                FAR.into_iter().for_each(|node| rig.0.kill(node));
                work(&but(&FAR));
                copy_disk(rig, victim, ".old", "");
                FAR.into_iter().for_each(|node| rig.0.restart(node).unwrap());
            }
            Self::EmptyDisk => {
                rig.0.kill(victim);
                work(&but(&[victim]));
                wipe_disk(rig, victim);
                rig.0.restart(victim).unwrap();
            }
        }
    }
}

impl Name {
    fn new(number: usize, seed: u64) -> Self {
        let name = format!("s{number}");
        Self { name, random: StdRng::seed_from_u64(seed), possible: vec![None] }
    }

    fn command(&mut self, rig: &Rig, nodes: &[usize]) {
        let Self { name, random, possible } = self;
        let (node, before) = (*nodes.choose(random).unwrap(), possible[0].clone());
        let (workers, tag) = (*[1, 2, 3].choose(random).unwrap(), random.next_u32());
        let verbs: &[_] = match before {
            None => &["serve", "serve", "serve", "serve", "scale"],
            Some(_) => &["serve", "scale", "remove"],
        };
        let verb = *verbs.choose(random).unwrap();
        let (arguments, after) = match verb {
            "serve" => {
                let command = format!("env {name}={tag} cat");
                let flags =
                    format!("--name {name} -d --listen n{node}=127.0.0.1:0 --workers {workers}");
                (format!("serve {flags} -- {command}"), Some((command, workers)))
            }
            "scale" => (
                format!("service scale {name} {workers}"),
                before.clone().map(|it| (it.0, workers)),
            ),
            _ => (format!("service remove {name}"), None),
        };
        let output = Machine::of(rig, node).run(&arguments);
        let said = String::from_utf8_lossy(&output.stderr);
        println!("n{node}: {arguments}: {}: {}", output.status, said.trim());
        let may_succeed = before.is_none() == (verb == "serve");
        if output.status.success() {
            assert!(may_succeed, "`{arguments}` succeeded beside {before:?}");
            *possible = vec![after];
        } else if said.contains("there is no service") || said.contains("already") {
            assert!(!may_succeed, "`{arguments}` was refused beside {before:?}");
        } else if may_succeed && verb != "serve" && !said.contains("nothing was changed") {
            possible.push(after);
        }
    }

    fn check(&mut self, rig: &Rig) {
        let agreed = eventually(&format!("{} is one of {:?}", self.name, self.possible), || {
            let listed = list(rig).into_iter().find(|it| it["name"] == *self.name);
            let running = self.running(rig);
            let agrees = |state: &&State| match (state, &listed) {
                (Some((command, workers)), Some(it)) => {
                    let has_copies = it["copies"].as_array().is_some_and(|it| it.len() >= 3);
                    let is_whole = it["desired"] == *workers && it["ready"] == *workers;
                    has_copies && is_whole && running == vec![command.clone(); *workers]
                }
                (None, None) => running.is_empty(),
                _ => false,
            };
            self.possible.iter().rfind(agrees).cloned()
        });
        self.possible = vec![agreed];
    }

    /// The commands of the workers that the nodes themselves have, of any service of this name.
    fn running(&self, rig: &Rig) -> Vec<String> {
        let prefix = format!("env {}=", self.name);
        let workers = processes(rig).filter(|it| it.command.starts_with(&prefix));
        BTreeSet::from_iter(workers.map(|it| (it.id, it.command)))
            .into_iter()
            .map(|it| it.1)
            .collect()
    }
}
