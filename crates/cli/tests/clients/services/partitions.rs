//! A change that was confirmed stays, and one that could not be is refused whole.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Output;

use driftline_faults::{Cut, Traffic};
use driftline_node::control::{self, service};
use tempfile::TempDir;

use super::*;

crate::tests! {
    a_machine_that_is_cut_off_neither_makes_nor_changes_one,
    its_name_stays_taken_while_all_its_copies_are_cut_off,
    and_on_a_node_that_has_restarted_since_they_went_down,
    and_on_nodes_that_no_command_has_told,
    and_on_empty_disks_while_all_that_know_it_are_down,
    #[timed] a_removal_that_only_cordoned_nodes_have_reaches_its_copies,
    a_removal_reaches_copies_that_were_all_cut_off,
    a_scaling_reaches_copies_that_were_all_down,
    copies_that_missed_a_removal_start_no_worker_beside_silent_nodes,
    a_clock_that_was_ahead_does_not_end_the_next_service_of_the_name,
    restored_disks_start_no_worker_of_a_planted_one_with_a_forged_origin,
    nor_does_it_make_an_earlier_scaling_win,
    #[timed] a_worker_that_missed_its_removal_ends_in_time,
    nor_does_one_win_that_restarted_nodes_do_not_miss,
    a_tied_ones_name_stays_taken_while_its_copies_are_cut_off,
}

/// These have no member of the arbiter.
const FAR: [usize; 3] = [3, 4, 5];
const FAR_DOORS: &str =
    "--listen n3=127.0.0.1:7003 --listen n4=127.0.0.1:7004 --listen n5=127.0.0.1:7005";
const SERVE_NEAR: &str = "serve --name echo --detach --listen n0=127.0.0.1:7000 -- cat";

/// Its commands reach other nodes only through the network.
pub(super) struct Machine<'a>(&'a Rig, TempDir);

impl<'a> Machine<'a> {
    pub fn of(rig: &'a Rig, node: usize) -> Self {
        Self::with(rig, &[node])
    }

    pub fn with(rig: &'a Rig, nodes: &[usize]) -> Self {
        let dir = TempDir::new().unwrap();
        for &node in nodes {
            let socket = ClusterDir::new(dir.path()).socket(&format!("n{node}"));
            fs::create_dir_all(socket.parent().unwrap()).unwrap();
            symlink(rig.socket(node), driftline_local::socket_beside(&socket)).unwrap();
            symlink(rig.0.node(node).socket, socket).unwrap();
        }
        Self(rig, dir)
    }

    pub fn command(&self, arguments: &str) -> Command {
        let mut command = driftline(self.0, arguments);
        command.env("DRIFTLINE_DIR", self.1.path());
        command
    }

    pub fn run(&self, arguments: &str) -> Output {
        self.command(arguments).output().unwrap()
    }

    #[track_caller]
    fn does(&self, arguments: &str) {
        let output = self.run(arguments);
        assert!(output.status.success(), "{arguments}: {output:?}");
    }

    #[track_caller]
    fn refuses(&self, arguments: &str, phrase: &str) {
        let output = self.run(arguments);
        let has_phrase = String::from_utf8_lossy(&output.stderr).contains(phrase);
        assert!(!output.status.success() && has_phrase, "{arguments}: {output:?}");
    }
}

/// Its only copies are on the far nodes.
fn serve_far(rig: &Rig, workers: usize) {
    let serve = format!("serve --name echo --detach {FAR_DOORS} --workers {workers} -- cat");
    Machine::of(rig, 3).does(&serve);
    await_only_far_copies(rig);
}

fn await_only_far_copies(rig: &Rig) {
    let are_far = |it: &Value| it["copies"] == serde_json::json!(["n3", "n4", "n5"]);
    eventually("its copies", || list(rig).pop().filter(are_far));
}

pub(super) fn cut_off<'a>(rig: &'a Rig, victims: &[usize]) -> impl FnOnce() + use<'a> {
    let cut = Cut::Apart { victims: victims.to_vec(), one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    move || rig.0.heal(&cut, Traffic::All).unwrap()
}

pub(super) fn await_roster(rig: &Rig, size: usize) {
    for node in 0..size {
        eventually("the roster", || match rig.ask(node, control::Request::Roster) {
            control::Response::Roster(roster) => (roster.len() == size).then_some(()),
            other => panic!("{other:?}"),
        });
    }
}

fn a_machine_that_is_cut_off_neither_makes_nor_changes_one() {
    let rig = start(6, ArbiterKind::Etcd);
    let near = "--listen n0=127.0.0.1:7000 --listen n1=127.0.0.1:7001 --listen n3=127.0.0.1:7003";
    Machine::of(&rig, 0).does(&format!("serve --name echo --detach {near} --workers 2 -- cat"));
    settled(&rig, 2, 3);
    let heal = cut_off(&rig, &FAR);
    std::thread::scope(|scope| {
        let rig = &rig;
        for arguments in ["service remove echo", "service scale echo 1"] {
            scope.spawn(move || Machine::of(rig, 3).refuses(arguments, "nothing was changed"));
        }
    });
    heal();
    await_roster(&rig, 6);

    let copies = settled(&rig, 2, 3)["copies"].clone();
    let has_none = |node: &usize| copies.as_array().unwrap().iter().all(|it| index(it) != *node);
    let bystander = FAR.into_iter().find(has_none).unwrap();
    let heal = cut_off(&rig, &[bystander]);
    Machine::of(&rig, bystander).refuses(SERVE_NEAR, "nothing was changed");
    heal();
    await_roster(&rig, 6);
    settled(&rig, 2, 3);
    serves(([127, 0, 0, 1], 7000).into());
}

fn its_name_stays_taken_while_all_its_copies_are_cut_off() {
    let rig = start(6, ArbiterKind::Etcd);
    serve_far(&rig, 2);
    let heal = cut_off(&rig, &FAR);
    await_roster(&rig, 3);
    let near = Machine::of(&rig, 0);
    near.refuses(SERVE_NEAR, "already, on nodes that do not answer");
    let shown = String::from_utf8(near.run("service show echo").stdout).unwrap();
    assert!(shown.contains("no node with a copy of it answers"), "{shown}");
    heal();
    await_roster(&rig, 6);
    settled(&rig, 2, 3);
    serves(([127, 0, 0, 1], 7003).into());
}

fn and_on_a_node_that_has_restarted_since_they_went_down() {
    let rig = start(6, ArbiterKind::Etcd);
    serve_far(&rig, 2);
    FAR.into_iter().for_each(|node| rig.0.kill(node));
    await_roster(&rig, 3);
    rig.0.kill(0);
    rig.0.restart(0).unwrap();
    await_roster(&rig, 3);
    Machine::of(&rig, 0).refuses(SERVE_NEAR, "already, on nodes that do not answer");
}

fn and_on_nodes_that_no_command_has_told() {
    let rig = start(6, ArbiterKind::Etcd);
    serve_far(&rig, 2);
    for node in 0..3 {
        rig.0.kill(node);
        wipe_disk(&rig, node);
        rig.0.restart(node).unwrap();
    }
    FAR.into_iter().for_each(|node| rig.0.kill(node));
    Machine::of(&rig, 0).refuses(SERVE_NEAR, "already, on nodes that do not answer");
}

fn and_on_empty_disks_while_all_that_know_it_are_down() {
    let rig = start(6, ArbiterKind::Embedded);
    serve_far(&rig, 1);
    rig.0.kill_all();
    for node in 0..3 {
        wipe_disk(&rig, node);
        rig.0.restart(node).unwrap();
    }
    await_roster(&rig, 3);
    Machine::of(&rig, 0).refuses(SERVE_NEAR, "already, on nodes that do not answer");
    FAR.into_iter().for_each(|node| rig.0.restart(node).unwrap());
    settled(&rig, 1, 3);
}

fn a_removal_that_only_cordoned_nodes_have_reaches_its_copies() {
    let rig = start(6, ArbiterKind::Etcd);
    ok(&rig, "cordon n0 n1 n2");
    serve_far(&rig, 2);
    FAR.into_iter().for_each(|node| rig.0.kill(node));
    Machine::of(&rig, 0).does("service remove echo");
    FAR.into_iter().for_each(|node| rig.0.restart(node).unwrap());
    soon("it ends in time", || !has_on_disk(&rig, 3));
}

fn a_removal_reaches_copies_that_were_all_cut_off() {
    let rig = start(6, ArbiterKind::Etcd);
    serve_far(&rig, 2);
    let heal = cut_off(&rig, &FAR);
    Machine::of(&rig, 0).does("service remove echo");
    heal();
    for port in 7003..=7005 {
        eventually("its door closes", || connect(([127, 0, 0, 1], port).into()).err());
    }
    eventually("it ends", || (count_workers(&rig) == 0 && list(&rig).is_empty()).then_some(()));
}

fn a_scaling_reaches_copies_that_were_all_down() {
    let rig = start(6, ArbiterKind::Etcd);
    serve_far(&rig, 3);
    FAR.into_iter().for_each(|node| rig.0.kill(node));
    Machine::of(&rig, 0).does("service scale echo 1");
    // Two alone would make a third copy, and might hear of it so.
    rig.0.kill_arbiter();
    std::thread::scope(|scope| {
        let rig = &rig;
        FAR.into_iter().for_each(|node| _ = scope.spawn(move || rig.0.restart(node).unwrap()));
        rig.0.restart_arbiter().unwrap();
    });
    settled(&rig, 1, 3);
}

fn copies_that_missed_a_removal_start_no_worker_beside_silent_nodes() {
    let rig = &start(9, ArbiterKind::Etcd);
    let (near, far) = (Machine::of(rig, 0), Machine::of(rig, 3));
    let doors = FAR.map(|node| format!("--listen n{node}=127.0.0.1:0")).join(" ");
    (0..6).for_each(|it| far.does(&format!("serve --name s{it} -d {doors} --workers 7 -- cat")));
    FAR.into_iter().for_each(|node| copy_disk(rig, node, "", ".old"));
    (0..6).for_each(|it| near.does(&format!("service remove s{it}")));
    eventually("their workers end", || (count_workers(rig) == 0).then_some(()));
    // Of the nodes that a leader can ask, only n0 answers. The dead ones are still in the roster too.
    near.does("cordon n1 n2");
    for node in FAR {
        rig.0.kill(node);
        copy_disk(rig, node, ".old", "");
    }
    (6..9).for_each(|node| rig.0.pause(node));
    std::thread::scope(|scope| {
        FAR.into_iter().for_each(|node| _ = scope.spawn(move || rig.0.restart(node).unwrap()));
    });
    await_end_of_copies(rig, &FAR);
}

fn await_end_of_copies(rig: &Rig, nodes: &[usize]) {
    let has_copy =
        |&node| match rig.ask(node, control::Request::Service(service::Request::List(None))) {
            control::Response::Service(service::Response::Replicas(all)) => {
                let has_worker = |it: &service::Status| !it.workers.is_empty();
                assert!(!all.iter().flat_map(|it| &it.status).any(has_worker), "one has started");
                all.iter().any(|it| it.has_copy)
            }
            other => panic!("{other:?}"),
        };
    eventually("they end", || (nodes.iter().map(has_copy).max() == Some(false)).then_some(()));
}

fn restored_disks_start_no_worker_of_a_planted_one_with_a_forged_origin() {
    let rig = start(6, ArbiterKind::Embedded);
    serve_far(&rig, 1);
    FAR.into_iter().for_each(|node| rig.0.kill(node));
    for node in [4, 5] {
        let state = ClusterDir::new(rig.0.dir()).state(&format!("n{node}"));
        let file = state.join("services/0.echo.msgpack");
        let (mut stored, field) = (fs::read(&file).unwrap(), b"came_through");
        let list = stored.windows(field.len()).position(|it| it == field).unwrap() + field.len();
        let longer = stored[list] + 1;
        stored.splice(list..=list, [longer, 0xa2, b'n', b'9']);
        fs::write(file, stored).unwrap();
        copy_disk(&rig, node, "", ".old");
        rig.0.restart(node).unwrap();
    }
    eventually("the purge", || {
        driftline(&rig, "kill --from n3").status().ok()?.success().then_some(())
    });
    for node in [4, 5] {
        rig.0.kill(node);
        copy_disk(&rig, node, ".old", "");
    }
    [4, 5].into_iter().for_each(|node| rig.0.restart(node).unwrap());
    await_end_of_copies(&rig, &[4, 5]);
}

/// A library that puts a command's clock ten minutes ahead.
fn clock_ahead(rig: &Rig) -> std::path::PathBuf {
    const AHEAD: &str = "#include <time.h>\n#include <unistd.h>\n#include <sys/syscall.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += 600;
            return result;
        }";
    fs::write(rig.0.dir().join("ahead.c"), AHEAD).unwrap();
    let mut cc = Command::new("cc");
    cc.args(["-shared", "-fPIC", "-o", "ahead.so", "ahead.c"]).current_dir(rig.0.dir());
    assert!(cc.status().unwrap().success());
    rig.0.dir().join("ahead.so")
}

fn a_clock_that_was_ahead_does_not_end_the_next_service_of_the_name() {
    let rig = start(6, ArbiterKind::Etcd);
    let far = Machine::of(&rig, 3);
    let serve = format!("serve --name echo {FAR_DOORS} --workers 1 -- cat");
    let tied = crate::rig::Running(
        far.command(&serve).env("LD_PRELOAD", clock_ahead(&rig)).spawn().unwrap(),
    );
    await_only_far_copies(&rig);
    drop(tied);
    eventually("it ends", || list(&rig).is_empty().then_some(()));

    let heal = cut_off(&rig, &FAR);
    await_roster(&rig, 3);
    Machine::of(&rig, 0).does(SERVE_NEAR);
    heal();
    await_roster(&rig, 6);
    settled(&rig, 4, 1);
    serves(([127, 0, 0, 1], 7000).into());
}

fn nor_does_it_make_an_earlier_scaling_win() {
    let rig = start(5, ArbiterKind::Embedded);
    let far = Machine::of(&rig, 3);
    far.does("serve --name echo -d --listen n4=127.0.0.1:7004 --workers 1 -- cat");
    for (victim, other) in [3, 4].into_iter().flat_map(|it| (0..3).map(move |other| (it, other))) {
        rig.0.cut(&Cut::Between { victim, other, one_way: false }, Traffic::All).unwrap();
    }
    let mut early = far.command("service scale echo 3");
    assert!(early.env("LD_PRELOAD", clock_ahead(&rig)).status().unwrap().success());
    [3, 4].into_iter().for_each(|node| rig.0.pause(node));
    Machine::of(&rig, 0).does("service scale echo 2");
    [3, 4].into_iter().for_each(|node| rig.0.resume(node));
    assert_eq!(list(&rig)[0]["desired"], 2);
}

fn a_worker_that_missed_its_removal_ends_in_time() {
    let rig = start(4, ArbiterKind::Embedded);
    serve(&rig, &[0], 4);
    rig.0.pause(3);
    await_roster(&rig, 3);
    ok(&rig, "service remove echo");
    rig.0.resume(3);
    soon("its worker ends", || count_workers(&rig) == 0);
}

fn nor_does_one_win_that_restarted_nodes_do_not_miss() {
    let rig = start(4, ArbiterKind::Embedded);
    serve(&rig, &[0, 2], 1);
    [2, 3].into_iter().for_each(|node| rig.0.kill(node));
    ok(&rig, "service scale echo 3");
    rig.0.kill_all();
    // No node is up that could say when their leases have ended.
    std::thread::sleep(Duration::from_secs(13));
    [2, 3].into_iter().for_each(|node| rig.0.restart(node).unwrap());
    Machine::of(&rig, 3).does("service scale echo 2");
    rig.0.restart(0).unwrap();
    assert_eq!(list(&rig)[0]["desired"], 2);
}

fn a_tied_ones_name_stays_taken_while_its_copies_are_cut_off() {
    let rig = start(6, ArbiterKind::Etcd);
    let (far, serve) = (Machine::of(&rig, 3), format!("serve --name echo {FAR_DOORS} -- cat"));
    ok(&rig, "cordon n0 n1 n2");
    let _tied = super::drains::serve_attached(far.command(&serve));
    await_only_far_copies(&rig);
    let _heal = cut_off(&rig, &FAR);
    await_roster(&rig, 3);
    let near = Machine::of(&rig, 0);
    near.does("uncordon n0 n1 n2");
    near.refuses(SERVE_NEAR, "already, on nodes that do not answer");
}
