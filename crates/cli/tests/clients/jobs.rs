//! A job outlives a cut of either keeper's node, with the arbiter on etcd.

mod lapses;

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Output;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use driftline_cluster::{ArbiterKind, Plan};
use driftline_core::ProcessId;
use driftline_faults::{Cluster, Cut, Network, Traffic};
use driftline_node::control::{Client, ProcessInfo, Request, Response};

use self::lapses::*;
use crate::rig::{PATIENCE, Rig, eventually};
use crate::services::{driftline, ok, start};

crate::tests! {
    a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals,
    a_job_outlives_a_keeper_that_is_given_up_while_the_other_lacks_the_arbiter,
    a_keeper_that_wins_after_it_was_given_up_gets_the_others_streams,
    a_keeper_that_has_only_lost_a_writer_keeps_its_own_streams,
    output_that_is_read_from_a_keeper_that_gives_way_goes_on_at_the_other,
    a_job_is_called_lost_only_once_its_missing_keeper_is_known_to_be_dead,
    a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down,
    saved_output_outlives_a_cut_of_its_holder_while_the_arbiter_is_down,
    saved_output_outlives_a_cut_of_the_other_keeper_while_the_arbiter_is_down,
    saved_output_outlives_the_death_of_a_standby_as_the_arbiter_forgets,
    a_signal_fails_no_write_that_waits_for_a_failover,
    its_commands_work_on_a_drained_machine,
    a_wait_outlasts_a_crash_of_its_machines_only_node,
    cancel_and_remove_say_that_work_on_a_silent_node_may_go_on,
    and_so_does_a_removal_without_force,
    but_not_of_one_that_was_drained,
    nor_of_work_that_had_ended_by_itself,
    nor_of_work_on_a_node_that_is_declared_dead,
    nor_of_work_that_was_killed_by_its_id,
    nor_of_work_that_a_cancel_had_killed,
    known_issue_nor_of_work_that_an_administrator_has_killed,
    nor_of_work_that_a_cancel_had_ended_gently,
    a_daemon_gets_that_sigterm_too,
    #[timed] a_wait_says_in_time_that_its_job_does_not_answer,
    #[timed] and_so_does_a_listing,
    known_issue_work_whose_node_was_once_given_up_gets_sigterm,
    two_pairs_of_keepers_become_one_that_knows_what_was_read,
    a_pair_that_gives_way_hands_over_the_output_that_only_it_has,
    known_issue_a_revived_keeper_repeats_nothing_that_its_successors_gave_out,
    successors_that_lack_a_restarted_arbiter_get_no_rival_and_lose_no_output,
    a_revived_keeper_does_not_repeat_what_its_successors_have_given,
    nor_does_it_if_the_arbiter_has_restarted,
    known_issue_a_job_is_read_after_a_keepers_death_while_the_arbiter_is_down,
}

/// Longer than it takes to give a node up.
const LONG: Duration = Duration::from_secs(7);
const STREAM_LOST: &str = "the job's keepers lost their stream from it";
/// It ends by saying how many numbers it has written.
const COUNTING: &str =
    "trap 'stop=1' TERM; until [ $stop ]; do echo $((++n)); sleep 0.02; done; echo $n";

fn client(rig: &Rig, node: usize) -> Client {
    Client::connect(&rig.0.node(node).socket).unwrap()
}

fn located(rig: &Rig, start: &str) -> Vec<(usize, ProcessInfo)> {
    let on = |node| {
        let all = client(rig, node).processes(PATIENCE).unwrap();
        all.into_iter().map(move |it| (node, it))
    };
    Vec::from_iter((0..rig.0.size()).flat_map(on).filter(|it| it.1.command.starts_with(start)))
}

fn keepers(rig: &Rig) -> Vec<usize> {
    Vec::from_iter(located(rig, "job ").iter().map(|it| it.0))
}

fn keeper_ids(rig: &Rig) -> Vec<ProcessId> {
    Vec::from_iter(located(rig, "job ").iter().map(|it| it.1.id))
}

fn await_new_keeper(rig: &Rig, pair: &[ProcessId]) {
    eventually("a new keeper", || keeper_ids(rig).into_iter().find(|it| !pair.contains(it)));
}

/// Starts a job whose stage has a node to itself, and returns its id.
fn start_job(rig: &Rig, line: &str) -> String {
    let id = driftline(rig, "run --detach").arg(line).output().unwrap().stdout;
    let (stage, first) = (located(rig, "trap").remove(0), keepers(rig));
    let apart = (0..rig.0.size()).rfind(|it| *it != stage.0 && !first.contains(it)).unwrap();
    ok(rig, &format!("move {} --to n{apart}", stage.1.id));
    ok(rig, &format!("cordon n{apart}"));
    String::from_utf8(id).unwrap()
}

/// Ends the job. Returns what `attach` said, if that failed.
fn stop_counting(rig: &Rig, id: &str) -> Result<(), String> {
    ok(rig, &format!("jobs cancel --grace 1m {id}"));
    let output = driftline(rig, &format!("attach {id}")).output().unwrap();
    let [printed, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if !output.status.success() {
        return Err(said);
    }
    let mut numbers = printed.lines().map(|it| it.parse::<u32>().unwrap());
    let count = numbers.next_back().unwrap();
    assert!(numbers.eq(1..=count), "{printed:?}, and on stderr: {said}");
    Ok(())
}

/// A job on nodes that have no member of the arbiter, and its keepers' nodes. The first holds its streams.
fn start_apart_from_the_arbiter() -> (Rig, String, [usize; 2]) {
    run_apart_from_the_arbiter(start(8, ArbiterKind::Etcd), COUNTING)
}

fn run_apart_from_the_arbiter(rig: Rig, line: &str) -> (Rig, String, [usize; 2]) {
    (0..3).for_each(|node| _ = ok(&rig, &format!("cordon n{node}")));
    let id = start_job(&rig, line);
    sleep(Duration::from_secs(2));
    let mut nodes: [usize; 2] = keepers(&rig).try_into().unwrap();
    let held = |node| client(&rig, node).inboxes(PATIENCE).unwrap().len();
    nodes.sort_by_cached_key(|&node| std::cmp::Reverse(held(node)));
    (rig, id, nodes)
}

fn a_keeper_that_is_cut_off_is_replaced_and_goes_when_the_cut_heals() {
    cut_each_keeper_off(COUNTING);
}

/// The keepers are near their quota, so that what is written during the cut waits in the stream.
fn a_keeper_that_has_only_lost_a_writer_keeps_its_own_streams() {
    const WRITER: &str = "import os, time
count, note = 0, os.open('saved', os.O_WRONLY | os.O_CREAT, 0o666)
while not os.path.exists('stop'):
    while count == 31 << 20 and not os.path.exists('go'): time.sleep(0.1)
    count += os.write(2, b'#' * 65536)
    os.pwrite(note, b'%12d' % count, 0)";
    let (rig, dir) = (start(8, ArbiterKind::Etcd), tempfile::tempdir().unwrap());
    let create = |name, text| std::fs::write(dir.path().join(name), text).unwrap();
    let saved =
        || std::fs::read_to_string(dir.path().join("saved")).ok()?.trim().parse::<usize>().ok();
    create("writer.py", WRITER);
    (0..3).for_each(|node| _ = ok(&rig, &format!("cordon n{node}")));
    let mut run = driftline(&rig, "run --detach");
    let id = run.arg("python3 writer.py | cat").current_dir(dir.path()).output().unwrap().stdout;
    eventually("the first part", || saved().filter(|it| *it == 31 << 20));
    let (last, pair) = (located(&rig, "cat").remove(0).0, keeper_ids(&rig));
    assert!(keepers(&rig).contains(&last) && located(&rig, "python3")[0].0 != last);
    let cut = Cut::Apart { victims: vec![last], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    let heals_at = Instant::now() + LONG;
    await_new_keeper(&rig, &pair);
    create("go", "");
    eventually("a write beyond the quota", || saved().filter(|it| *it > 32 << 20));
    sleep(heals_at.saturating_duration_since(Instant::now()));
    create("stop", "");
    rig.0.heal(&cut, Traffic::All).unwrap();
    eventually("the replaced keeper's end", || (keeper_ids(&rig).len() == 2).then_some(()));
    let attach = format!("attach {}", String::from_utf8(id).unwrap());
    let said = driftline(&rig, &attach).output().unwrap().stderr;
    let (given, saved) = (said.iter().filter(|it| **it == b'#').count(), saved().unwrap());
    assert!(given >= saved, "writes of {saved} bytes had returned, and attach gave {given}");
}

fn a_signal_fails_no_write_that_waits_for_a_failover() {
    let signals = "trap : USR1; while kill -USR1 $$; do sleep 0.01; done >/dev/null 2>&1 &";
    cut_each_keeper_off(&format!("{signals} {COUNTING}"));
}

fn its_commands_work_on_a_drained_machine() {
    let rig = start(5, ArbiterKind::Embedded);
    let id = driftline(&rig, "run --detach").arg("seq 3; sleep 600").output().unwrap().stdout;
    let (id, machine) = (String::from_utf8(id).unwrap(), rig.machine_with_only(0));
    let command = |words: &str| {
        let mut command = driftline(&rig, words);
        command.env("DRIFTLINE_DIR", machine.path()).stdout(std::process::Stdio::piped());
        crate::rig::Running(command.spawn().unwrap())
    };
    let mut attach = command(&format!("attach {id}"));
    std::io::Read::read_exact(attach.0.stdout.as_mut().unwrap(), &mut [0; 6]).unwrap();
    ok(&rig, "drain n0");
    assert!(command("jobs").finish().contains(id.trim()));
    command(&format!("jobs cancel {id}")).finish();
    assert_eq!(eventually("its end", || attach.0.try_wait().unwrap()).code(), Some(143));
}

/// With the node of the work that it has left running.
fn start_a_job_that_lingers() -> (Rig, String, usize) {
    start_a_job_that_leaves("sleep 600")
}

fn start_a_job_that_leaves(work: &str) -> (Rig, String, usize) {
    let rig = start(6, ArbiterKind::Embedded);
    let id =
        driftline(&rig, "run --detach").arg(format!("{work} >/dev/null 2>&1 &")).output().unwrap();
    let id = String::from_utf8(id.stdout).unwrap();
    ok(&rig, &format!("wait {id}"));
    let node = located(&rig, &work[..5])[0].0;
    (rig, id, node)
}

fn nor_of_work_that_had_ended_by_itself() {
    let flag = tempfile::NamedTempFile::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let work = format!("while [ -e {} ]; do sleep 0.1; done", flag.path().display());
    let (rig, id, node) = start_a_job_that_leaves(&work);
    drop(flag);
    eventually("its end", || located(&rig, "while").is_empty().then_some(()));
    rig.0.kill(node);
    ok(&rig, &format!("jobs cancel {id}"));
    ok(&rig, &format!("jobs remove {id}"));
}

fn nor_of_work_on_a_node_that_is_declared_dead() {
    let (rig, id, node) = start_a_job_that_lingers();
    rig.0.kill(node);
    eventually("it is missed", || ok(&rig, "declare-dead").find(&format!("\nn{node} ")));
    let declare = || driftline(&rig, &format!("declare-dead --discard n{node}")).output().unwrap();
    eventually("the end of its lease", || declare().status.success().then_some(()));
    ok(&rig, &format!("jobs remove {id}"));
}

fn nor_of_work_that_was_killed_by_its_id() {
    let (rig, id, node) = start_a_job_that_lingers();
    ok(&rig, &format!("kill {}", located(&rig, "sleep")[0].1.id));
    rig.0.kill(node);
    ok(&rig, &format!("jobs remove {id}"));
}

fn nor_of_work_that_a_cancel_had_killed() {
    let (rig, id, node) = give_up_the_node_of_lingering_work();
    ok(&rig, &format!("jobs cancel --grace 0s {id}"));
    rig.0.kill(node);
    ok(&rig, &format!("jobs remove {id}"));
}

/// As another user's `kill` does it, which tells no keeper.
fn kill_unreported(rig: &Rig, node: usize) {
    rig.ask(node, Request::Kill(located(rig, "sleep")[0].1.id));
}

/// To the keepers that looks like the loss of its node.
fn known_issue_nor_of_work_that_an_administrator_has_killed() {
    crate::rig::should_panic("may go on", || {
        let (rig, id, node) = start_a_job_that_lingers();
        kill_unreported(&rig, node);
        rig.0.kill(node);
        ok(&rig, &format!("jobs remove {id}"));
    });
}

fn nor_of_work_that_a_cancel_had_ended_gently() {
    cancel_gently_and_remove("sleep 600");
}

fn a_daemon_gets_that_sigterm_too() {
    cancel_gently_and_remove("setsid sleep 600");
}

fn cancel_gently_and_remove(work: &str) {
    let (rig, id, node) = start_a_job_that_leaves(work);
    let mut cancel = driftline(&rig, &format!("jobs cancel --grace 10m {id}"));
    let mut cancel = crate::rig::Running(cancel.spawn().unwrap());
    assert!(eventually("SIGTERM ends it", || cancel.0.try_wait().unwrap()).success());
    rig.0.kill(node);
    ok(&rig, &format!("jobs remove {id}"));
}

fn but_not_of_one_that_was_drained() {
    let (rig, id, node) = start_a_job_that_lingers();
    kill_unreported(&rig, node);
    ok(&rig, &format!("drain n{node}"));
    let knows = |other| match rig.ask(other, Request::Roster) {
        Response::Roster(all) => all.iter().any(|it| it.duty == driftline_core::Duty::Drained),
        _ => false,
    };
    eventually("all know of it", || (0..6).all(knows).then_some(()));
    rig.0.kill(node);
    ok(&rig, &format!("jobs remove {id}"));
}

fn cancel_and_remove_say_that_work_on_a_silent_node_may_go_on() {
    remove_twice("remove --force");
}

fn and_so_does_a_removal_without_force() {
    remove_twice("remove");
}

fn remove_twice(removal: &str) {
    let (rig, id, node) = start_a_job_that_lingers();
    rig.0.pause(node);
    for command in ["cancel --grace 0s", removal] {
        let Output { status, stderr, .. } =
            driftline(&rig, &format!("jobs {command} {id}")).output().unwrap();
        let said = String::from_utf8(stderr).unwrap();
        assert!(!status.success() && said.contains(&format!("since n{node} does not")), "{said}");
    }
    rig.0.resume(node);
    ok(&rig, &format!("jobs {removal} {id}"));
    assert!(located(&rig, "sleep").is_empty());
}

fn a_wait_outlasts_a_crash_of_its_machines_only_node() {
    let rig = start(6, ArbiterKind::Etcd);
    let id = start_job(&rig, "trap - TERM; sleep 600");
    let is_used =
        |node: &usize| keepers(&rig).contains(node) || located(&rig, "trap")[0].0 == *node;
    let home = (0..rig.0.size()).find(|it| !is_used(it)).unwrap();
    ok(&rig, &format!("cordon n{home}"));
    let (machine, mut wait) = (rig.machine_with_only(home), driftline(&rig, &format!("wait {id}")));
    let mut wait = crate::rig::Running(wait.env("DRIFTLINE_DIR", machine.path()).spawn().unwrap());
    eventually("it waits", || rig.look_for(|it| it.command.contains(" wait ")));
    rig.0.kill(home);
    sleep(Duration::from_secs(1));
    rig.0.restart(home).unwrap();
    ok(&rig, &format!("jobs cancel {id}"));
    assert_eq!(wait.0.wait().unwrap().code(), Some(143));
}

fn pause_a_keeper_without_the_arbiter() -> (Rig, String, tempfile::TempDir) {
    let (rig, id, [_, victim]) = start_apart_from_the_arbiter();
    rig.0.kill_arbiter();
    rig.0.pause(victim);
    sleep(LONG);
    let machine = rig.machine_with_only(0);
    (rig, id, machine)
}

fn a_wait_says_in_time_that_its_job_does_not_answer() {
    let (rig, id, machine) = pause_a_keeper_without_the_arbiter();
    let (mut wait, began) = (driftline(&rig, &format!("wait {id}")), Instant::now());
    wait.env("DRIFTLINE_DIR", machine.path()).stderr(std::process::Stdio::piped());
    let mut wait = crate::rig::Running(wait.spawn().unwrap());
    let said = BufReader::new(wait.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains("does not answer") && began.elapsed().as_secs() < 5, "{said}");
}

fn and_so_does_a_listing() {
    let (rig, id, machine) = pause_a_keeper_without_the_arbiter();
    let began = Instant::now();
    let listing = driftline(&rig, "jobs").env("DRIFTLINE_DIR", machine.path()).output().unwrap();
    assert!(began.elapsed() < LONG, "it is late: {:?}", began.elapsed());
    assert!(String::from_utf8_lossy(&listing.stdout).contains(id.trim()), "{listing:?}");
}

fn give_up_the_node_of_lingering_work() -> (Rig, String, usize) {
    let (rig, id, node) = start_a_job_that_lingers();
    let others = || (0..rig.0.size()).filter(|&it| it != node);
    for (_, keeper) in located(&rig, "job ").into_iter().filter(|it| it.0 == node) {
        let free = others().find(|it| !keepers(&rig).contains(it)).unwrap();
        ok(&rig, &format!("move {} --to n{free}", keeper.id));
    }
    rig.0.pause(node);
    let has_left = |other| client(&rig, other).info(PATIENCE).unwrap().roster_size == 5;
    eventually("it is given up", || others().all(has_left).then_some(()));
    rig.0.resume(node);
    (rig, id, node)
}

/// It has lost its socket to the keepers, and a command can only kill it.
fn known_issue_work_whose_node_was_once_given_up_gets_sigterm() {
    crate::rig::should_panic("it took the whole grace", || {
        let (rig, id, _) = give_up_the_node_of_lingering_work();
        let began = Instant::now();
        ok(&rig, &format!("jobs cancel --grace 10s {id}"));
        assert!(began.elapsed().as_secs() < 10, "it took the whole grace");
    });
}

fn cut_each_keeper_off(line: &str) {
    let rig = start(5, ArbiterKind::Etcd);
    let id = start_job(&rig, line);
    for victim in keepers(&rig) {
        let cut = Cut::Apart { victims: vec![victim], one_way: false };
        rig.0.cut(&cut, Traffic::All).unwrap();
        let others = || keepers(&rig).into_iter().filter(|&it| it != victim).count();
        eventually("a new keeper", || (others() == 2).then_some(()));
        rig.0.heal(&cut, Traffic::All).unwrap();
        eventually("the old one's end", || (keepers(&rig).len() == 2).then_some(()));
    }
    stop_counting(&rig, &id).unwrap();
}

fn a_job_outlives_a_keeper_that_is_given_up_while_the_other_lacks_the_arbiter() {
    let (rig, id, nodes) = start_apart_from_the_arbiter();
    give_up_a_keeper_while_the_other_lacks_the_arbiter(&rig, nodes, || sleep(LONG));
    stop_counting(&rig, &id).unwrap();
}

fn a_keeper_that_wins_after_it_was_given_up_gets_the_others_streams() {
    let (rig, id, nodes) = start_apart_from_the_arbiter();
    let pair = keeper_ids(&rig);
    give_up_a_keeper_while_the_other_lacks_the_arbiter(&rig, nodes, || {
        await_new_keeper(&rig, &pair);
    });
    stop_counting(&rig, &id).unwrap();
}

fn output_that_is_read_from_a_keeper_that_gives_way_goes_on_at_the_other() {
    let dir = tempfile::tempdir().unwrap();
    let (rig, id, nodes) = start_and_fill_the_quota(dir.path());
    let attach = || driftline(&rig, &format!("attach {id}")).output().unwrap();
    let pair = keeper_ids(&rig);
    let first = thread::scope(|scope| {
        let first = give_up_a_keeper_while_the_other_lacks_the_arbiter(&rig, nodes, || {
            await_new_keeper(&rig, &pair);
            let first = scope.spawn(attach);
            sleep(LONG);
            first
        });
        first.join().unwrap()
    });
    let rest = attach();
    assert!(rest.status.success(), "{}", String::from_utf8_lossy(&rest.stderr));
    assert!(
        [first.stdout, rest.stdout].concat() == std::fs::read(dir.path().join("copy")).unwrap()
    );
    assert!(first.status.success(), "{}", String::from_utf8_lossy(&first.stderr));
}

fn cut_from_the_arbiter(rig: &Rig, victim: usize) -> [Cut; 3] {
    let cuts = [0, 1, 2].map(|other| Cut::Between { victim, other, one_way: false });
    cuts.iter().for_each(|it| rig.0.cut(it, Traffic::All).unwrap());
    cuts
}

/// Returns the cuts that still keep the sound one from the arbiter.
fn cut_off_and_let_back_a_keeper(rig: &Rig, [sound, victim]: [usize; 2]) -> [Cut; 3] {
    let from_the_arbiter = cut_from_the_arbiter(rig, sound);
    let cut = Cut::Apart { victims: vec![victim], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    sleep(LONG);
    rig.0.heal(&cut, Traffic::All).unwrap();
    from_the_arbiter
}

fn give_up_a_keeper_while_the_other_lacks_the_arbiter<T>(
    rig: &Rig,
    nodes: [usize; 2],
    after_its_return: impl FnOnce() -> T,
) -> T {
    let pair = keeper_ids(rig);
    let from_the_arbiter = cut_off_and_let_back_a_keeper(rig, nodes);
    let result = after_its_return();
    from_the_arbiter.iter().for_each(|it| rig.0.heal(it, Traffic::All).unwrap());
    let has_gone = || {
        let now = keeper_ids(rig);
        now.len() == 2 && !pair.iter().all(|it| now.contains(it))
    };
    eventually("its end", || has_gone().then_some(()));
    result
}

/// A keeper loses its streams in a cut only if its node has no copy of them. Returns where it is then.
fn move_off_the_standbys(rig: &Rig, holder: usize, other: usize) -> usize {
    let keeper = located(rig, "job ").into_iter().find(|it| it.0 == other).unwrap().1.id;
    let stands_by = |node| {
        let id = client(rig, node).info(PATIENCE).unwrap().identity.id;
        let inboxes = client(rig, holder).inboxes(PATIENCE).unwrap();
        inboxes.iter().any(|it| it.shared && it.mirrors.contains(&id))
    };
    if !stands_by(other) {
        return other;
    }
    let is_free = |&node: &usize| {
        client(rig, node).processes(PATIENCE).unwrap().iter().all(|it| it.job.is_none())
    };
    let target = (3..rig.0.size())
        .filter(is_free)
        .find(|&it| !stands_by(it))
        .expect("a node without a copy");
    ok(rig, &format!("move {keeper} --to n{target}"));
    sleep(Duration::from_secs(1));
    assert!(!stands_by(target), "a standby has followed the keeper");
    target
}

fn a_job_is_called_lost_only_once_its_missing_keeper_is_known_to_be_dead() {
    let (rig, id, [sound, victim]) = start_apart_from_the_arbiter();
    let victim = move_off_the_standbys(&rig, sound, victim);
    let pair = keeper_ids(&rig);
    cut_off_and_let_back_a_keeper(&rig, [sound, victim]);
    await_new_keeper(&rig, &pair);
    eventually("an answer", || ok(&rig, "jobs").contains("trap").then_some(()));
    rig.0.kill(sound);
    let declare = || driftline(&rig, &format!("declare-dead --discard n{sound}")).output().unwrap();
    eventually("the end of its lease", || {
        let listing = ok(&rig, "jobs");
        assert!(
            ["unreachable", "stalled", "running"].iter().any(|it| listing.contains(it)),
            "{listing}"
        );
        declare().status.success().then_some(())
    });
    // Now and then the keeper finds its successors without the arbiter, and hands over before it dies.
    let has_failed = eventually("the end of the doubt", || {
        let listing = ok(&rig, "jobs");
        listing.contains("running").then_some(false).or(listing.contains("failed").then_some(true))
    });
    match stop_counting(&rig, &id) {
        Ok(()) => assert!(!has_failed),
        Err(said) => assert!(has_failed && said.contains(STREAM_LOST), "{said}"),
    }
}

fn cut_off_while_the_arbiter_is_down(rig: &Rig, victim: usize) {
    rig.0.kill_arbiter();
    let cut = Cut::Apart { victims: vec![victim], one_way: false };
    rig.0.cut(&cut, Traffic::All).unwrap();
    sleep(LONG);
    rig.0.heal(&cut, Traffic::All).unwrap();
    rig.0.restart_arbiter().unwrap();
}

fn a_job_waits_while_a_keeper_is_cut_off_and_the_arbiter_is_down() {
    let (rig, id, [victim, _]) = start_apart_from_the_arbiter();
    cut_off_while_the_arbiter_is_down(&rig, victim);
    stop_counting(&rig, &id).unwrap();
}

/// A lone keeper answers nobody, and needs the arbiter to get a peer.
fn known_issue_a_job_is_read_after_a_keepers_death_while_the_arbiter_is_down() {
    crate::rig::should_panic("it is out of reach", || {
        let (rig, _, [_, victim]) = start_apart_from_the_arbiter();
        rig.0.kill_arbiter();
        rig.0.kill(victim);
        sleep(LONG);
        assert!(!ok(&rig, "jobs").contains("unreachable"), "it is out of reach");
    });
}

fn saved_output_outlives_a_cut_of_its_holder_while_the_arbiter_is_down() {
    read_all_that_was_saved_after_a_cut_of(0);
}

fn saved_output_outlives_a_cut_of_the_other_keeper_while_the_arbiter_is_down() {
    read_all_that_was_saved_after_a_cut_of(1);
}

fn read_all_that_was_saved_after_a_cut_of(keeper: usize) {
    let dir = tempfile::tempdir().unwrap();
    let (rig, id, nodes) = start_and_fill_the_quota(dir.path());
    cut_off_while_the_arbiter_is_down(&rig, nodes[keeper]);
    let output = driftline(&rig, &format!("attach {id}")).output().unwrap();
    let (read, saved) = (output.stdout, std::fs::read(dir.path().join("copy")).unwrap());
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(read.starts_with(&saved), "{} of {} bytes: {said}", read.len(), saved.len());
    assert!(output.status.success(), "{said}");
}

fn saved_output_outlives_the_death_of_a_standby_as_the_arbiter_forgets() {
    // Each stream chooses for itself which keeper's node holds it, and on a busy machine they may differ.
    let staged = (0..4).find_map(|_| {
        let dir = tempfile::tempdir().unwrap();
        let (rig, id, _) = start_and_fill_the_quota(dir.path());
        let inboxes = (0..rig.0.size()).flat_map(|it| client(&rig, it).inboxes(PATIENCE).unwrap());
        let shared = Vec::from_iter(inboxes.filter(|it| it.shared));
        // The output may have a third copy too. The victim is the standby that all the job's streams share.
        let is_common = |id: &&_| shared.iter().all(|it| it.mirrors.contains(id));
        Some((*shared[0].mirrors.iter().find(is_common)?, rig, id, dir))
    });
    let (victim, rig, id, dir) = staged.expect("the streams never share a standby");
    let id_of = |node| client(&rig, node).info(PATIENCE).unwrap().identity.id;
    let standby = (0..rig.0.size()).find(|&it| id_of(it) == victim).unwrap();
    rig.0.kill_arbiter();
    rig.0.kill(standby);
    rig.0.restart_arbiter().unwrap();
    sleep(LONG);
    rig.0.restart(standby).unwrap();
    let output = driftline(&rig, &format!("attach {id}")).output().unwrap();
    let (read, saved) = (output.stdout, std::fs::read(dir.path().join("copy")).unwrap());
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(read.starts_with(&saved), "{} of {} bytes: {said}", read.len(), saved.len());
    let written = (1..).flat_map(|it: u32| format!("{it}\n").into_bytes());
    assert!(written.take(read.len()).eq(read), "a byte is repeated or out of order");
    assert_eq!(output.status.code(), Some(125), "{said}");
    assert!(said.contains(STREAM_LOST) && !said.contains("was lost on node"), "{said}");
}

/// The job's last saved bytes are then only in its stream. The file `copy` gets each once it is saved.
fn start_and_fill_the_quota(dir: &Path) -> (Rig, String, [usize; 2]) {
    let copy = dir.join("copy");
    let line = format!("trap - TERM; (seq 6000000 | tee --output-error=exit {})", copy.display());
    let plan = Plan {
        arbiter: ArbiterKind::Etcd,
        node_flags: vec![format!("--shared-paths={}", dir.display())],
        ..Plan::new(8, env!("CARGO_BIN_EXE_driftline").into())
    };
    let network = Some(Network::enter(Duration::ZERO).unwrap());
    let rig = Rig(Cluster::start_in(network, plan).unwrap());
    let (rig, id, nodes) = run_apart_from_the_arbiter(rig, &line);
    // A listing visits every node and so slows the job down. None is made while the copy grows.
    let mut copied = 0;
    eventually("the quota", || {
        sleep(Duration::from_millis(200));
        let before = std::mem::replace(&mut copied, copy.metadata().ok()?.len());
        (copied == before && ok(&rig, "jobs").contains("blocked")).then_some(())
    });
    sleep(Duration::from_secs(1));
    (rig, id, nodes)
}
