//! Between any two commands the arbiter's members restart, or a disk is wiped or put back from a backup.
//! The results must be those of one sequential map. `SERVICES_SEED` chooses another story.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::thread;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use super::partitions::{Machine, await_roster};
use super::*;

crate::tests! {
    commands_fit_one_map_though_old_disks_come_back_between_them,
    and_though_members_restart_and_only_empty_nodes_run,
    and_though_a_member_is_wiped_and_only_restored_nodes_run,
    a_register_that_is_reopened_from_an_old_file_costs_no_later_service,
    the_nodes_put_their_services_back_in_a_register_that_is_lost_whole,
    known_issue_a_node_that_has_missed_a_removal_puts_nothing_back_there,
    and_in_one_whose_disks_all_come_back_from_a_backup,
    even_if_no_node_has_run_since_before_that,
    a_drain_waits_for_the_copies_that_a_closed_register_keeps_from_running,
    it_counts_no_copy_that_has_missed_an_updates_command,
}

const NODES: usize = 6;
/// These have the arbiter's members, and no copy of a service unless one is short of nodes.
const NEAR: [usize; 3] = [0, 1, 2];
const FAR: [usize; 3] = [3, 4, 5];
const NAMES: [&str; 3] = ["a", "b", "c"];

#[derive(Clone, Copy, Debug)]
enum Fault {
    MembersRestart,
    MemberWiped,
    MemberRestored,
    NodeRestored,
    /// Every copy is off, and the other nodes come back with nothing, or with what they had at the start.
    CopiesOff {
        are_others_restored: bool,
    },
}

/// By name, the command of the workers, which no other creation has, and their number.
type Map = BTreeMap<&'static str, (String, usize)>;

struct Story {
    rig: Rig,
    random: StdRng,
    map: Map,
}

fn commands_fit_one_map_though_old_disks_come_back_between_them() {
    tell_a_story([Fault::MemberRestored, Fault::NodeRestored]);
}

fn and_though_members_restart_and_only_empty_nodes_run() {
    tell_a_story([Fault::MembersRestart, Fault::CopiesOff { are_others_restored: false }]);
}

fn and_though_a_member_is_wiped_and_only_restored_nodes_run() {
    tell_a_story([Fault::MemberWiped, Fault::CopiesOff { are_others_restored: true }]);
}

fn tell_a_story(mut faults: [Fault; 2]) {
    let seed = std::env::var("SERVICES_SEED").map_or(1, |it| it.parse().unwrap());
    let rig = start(NODES, ArbiterKind::Etcd);
    let mut story = Story { rig, random: StdRng::seed_from_u64(seed), map: Map::new() };
    NAMES.into_iter().for_each(|name| story.command(name, "serve"));
    story.check();
    story.back_up();
    // So the backup has services that are gone, and lacks their successors.
    story.command("a", "remove");
    story.command("b", "scale");
    story.command("c", "remove");
    story.command("c", "serve");
    story.check();
    faults.shuffle(&mut story.random);
    for fault in faults {
        println!("seed {seed}: {fault:?}");
        story.random_commands(&["serve", "scale", "remove"]);
        story.suffer(fault);
        story.check();
    }
}

impl Story {
    fn suffer(&mut self, fault: Fault) {
        let (near, far) =
            (*NEAR.choose(&mut self.random).unwrap(), *FAR.choose(&mut self.random).unwrap());
        match fault {
            Fault::MembersRestart | Fault::MemberWiped | Fault::MemberRestored => {
                self.rig.0.kill_arbiter();
                let disk = self.rig.0.dir().join(format!("arbiter/arbiter{near}"));
                match fault {
                    Fault::MemberWiped => {
                        std::fs::remove_dir_all(&disk).unwrap();
                        std::fs::create_dir(disk).unwrap();
                    }
                    Fault::MemberRestored => copy_tree(&disk.with_extension("old"), &disk),
                    _ => {}
                }
                self.rig.0.restart_arbiter().unwrap();
            }
            Fault::NodeRestored => {
                self.rig.0.kill(far);
                copy_disk(&self.rig, far, ".old", "");
                self.restart(&[far]);
            }
            Fault::CopiesOff { are_others_restored } => {
                self.check();
                self.rig.0.kill_all();
                for node in NEAR {
                    match are_others_restored {
                        true => copy_disk(&self.rig, node, ".old", ""),
                        false => wipe_disk(&self.rig, node),
                    }
                }
                self.restart(&NEAR);
                self.check_list();
                // A new service's doors are on the nodes that are off.
                for name in Vec::from_iter(self.map.keys().copied()) {
                    self.command(name, "serve");
                }
                self.random_commands(&["scale", "remove"]);
                self.restart(&FAR);
            }
        }
        await_roster(&self.rig, NODES);
    }

    fn restart(&self, nodes: &[usize]) {
        thread::scope(|scope| {
            nodes
                .iter()
                .for_each(|&node| _ = scope.spawn(move || self.rig.0.restart(node).unwrap()))
        });
    }

    fn back_up(&self) {
        (0..NODES).for_each(|node| copy_disk(&self.rig, node, "", ".old"));
        self.rig.0.kill_arbiter();
        for disk in NEAR.map(|node| self.rig.0.dir().join(format!("arbiter/arbiter{node}"))) {
            copy_tree(&disk, &disk.with_extension("old"));
        }
        self.rig.0.restart_arbiter().unwrap();
        await_roster(&self.rig, NODES);
    }

    fn random_commands(&mut self, verbs: &[&str]) {
        for name in NAMES {
            let verb = *verbs.choose(&mut self.random).unwrap();
            // A map that is nearly empty would show little.
            let is_due = !self.map.contains_key(name) && verbs.contains(&"serve");
            self.command(name, if is_due { "serve" } else { verb });
        }
    }

    fn command(&mut self, name: &'static str, verb: &str) {
        let (before, workers) =
            (self.map.get(name).cloned(), *[1, 2].choose(&mut self.random).unwrap());
        let (arguments, after) = match verb {
            "serve" => {
                let command = format!("env {name}={} cat", self.random.next_u32());
                let doors = if before.is_some() { &NEAR[..1] } else { &FAR };
                let doors = String::from_iter(
                    doors.iter().map(|it| format!("--listen n{it}=127.0.0.1:0 ")),
                );
                (
                    format!("serve --name {name} -d {doors} --workers {workers} -- {command}"),
                    Some((command, workers)),
                )
            }
            "scale" => (
                format!("service scale {name} {workers}"),
                before.clone().map(|it| (it.0, workers)),
            ),
            _ => (format!("service remove {name}"), None),
        };
        let is_due = before.is_none() == (verb == "serve");
        let nodes = if is_due && verb == "serve" { FAR } else { NEAR };
        let output =
            Machine::of(&self.rig, *nodes.choose(&mut self.random).unwrap()).run(&arguments);
        let said = String::from_utf8_lossy(&output.stderr);
        println!("{arguments}: {}", output.status);
        assert_eq!(output.status.success(), is_due, "`{arguments}` beside {before:?}: {said}");
        match after {
            _ if !is_due => {
                assert!(said.contains("already") || said.contains("no service"), "{said}")
            }
            Some(after) => _ = self.map.insert(name, after),
            None => _ = self.map.remove(name),
        }
    }

    /// A list that comes with no doubt must be right at once.
    fn check_list(&self) {
        let sure = |it: &std::process::Output| {
            !String::from_utf8_lossy(&it.stderr).contains("out of date")
        };
        let output = eventually("the register", || {
            Some(Machine::of(&self.rig, 0).run("service list --json")).filter(sure)
        });
        let listed: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        let listed =
            Vec::from_iter(listed.iter().map(|it| format!("{} {}", it["name"], it["desired"])));
        assert_eq!(
            listed,
            Vec::from_iter(self.map.iter().map(|it| format!("{:?} {}", it.0, it.1.1)))
        );
    }

    fn check(&self) {
        self.check_list();
        let due = Vec::from_iter(
            self.map.values().flat_map(|(command, workers)| vec![command.clone(); *workers]),
        );
        eventually(&format!("what runs is {due:?}"), || {
            let workers = processes(&self.rig).filter(|it| it.command.starts_with("env "));
            let running = BTreeSet::from_iter(workers.map(|it| (it.command, it.id)));
            let has_copies = |it: &Value| it["copies"].to_string().contains(r#""n3","n4","n5""#);
            (running.iter().map(|it| &it.0).eq(&due) && list(&self.rig).iter().all(has_copies))
                .then_some(())
        });
    }
}

fn the_nodes_put_their_services_back_in_a_register_that_is_lost_whole() {
    let rig = start(4, ArbiterKind::Etcd);
    let open = connect(serve(&rig, &[3], 1)[0]).unwrap();
    ok(&rig, "service scale echo 2");
    settled(&rig, 2, 1);
    echo(&open, b"before").unwrap();
    copy_disk(&rig, 3, "", ".old");
    rig.0.kill_arbiter();
    std::fs::remove_dir_all(rig.0.dir().join("arbiter")).unwrap();
    rig.0.restart_arbiter().unwrap();
    reopen_when_contradicted(&rig);
    ok(&rig, "service scale echo 3");
    settled(&rig, 3, 1);
    echo(&open, b"after").unwrap();

    // The new register has never confirmed that disk's copy.
    rig.0.kill(3);
    ok(&rig, "service remove echo");
    copy_disk(&rig, 3, ".old", "");
    rig.0.restart(3).unwrap();
    eventually("its copy goes", || (!has_on_disk(&rig, 3)).then_some(()));
    assert_eq!(list(&rig).len(), 0);
}

fn known_issue_a_node_that_has_missed_a_removal_puts_nothing_back_there() {
    crate::rig::should_panic("the service is back", || {
        let rig = start(4, ArbiterKind::Etcd);
        serve(&rig, &[3], 1);
        eventually("its copy", || has_on_disk(&rig, 3).then_some(()));
        rig.0.kill(3);
        ok(&rig, "service remove echo");
        eventually("the others go", || (0..3).all(|it| !has_on_disk(&rig, it)).then_some(()));
        rig.0.kill_arbiter();
        std::fs::remove_dir_all(rig.0.dir().join("arbiter")).unwrap();
        rig.0.restart_arbiter().unwrap();
        reopen_when_contradicted(&rig);
        rig.0.restart(3).unwrap();
        let is_back = eventually("its copy is judged", || {
            let is_listed = !list(&rig).is_empty();
            (is_listed || !has_on_disk(&rig, 3)).then_some(is_listed)
        });
        assert!(!is_back, "the service is back");
    });
}

/// A node that has run all along keeps the register closed until an administrator has spoken.
fn reopen_when_contradicted(rig: &Rig) {
    eventually("the register is closed", || {
        let said = Machine::of(rig, 0).run("status").stdout;
        String::from_utf8_lossy(&said).contains("has seen changes").then_some(())
    });
    assert!(ok(rig, "reopen-register").contains("is open"));
}

/// The backup has `a` with another count, an earlier `b`, and no `c`.
fn restore_every_member(meanwhile: impl FnOnce(&Rig), afterwards: impl FnOnce(&Story)) {
    let rig = start(NODES, ArbiterKind::Etcd);
    let mut story = Story { rig, random: StdRng::seed_from_u64(1), map: Map::new() };
    ["a", "b"].into_iter().for_each(|name| story.command(name, "serve"));
    story.back_up();
    [("b", "remove"), ("b", "serve"), ("c", "serve")]
        .into_iter()
        .for_each(|(name, verb)| story.command(name, verb));
    ok(&story.rig, "service scale a 3");
    story.map.entry("a").and_modify(|it| it.1 = 3);
    story.check();

    story.rig.0.kill_arbiter();
    meanwhile(&story.rig);
    for disk in NEAR.map(|node| story.rig.0.dir().join(format!("arbiter/arbiter{node}"))) {
        copy_tree(&disk.with_extension("old"), &disk);
    }
    afterwards(&story);
    eventually("the nodes put them back", || {
        let listed = list(&story.rig);
        let is_back = |it: &Value| {
            story.map.values().any(|due| it["command"] == *due.0 && it["desired"] == due.1)
        };
        (listed.iter().filter(|it| is_back(it)).count() == NAMES.len()).then_some(())
    });
    story.check();
}

fn and_in_one_whose_disks_all_come_back_from_a_backup() {
    restore_every_member(
        |_| {},
        |story| {
            story.rig.0.restart_arbiter().unwrap();
            reopen_when_contradicted(&story.rig);
        },
    );
}

fn even_if_no_node_has_run_since_before_that() {
    restore_every_member(|rig| rig.0.kill_all(), |story| story.restart(&Vec::from_iter(0..NODES)));
}

fn a_drain_waits_for_the_copies_that_a_closed_register_keeps_from_running() {
    let rig = start(NODES, ArbiterKind::Etcd);
    let mut story = Story { rig, random: StdRng::seed_from_u64(1), map: Map::new() };
    story.command("a", "serve");
    story.check();
    story.rig.0.kill_all();
    story.restart(&[0, 1, 3, 4, 5]);
    eventually("the roster", || {
        use driftline_node::control::{Request, Response};
        matches!(story.rig.ask(0, Request::Roster), Response::Roster(it) if it.len() == NODES - 1)
            .then_some(())
    });
    assert!(Machine::of(&story.rig, 0).run("drain n3").status.success());
    let drained = Machine::of(&story.rig, 0).run("drain n4 n5 --timeout 20s");
    let said = String::from_utf8_lossy(&drained.stderr);
    assert!(!drained.status.success() && said.contains("to save the service `a`"), "{said}");
}

fn it_counts_no_copy_that_has_missed_an_updates_command() {
    let rig = start(NODES, ArbiterKind::Etcd);
    NEAR.iter().for_each(|node| _ = ok(&rig, &format!("cordon n{node}")));
    let made = Machine::with(&rig, &FAR)
        .run("serve --name echo -d --listen n3=127.0.0.1:0 --workers 1 -- cat");
    assert!(made.status.success());
    settled(&rig, 1, 1);
    ok(&rig, "cordon n3");
    ok(&rig, "service update echo -- tac");
    let story = Story { rig, random: StdRng::seed_from_u64(1), map: Map::new() };
    story.rig.0.kill_all();
    story.restart(&[0, 1, 3, 4, 5]);
    let is_back = |it: &Value| it["state"] == "up";
    eventually("five nodes", || {
        let listed = Machine::of(&story.rig, 0).run("nodes --json").stdout;
        let nodes: Vec<Value> = serde_json::from_slice(&listed).ok()?;
        (nodes.into_iter().filter(is_back).count() == NODES - 1).then_some(())
    });
    let drained = Machine::of(&story.rig, 0).run("drain n4 n5 --timeout 20s");
    let said = String::from_utf8_lossy(&drained.stderr);
    assert!(!drained.status.success() && said.contains("to save the service `echo`"), "{said}");
}

fn copy_tree(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// The file has `a` as it is, an earlier `b`, and no `c`. It knows that `echo` was removed, which a node's disk does not.
fn a_register_that_is_reopened_from_an_old_file_costs_no_later_service() {
    let rig = start(NODES, ArbiterKind::Etcd);
    let mut story = Story { rig, random: StdRng::seed_from_u64(1), map: Map::new() };
    serve(&story.rig, &[5], 1);
    eventually("its copy", || has_on_disk(&story.rig, 5).then_some(()));
    copy_disk(&story.rig, 5, "", ".stale");
    ok(&story.rig, "service remove echo");
    ["a", "b"].into_iter().for_each(|name| story.command(name, "serve"));
    story.back_up();
    [("b", "remove"), ("b", "serve"), ("c", "serve")]
        .into_iter()
        .for_each(|(name, verb)| story.command(name, verb));
    story.check();

    story.rig.0.kill_arbiter();
    let disks = NEAR.map(|node| story.rig.0.dir().join(format!("arbiter/arbiter{node}")));
    copy_tree(&disks[0].with_extension("old"), &disks[0]);
    disks[1..].iter().for_each(|it| std::fs::remove_file(it.join("register")).unwrap());
    story.rig.0.restart_arbiter().unwrap();
    assert!(ok(&story.rig, "reopen-register").contains("is open"));
    eventually("the nodes put them back", || {
        let listed = list(&story.rig);
        let is_back = |it: &Value| story.map.values().any(|due| it["command"] == *due.0);
        (listed.iter().filter(|it| is_back(it)).count() == NAMES.len()).then_some(())
    });
    story.check();

    story.rig.0.kill(5);
    copy_disk(&story.rig, 5, ".stale", "");
    story.restart(&[5]);
    eventually("the stale copy goes", || (!has_on_disk(&story.rig, 5)).then_some(()));
    story.check();
}
