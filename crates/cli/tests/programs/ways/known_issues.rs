//! Moves that are refused or slow, and should not be. Each of these tests is expected to fail.

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use crate::Rig;
use crate::shell::open_to_all;
use crate::state::{COMMAND, start};

#[test]
#[should_panic(expected = "it stays")]
fn a_stage_moves_whose_first_process_has_left_something_running() {
    let rig = open_to_all();
    rig.start("", "sleep 600 &>/dev/null </dev/null &").finish().expect(0, &[]);
    let moved = rig.run(&rig.move_command("sleep"));
    rig.kill_left_running("sleep");
    assert!(moved.status.success(), "it stays: {moved:?}");
}

#[test]
#[should_panic(expected = "it stays")]
fn a_stage_moves_by_criu_with_an_orphan_from_another_session() {
    let rig = Rig::by_criu();
    let mut job = rig.start(
        "",
        "setsid sh -c '(sleep 600 & echo $! >pid); echo up; cat; kill $(cat pid)'; exit",
    );
    assert_eq!(job.read_line(), "up");
    let moved = rig.run(&rig.move_command("setsid"));
    job.finish().expect(0, &[]);
    assert!(moved.status.success(), "it stays: {moved:?}");
}

/// Its heap needs over three seconds of this network.
#[test]
#[should_panic(expected = "it is held")]
fn a_program_that_changes_its_memory_faster_than_the_link_carries_it_is_held_only_briefly() {
    let rig = open_to_all();
    let code = "dd = subprocess.Popen('dd if=/dev/zero of=/dev/null bs=8M'.split())
while 'syscw: 0' in open(f'/proc/{dd.pid}/io').read(): time.sleep(0.01)
pause(); dd.kill(); dd.wait()";
    let job = crate::state::start_by(&rig, rig.command("run --verbose"), code);
    super::slow_down_network();
    rig.ok(&rig.move_command(COMMAND));
    job.await_moves(1);
    let said = job.last_words();
    job.finish().expect(0, &[]);
    let figure = |name| said.split_once(name)?.1.split_once(" ms")?.0.parse::<f64>().ok();
    let held: f64 = ["frozen for ", "earlier stops of "].into_iter().filter_map(figure).sum();
    assert!(held < 1000.0, "it is held for {held} ms");
}

#[test]
#[should_panic(expected = "it has searched")]
fn a_move_of_a_file_that_is_removed_and_open_twice_searches_no_other_process() {
    let rig = open_to_all();
    let job = start(&rig, "both = open('f', 'w'), open('f'); os.remove('f'); pause()");
    let maps = format!("/proc/{}/maps", job.child.id());
    // A file in `/proc` that is not open may be made anew, without its watch.
    let _kept = std::fs::File::open(&maps).unwrap();
    let watch = inotify::init(CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watch, &maps, WatchFlags::OPEN).unwrap();
    rig.ok(&rig.move_command(COMMAND));
    let heard_bytes = rustix::io::ioctl_fionread(&watch).unwrap();
    job.finish().expect(0, &[]);
    assert_eq!(heard_bytes, 0, "it has searched that of `run`");
}
