//! A node whose memory is limited as a whole, as by `MemoryMax=` or in a container.

use std::fs;
use std::io::{BufRead, BufReader, Write};

use super::*;

crate::tests! {
    a_program_that_uses_up_the_memory_is_killed_and_its_node_is_not,
    every_program_is_killed_before_its_node_and_its_warden,
    a_tmpdir_is_full_before_its_nodes_memory_is,
    a_program_does_not_move_to_a_node_whose_limit_leaves_it_no_room,
}

const LIMIT_BYTES: u64 = 128 << 20;

/// A cgroup that holds one node, and all that it starts from now on.
struct Limit {
    cgroup: PathBuf,
}

impl Limit {
    fn on(rig: &Rig, node: usize) -> Self {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap();
        let legacy = memberships.lines().find_map(|line| line.split_once(":memory:"));
        let (parent, file) = match legacy {
            Some((_, own)) => (format!("/sys/fs/cgroup/memory{own}"), "memory.limit_in_bytes"),
            None => ("/sys/fs/cgroup".to_owned(), "memory.max"),
        };
        let cgroup = Path::new(&parent).join(format!("limited-{}", id_of(rig, node)));
        fs::create_dir(&cgroup).unwrap();
        fs::write(cgroup.join(file), LIMIT_BYTES.to_string()).unwrap();
        for (swap, bytes) in [("memory.memsw.limit_in_bytes", LIMIT_BYTES), ("memory.swap.max", 0)]
        {
            fs::write(cgroup.join(swap), bytes.to_string()).ok();
        }
        fs::write(cgroup.join("cgroup.procs"), rig.0.node(node).pid.unwrap().to_string()).unwrap();
        Self { cgroup }
    }
}

impl Drop for Limit {
    fn drop(&mut self) {
        let above = self.cgroup.with_file_name("cgroup.procs");
        eventually("the cgroup goes", || {
            let members = fs::read_to_string(self.cgroup.join("cgroup.procs")).unwrap();
            members.lines().for_each(|pid| _ = fs::write(&above, pid));
            fs::remove_dir(&self.cgroup).ok()
        });
    }
}

/// Says `set_duty` of each node but n0.
fn others(rig: &Rig, set_duty: &str) {
    for node in ["n1", "n2"] {
        ROOT.runs(rig, &[set_duty, node]).unwrap();
    }
    let open = if set_duty == "cordon" { 1 } else { NODES };
    let node = rig.node(0);
    eventually("n0 hears of that", || (node.nodes().unwrap().len() == open).then_some(()));
}

/// The kernel counts a file in memory against no process, so the program looks smaller than its node.
fn a_program_that_uses_up_the_memory_is_killed_and_its_node_is_not() {
    let rig = Rig::with(USERS);
    let (witness, _limit) = (Witness::start(&rig), Limit::on(&rig, 0));
    others(&rig, "cordon");
    let fill = "import os\nfile = os.memfd_create(\"\")\n\
                for _ in range(4096): os.write(file, bytes(65536))";
    BOB.runs(&rig, &["run", &format!("/usr/bin/python3 -S -c '{fill}'")]).unwrap_err();
    witness.ends_whole();
}

fn every_program_is_killed_before_its_node_and_its_warden() {
    let rig = Rig::with(USERS);
    let score = |pid: &str| -> i32 {
        fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).unwrap().trim().parse().unwrap()
    };
    let [helpers, programs] = [900, 1000].map(|points| (score("self") + points).min(1000));
    let spawned = Relay::start_on(&BOB.node(&rig, 0), &relay(&rig), Some("n1"));
    spawned.passes_a_record();
    let (_, process) = rig.look_for(|it| it.id == in_core(spawned.id)).unwrap();
    assert_eq!(score(&process.pid.unwrap().to_string()), programs);

    let script = "{ echo; read; cat /proc/1/oom_score_adj /proc/self/oom_score_adj; }";
    let mut run = rig.run(0, BOB.command(&rig, &["run", script]).stdin(Stdio::piped()));
    BufReader::new(run.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    rig.move_around(rig.look_for(|it| it.command == script).unwrap().1.id, 1);
    writeln!(run.0.stdin.take().unwrap()).unwrap();
    assert_eq!(run.finish(), format!("{helpers}\n{programs}\n"));
}

fn a_tmpdir_is_full_before_its_nodes_memory_is() {
    let rig = Rig::with(USERS);
    let _limit = Limit::on(&rig, 0);
    others(&rig, "cordon");
    let fill = "LC_ALL=C head -c 256M /dev/zero >$TMPDIR/zeroes";
    assert_says(BOB.runs(&rig, &["run", fill]).unwrap_err(), "No space left on device");
}

fn a_program_does_not_move_to_a_node_whose_limit_leaves_it_no_room() {
    let rig = Rig::with(USERS);
    let _limit = Limit::on(&rig, 1);
    others(&rig, "cordon");
    let script =
        "/usr/bin/python3 -uc 'large = b\"x\" * (192 << 20); print(); input(); print(len(large))'";
    let mut run = rig.run(0, BOB.command(&rig, &["run", script]).stdin(Stdio::piped()));
    BufReader::new(run.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    others(&rig, "uncordon");
    rig.refuses(rig.look_for(|it| it.command == script).unwrap().1.id, "the target has room for");
    writeln!(run.0.stdin.take().unwrap()).unwrap();
    assert_eq!(run.finish(), format!("{}\n", 192 << 20));
}
