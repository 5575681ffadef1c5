//! A move changes nothing by which a program knows a process. What it has read before the move is the oracle.

use super::builds::bash;
use super::shell::open_to_all;
use super::signals::compile_with;
use super::state::{COMMAND, moves, start_by, stays};
use super::{Job, Rig, as_nobody};

/// Prints its parent's start time, as its C library's streams read that.
const READER: &str = r#"int main() { char path[40]; long long ticks; sprintf(path, "/proc/%d/stat", getppid());
    fscanf(fopen(path, "r"), "%*d (%*[^)]) %*c %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %lld", &ticks);
    printf("%lld\n", ticks); }"#;

/// Each round's child is born on another node, and each is read by `open`, by `fopen` and by `openat`.
#[test]
fn every_process_keeps_its_start_time_through_any_number_of_moves() {
    let script = r#"
        look() { read -ra it </proc/$1/stat; echo ${it[21]} $(cut -d' ' -f22 /proc/$1/stat) $(cd /proc/$1; awk '{ print $22 }' stat); }
        declare -A was; was[$$]=$(look $$)
        while sleep 600 & was[$!]=$(look $!); echo ready; read; do
            for pid in ${!was[@]}; do [ "$(look $pid)" = "${was[$pid]}" ] || echo "$pid has changed" >&2; done
        done
        kill $(jobs -p)"#;
    for rig in [open_to_all as fn() -> Rig, Rig::by_criu] {
        let rig = rig();
        rig.write("script", script);
        let mut job = rig.start("", "bash script");
        for _ in 0..4 {
            assert_eq!(job.read_line(), "ready");
            rig.ok(&rig.move_command("bash script"));
            job.feed(b"\n");
        }
        assert_eq!(job.finish().stderr, "");
    }
}

#[test]
fn a_moved_jvm_can_kill_its_child() {
    let rig = Rig::new();
    let main = r#"Process child = new ProcessBuilder("sleep", "20").start();
        System.out.println("ready"); System.in.read(); System.out.println(child.destroyForcibly().waitFor());"#;
    rig.write(
        "It.java",
        &format!(
            "class It {{ public static void main(String[] it) throws Exception {{ {main} }} }}"
        ),
    );
    let mut job = rig.start("", "java It.java");
    assert_eq!(job.read_line(), "ready");
    rig.ok(&rig.move_command("java"));
    assert_eq!(job.finish().expect(0, &[]), "137\n");
}

#[test]
fn the_rest_of_that_file_stays_current_when_it_is_read_again() {
    let code = "
start = lambda line: line.split()[21]
was = start(open('/proc/self/stat', 'rb').read()); pause(); file = os.open('/proc/self/stat', 0)
for name, read in (b'one', lambda: os.pread(file, 999, 0)), (b'two', lambda: os.lseek(file, 0, 0) or os.read(file, 999)):
    libc.prctl(15, name); line = read(); assert name in line and start(line) == was, line";
    moves(&open_to_all(), code);
}

/// The file beside it is the kernel's own. Its owner is root once the process has forbidden dumps.
#[test]
fn that_file_has_the_owner_and_the_permissions_of_the_kernels() {
    let code = "
def look(name):
    it = os.stat(name := '/proc/self/' + name)
    return it.st_uid, it.st_gid, it.st_mode, it.st_nlink, it.st_size, it.st_mtime > 0, [os.access(name, how) for how in range(8)]
pause(); assert look('stat') == look('statm') and look('stat')[0] == os.getuid(), look('stat')
libc.prctl(4, 0); assert look('stat') == look('statm') and look('stat')[0] != os.getuid(), look('stat')";
    moves(&open_to_all(), code);
}

#[test]
fn a_descriptor_for_it_never_shows_a_later_process_with_that_pid() {
    let code = "
child = subprocess.Popen(['sleep', '600']); pause(); file = os.open(f'/proc/{child.pid}/stat', 0)
assert b'sleep' in os.read(file, 999); child.kill(); child.wait()
with open('/proc/sys/kernel/ns_last_pid', 'w') as last: last.write(str(child.pid - 1))
later = subprocess.Popen(['tail', '-f', '/dev/null']); assert later.pid == child.pid
try: sys.exit(os.pread(file, 999, 0))
except ProcessLookupError: pass
finally: later.kill()";
    let rig = Rig::new();
    let job = start_by(&rig, rig.command("run"), code);
    rig.ok(&rig.move_command(COMMAND));
    job.finish().expect(0, &[]);
}

#[test]
fn a_program_stays_while_it_has_the_kernels_own_file_open() {
    stays(&open_to_all(), "file = open('/proc/self/stat')", &["another start time"]);
}

fn expect_same_start_time(flags: &[&str]) {
    let rig = Rig::new();
    compile_with(&rig, "reader", READER, flags);
    let mut job: Job = rig.start("", "./reader; read; ./reader; :");
    let before = job.read_line();
    // The kernel counts in hundredths of a second.
    std::thread::sleep(std::time::Duration::from_millis(20));
    rig.ok(&rig.move_command("./reader"));
    assert_eq!(job.finish().expect(0, &[]).trim(), before, "the start time has changed");
}

#[test]
fn a_later_program_finds_the_same() {
    expect_same_start_time(&[]);
}

#[test]
fn so_does_a_static_one() {
    expect_same_start_time(&["-static"]);
}

/// The kernel's file for the first thread is never covered, and has the same addresses.
#[test]
fn addresses_are_shown_to_just_those_readers_to_whom_the_kernel_shows_them() {
    let code = "
pause(); pid = os.getpid(); code = lambda path: open(f'/proc/{pid}/{path}').read().split()[25]
assert code('stat') == code(f'task/{pid}/stat') != '1'
if not os.fork(): os.setuid(65534); os._exit(code('stat') != '1')
assert os.wait()[1] == 0";
    let rig = Rig::new();
    let job = start_by(&rig, rig.command("run"), code);
    rig.ok(&rig.move_command(COMMAND));
    job.finish().expect(0, &[]);
}

/// `ps` would call each process that has moved dead.
#[test]
fn a_stage_fails_if_the_server_of_those_files_dies() {
    let rig = Rig::new();
    let mut job = rig.start("", "read; readlink /proc/self/ns/pid; sleep 600");
    rig.ok(&rig.move_command("read;"));
    job.feed(b"\n");
    let namespace = job.read_line();
    let kill = format!(
        r#"for it in $(grep -lP '^NSpid:.*\t4$' /proc/[0-9]*/status 2>/dev/null | cut -d/ -f3); do
            [ "$(readlink /proc/$it/ns/pid)" = '{namespace}' ] && kill -9 $it && exit
        done; exit 1"#
    );
    bash(&rig, &kill).finish().expect(0, &[]);
    job.finish().expect(125, &["its warden has gone"]);
}

#[test]
fn a_sandbox_can_mount_its_own_proc_after_a_move() {
    let rig = open_to_all();
    let line = "echo ready; read; unshare -Urpf --mount-proc readlink /proc/self; :";
    let mut job = Job::start(as_nobody(&rig, "run").arg(line));
    assert_eq!(job.read_line(), "ready");
    rig.ok(&rig.move_command("echo ready"));
    assert_eq!(job.finish().expect(0, &[]), "1\n");
}

#[test]
fn without_fuse_a_stage_moves_until_it_has_read_a_start_time() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    compile_with(&rig, "reader", READER, &["-static"]);
    let line = "echo ready; read; ./reader; read; ./reader; :";
    let mut job = Job::start(as_nobody(&rig, "run --buffered-writes").arg(line));
    assert_eq!(job.read_line(), "ready");
    (0..2).for_each(|_| drop(rig.ok(&rig.move_command("echo ready"))));
    job.feed(b"\n");
    let before = job.read_line();
    // Where every user may open /dev/fuse, it moves.
    let moved = rig.run(&rig.move_command("echo ready"));
    let said = String::from_utf8_lossy(&moved.stderr);
    assert!(moved.status.success() || said.contains("another start time"), "{said}");
    assert_eq!(job.finish().expect(0, &[]).trim(), before);
}
