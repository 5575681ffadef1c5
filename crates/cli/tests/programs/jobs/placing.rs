//! Where a job's keepers are, while nodes come and go.

use super::*;

#[test]
fn the_keepers_of_an_idle_job_return_to_two_zones() {
    let rig = Rig::new();
    let id = rig.detach("echo kept");
    rig.follow("wait", &id).finish().expect(0, &[]);
    // The zone of `n0` and `n4` is left.
    rig.ok("drain n1 n2 n3 n5");
    rig.job_when(&id, |job| job["copies"] == json!(["n0", "n4"]));
    rig.ok("uncordon n1");
    // Unlike `jobs`, this does not wake a keeper.
    eventually("a keeper has left for the other zone", || !rig.list("ps --node n1").is_empty());
    ["n0", "n4"].iter().for_each(|node| rig.signal_node(node, Signal::KILL));
    rig.ok("uncordon n2");
    assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]), "kept\n");
}

#[test]
fn a_move_takes_no_node_past_the_quota_of_memory_unless_a_drain_has_no_other_way() {
    let rig = Rig::new();
    let ids = ["n0 n1", "n2 n3", "n4 n5"].map(|nodes| {
        rig.ok("cordon n0 n1 n2 n3 n4 n5");
        rig.ok(&format!("uncordon {nodes}"));
        let id = rig.detach("dd if=/dev/zero bs=1M count=24 status=none");
        rig.job_when(&id, |job| job["unread_bytes"] == 24 << 20 && job["state"] == "exited");
        id
    });
    rig.ok("uncordon n0 n1 n2 n3");
    let move_to_n0 = |id: &str| format!("{} --to n0", rig.move_command(&format!("job {id}")));
    rig.ok(&move_to_n0(&ids[1]));
    rig.fails(&move_to_n0(&ids[2]), 1, &["`quota-memory`"]);
    rig.ok("drain n2 n3 n4 n5");
    for id in ids {
        rig.job_when(&id, |job| job["copies"] == json!(["n0", "n1"]));
        assert_eq!(rig.follow("attach", &id).finish().expect(0, &[]).len(), 24 << 20);
    }
}
