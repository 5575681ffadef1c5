//! A job is its user's, and keeps its output within that user's quota.

use super::stolen::Remote;
use super::*;

crate::tests! {
    many_users_jobs_together_stay_within_the_budget,
    a_quota_above_the_budget_leaves_a_keeper_small_enough_to_move,
    one_is_removed_though_a_keepers_node_does_not_admit_its_user,
    work_that_lingers_on_such_a_node_is_not_taken_for_ended,
    another_user_can_neither_see_nor_read_nor_end_it,
    a_listing_at_the_quota_of_processes_says_so,
    a_users_jobs_share_one_quota_and_each_can_still_be_read,
    jobs_at_the_quota_of_processes_keep_two_copies_and_can_be_read_after_a_crash,
}

fn detach(rig: &Rig, user: User, pipeline: &str) -> String {
    user.runs(rig, &["run", "--detach", pipeline]).unwrap().trim().to_owned()
}

fn another_user_can_neither_see_nor_read_nor_end_it() {
    let rig = Rig::with(USERS);
    let id = detach(&rig, ANN, "id -u");
    assert_eq!(BOB.runs(&rig, &["jobs", "--json"]).unwrap().trim(), "[]");
    for command in ["attach", "wait", "jobs cancel", "jobs remove --force"] {
        let words = Vec::from_iter(command.split(' ').chain([&*id]));
        assert_says(BOB.runs(&rig, &words).unwrap_err(), "there is no job");
    }
    let by_name = BOB.node(&rig, 0).connect_to(&format!("~{}/job/{id}", ANN.uid), None);
    assert_eq!(by_name.unwrap_err().cause(), driftline_client::Cause::Denied);
    assert_eq!(ANN.runs(&rig, &["attach", &id]).unwrap(), "61001\n");
}

fn a_listing_at_the_quota_of_processes_says_so() {
    let rig = Rig::with(&format!("{USERS} --quota-processes 8"));
    ANN.runs(&rig, &["attach", &detach(&rig, ANN, "true")]).unwrap();
    eventually("its end", || rig.look_for(|it| !it.is_keeper()).is_none().then_some(()));
    let join = || ANN.does(|| driftline_client::Node::connect_at(rig.socket(0))).ok();
    let (_all, machine) = (Vec::from_iter(std::iter::from_fn(join)), rig.machine_with_only(0));
    let listing = ANN.command(&rig, &["jobs"]).env("DRIFTLINE_DIR", machine.path()).output();
    assert_says(String::from_utf8(listing.unwrap().stderr).unwrap(), "quota");
}

fn a_users_jobs_share_one_quota_and_each_can_still_be_read() {
    let rig = Rig::with(&format!("{USERS} --quota-memory 24MiB"));
    // Each alone would fit into half of that, but two must meet on some node.
    let line = "dd if=/dev/zero bs=128K count=80 status=none";
    let ids = Vec::from_iter((0..NODES / 2 + 1).map(|_| detach(&rig, ANN, line)));
    eventually("the quota", || ANN.runs(&rig, &["jobs"]).ok()?.find("blocked"));
    BOB.runs(&rig, &["wait", &detach(&rig, BOB, line)]).unwrap();
    for id in ids.iter().rev() {
        assert_eq!(ANN.runs(&rig, &["attach", id]).unwrap().len(), 10 << 20);
    }
}

fn jobs_at_the_quota_of_processes_keep_two_copies_and_can_be_read_after_a_crash() {
    const JOBS: usize = 17;
    let rig = Rig::with(&format!("{USERS} --quota-processes {}", JOBS - 1));
    // A start is refused if its command has joined a node that is nearly full.
    let start = || ANN.runs(&rig, &["run", "--detach", "echo kept"]).ok();
    let ids = [(); JOBS].map(|()| {
        let id = eventually("a start", start).trim().to_owned();
        eventually("its end", || ANN.runs(&rig, &["wait", &id]).ok());
        id
    });
    rig.0.kill(2);
    let keepers = |node| {
        let all = ANN.control(&rig, node).processes(PATIENCE).unwrap();
        let its = |id: &&String| all.iter().any(|it| it.command == format!("job {id}"));
        ids.iter().filter(its).count()
    };
    eventually("two copies of each", || ([0, 1].map(keepers) == [JOBS; 2]).then_some(()));
    assert_says(ANN.runs(&rig, &["run", "--detach", "true"]).unwrap_err(), "quota");
    for id in ids {
        assert_eq!(ANN.runs(&rig, &["attach", &id]).unwrap(), "kept\n");
        ANN.runs(&rig, &["jobs", "remove", &id]).unwrap();
    }
}

fn one_is_removed_though_a_keepers_node_does_not_admit_its_user() {
    let rig = Rig::with(USERS);
    drop(Remote::start(&rig, "closed", &[]));
    let closed = Remote::start_again(&rig, "closed", "");
    let id = detach(&rig, ANN, "true");
    ANN.runs(&rig, &["wait", &id]).unwrap();
    ROOT.runs(&rig, &["drain", "n1", "n2"]).unwrap();
    let keepers = || closed.dir.client("closed").unwrap().processes(PATIENCE).unwrap().len();
    assert_eq!(keepers(), 1);
    let machine = rig.machine_with_only(0);
    ANN.runs(&rig, &["--dir", machine.path().to_str().unwrap(), "jobs", "remove", &id]).unwrap();
    assert_eq!(keepers(), 0);
}

fn work_that_lingers_on_such_a_node_is_not_taken_for_ended() {
    let rig = Rig::with(USERS);
    let closing = Remote::start_for(&rig, "closing", ANN);
    let id = detach(&rig, ANN, "sleep 600 >/dev/null 2>&1 &");
    ANN.runs(&rig, &["wait", &id]).unwrap();
    let mut node = closing.dir.client("closing").unwrap();
    let mut lingers = || node.processes(PATIENCE).unwrap().iter().any(|it| !it.is_keeper());
    assert!(lingers());
    closing.turn_away(&rig, ANN);

    let (machine, socket) = (rig.machine_with_only(0), closing.dir.socket("closing"));
    std::os::unix::fs::symlink(socket, machine.path().join("sockets/closing")).unwrap();
    let give =
        |word| ANN.runs(&rig, &["--dir", machine.path().to_str().unwrap(), "jobs", word, &id]);
    assert_says(give("remove").unwrap_err(), "closing no longer admits you");
    give("cancel").unwrap();
    eventually("its end", || (!lingers()).then_some(()));
    give("remove").unwrap();
}

fn a_quota_above_the_budget_leaves_a_keeper_small_enough_to_move() {
    let rig = Rig::with(&format!("{USERS} --budget 64MiB --quota-memory 128MiB"));
    detach(&rig, ANN, "dd if=/dev/zero bs=500000 count=200 status=none");
    eventually("its bound", || ANN.runs(&rig, &["jobs"]).unwrap().find("blocked"));
    let (node, _) = rig.look_for(|it| it.is_keeper()).unwrap();
    ROOT.runs(&rig, &["drain", &format!("n{node}"), "--timeout", "20s"]).unwrap();
}

fn many_users_jobs_together_stay_within_the_budget() {
    let rig = Rig::with("--users everyone --budget 64MiB");
    let mut kept = 0;
    for uid in 64_000..64_008 {
        let user = User { uid, ..ANN };
        detach(&rig, user, "dd if=/dev/zero bs=500000 count=200 status=none");
        kept += 2 * eventually("its bound", || {
            let jobs: serde_json::Value =
                user.runs(&rig, &["jobs", "--json"]).unwrap().parse().unwrap();
            jobs[0]["unread_bytes"].as_u64().filter(|_| jobs[0]["state"] == "blocked")
        });
    }
    assert!(kept >> 20 < 64 * NODES as u64, "the nodes keep {kept} bytes");
}
