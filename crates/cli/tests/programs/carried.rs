//! State of the kernel's that CRIU or `tar` would change, and that the wardens carry or refuse.

mod by_criu;

use std::process::Command;

use super::builds::bash;
use super::sandbox::Sandbox;
use super::shell::open_to_all;
use super::signals::compile_with;
use super::state::{COMMAND, moves, start, start_by, stays};
use super::{Job, Rig, as_nobody};

/// The code must also hold after a move that is refused at its very end, when the target has restored it.
#[track_caller]
fn holds_after_any_move(rig: &Rig, code: &str) {
    moves(rig, code);
    let job = start(rig, code);
    let is_it = |it: &&crate::sandbox::Process| it.command.trim() == COMMAND;
    for process in rig.processes().iter().filter(is_it) {
        rustix::process::setpriority_process(Some(process.pid), -5).unwrap();
    }
    rig.fails(&rig.move_command(COMMAND), 1, &["has a priority"]);
    job.finish().expect(0, &[]);
}

#[test]
fn every_kind_of_descriptor_goes_on_sending_its_signal_with_its_number() {
    let code = "
import signal
signal.pthread_sigmask(signal.SIG_BLOCK, [40]); os.mkfifo(tmp + '/p'); pair = socket.socketpair()
ends = [os.pipe(), [it.fileno() for it in pair], (os.open(tmp + '/p', os.O_NONBLOCK), os.open(tmp + '/p', os.O_WRONLY))]
for number in 0, *dict(ends):
    fcntl.fcntl(number, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(number, fcntl.F_SETSIG, 40)
    fcntl.fcntl(number, fcntl.F_SETFL, os.O_ASYNC)
def signalled():
    info, numbers = (ctypes.c_int * 32)(), set()
    while libc.sigtimedwait(struct.pack('Q120x', 1 << 39), info, bytes(16)) > 0: numbers.add(info[6])
    return numbers
pause(); assert signalled() == {0}
for reader, writer in ends: os.write(writer, b'x'); assert signalled() == {reader}, reader";
    holds_after_any_move(&open_to_all(), code);
}

#[test]
fn a_parent_hears_once_of_each_stop_and_continuation() {
    let code = "
import signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
def child(collects, *signals):
    if not (pid := os.fork()):
        threading.Thread(target=signal.pause).start(); os.kill(os.getpid(), signal.SIGSTOP); signal.pause()
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WNOWAIT)
    for it in signals: os.kill(pid, it)
    if collects: os.waitid(os.P_PID, pid, os.WSTOPPED | os.WCONTINUED)
    return pid
children = [child(True), child(False), child(True, signal.SIGCONT), child(False, signal.SIGCONT)]
is_settled = lambda pid: all(open(f'/proc/{it}/stat').read().split()[2] in 'ST' for it in os.listdir(f'/proc/{pid}/task'))
while not all(map(is_settled, children)): pass
signal.sigwait([signal.SIGCHLD]); pause(); pending = signal.sigpending()
news = [os.waitid(os.P_PID, it, os.WSTOPPED | os.WCONTINUED | os.WNOHANG) for it in children]
for it in children: os.kill(it, 9)
assert [it and it.si_code for it in news] == [None, os.CLD_STOPPED, None, os.CLD_CONTINUED], news
assert not pending, pending";
    holds_after_any_move(&open_to_all(), code);
}

#[test]
fn the_parts_of_a_split_mapping_stay_as_they_were_and_can_join_again() {
    let code = "
word = libc.mmap.restype = libc.mremap.restype = ctypes.c_long
def split(flags, call, there, back):
    whole = libc.mmap(None, 5 << 12, 0, 0x22 | flags, -1, None) + 4096; libc.mprotect(word(whole), 3 << 12, 3)
    ctypes.memset(whole, 1, 1); ctypes.memset(whole + 8192, 1, 1); assert call[0](word(whole + 4096), 4096, there) == 0
    return whole, call[-1], back
ways = [*(([libc.mprotect], it, 3) for it in (0, 1, 5, 7)), ([libc.mlock, libc.munlock], 0, 0),
        ([libc.mlock2, libc.munlock], 1, 0), ([libc.madvise], mmap.MADV_DONTDUMP, mmap.MADV_DODUMP)]
each = lambda: [split(flags, *way) for flags in (0, 0x4000) for way in ways]
splits, (reader, writer) = each(), os.pipe()
if not os.fork(): os.close(writer); os.read(reader, 1); os._exit(0)
splits += each()
def look():
    smaps = open('/proc/self/smaps').read()
    flags = lambda at: smaps.split(f'\\n{at:x}-{at + 4096:x} ')[1].split('VmFlags:')[1].split('\\n')[0].split()
    return [set(flags(whole + 4096)) - {'sd'} for whole, *_ in splits]
was = look(); pause(); assert look() == was, (was, look())
for at, (whole, call, back) in enumerate(splits):
    call(word(whole + 4096), 4096, back); assert libc.mremap(word(whole), 3 << 12, 6 << 12, 1) != -1, at";
    moves(&open_to_all(), code);
}

#[test]
fn every_kind_of_file_in_tmpdir_keeps_all_its_attributes() {
    let code = "
import tempfile
os.chdir(tmp); os.mkdir('d'); os.symlink('../f', 'd/l'); os.mkfifo('d/p', 0o640); os.link('d/l', '-l\\n', follow_symlinks=False)
open('-a\\\\n', 'w').write('x')
held = [open('f', 'w'), open('full', 'w'), open('gone', 'w'), tempfile.TemporaryFile()]; os.remove('gone')
for it, mode in zip(held, (1, 0, 1, 1)): libc.fallocate(it.fileno(), mode, ctypes.c_long(0), ctypes.c_long(1 << 20))
names = ['.', 'd', 'd/l', 'd/p', '-l\\n', '-a\\\\n']; os.chmod('d', 0o500)
for it in names: os.utime(it, ns=(1, 2), follow_symlinks=False)
for it in held: os.utime(it.fileno(), ns=(3, 4))
look = lambda: [(*it, it.st_atime_ns, it.st_mtime_ns, it.st_ctime_ns, it.st_blocks)
                for it in [*map(os.lstat, names), *(os.fstat(it.fileno()) for it in held)]]
was = look(); pause(); assert look() == was, [it for it in zip(was, look()) if it[0] != it[1]]
assert os.readlink('d/l') == '../f' and open('-a\\\\n').read() == 'x'";
    holds_after_any_move(&open_to_all(), code);
}

#[test]
fn so_do_they_keep_extended_attributes_and_the_access_control_list_that_a_directory_hands_down() {
    let code = "
name, acl = 'system.posix_acl_default', struct.pack('<I', 2) + b''.join(struct.pack('<HHi', it, 7, -1) for it in (1, 4, 32))
os.chdir(tmp); os.mkdir('d'); os.setxattr('d', name, acl); open('f', 'w')
try: os.setxattr('f', 'user.note', b'kept') # A tmpfs has these since Linux 6.6.
except OSError: pass
look = lambda: [(it, os.getxattr(path, it)) for path in 'df' for it in os.listxattr(path)]
was = look(); pause(); assert (name, acl) in was == look()";
    moves(&open_to_all(), code);
}

/// The second file sends the program by CRIU.
#[test]
fn so_do_files_without_a_name_anywhere() {
    let rig = open_to_all();
    for more in ["", "files.append(os.open('gone', os.O_CREAT | os.O_RDWR)); os.remove('gone')"] {
        let code = format!(
            "files = [os.open('.', os.O_TMPFILE | os.O_RDWR)]; {more}
for it in files: os.fchown(it, -1, 4000); os.setxattr(it, 'user.note', b'kept'); os.utime(it, ns=(1, 2))
look = lambda: [(os.listxattr(it), *[getattr(os.fstat(it), 'st_' + name) for name in ('gid', 'atime_ns', 'mtime_ns')]) for it in files]
was = look(); pause(); assert look() == was, (was, look())"
        );
        let job = start_by(&rig, rig.command("run"), &code);
        (0..2).for_each(|_| drop(rig.ok(&rig.move_command(COMMAND))));
        job.finish().expect(0, &[]);
    }
}

#[test]
fn so_does_an_empty_tmpdir_keep_its_mode_and_times() {
    let code = "os.chmod(tmp, 0o750); os.utime(tmp, (1, 2)); pause(); it = os.stat(tmp)\n\
                assert (it.st_mode & 0o777, it.st_atime, it.st_mtime) == (0o750, 1, 2)";
    moves(&open_to_all(), code);
}

#[test]
fn blocks_that_are_reserved_among_holes_keep_a_program_where_it_is() {
    let code = "os.posix_fallocate(os.open(tmp + '/f', os.O_CREAT | os.O_RDWR), 1 << 20, 1 << 16)";
    stays(&open_to_all(), code, &["/f would not keep its attributes", "reserved blocks"]);
}

#[test]
fn so_does_an_unread_error_in_a_pair_of_sockets_which_is_still_there_afterwards() {
    let rig = open_to_all();
    let code = "one, other = socket.socketpair(); other.send(b'x'); one.send(b'y'); one.close(); pause()\n\
                assert other.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) != 0";
    let job = start(&rig, code);
    rig.fails(&rig.move_command(COMMAND), 1, &["has an error waiting"]);
    job.finish().expect(0, &[]);
}

#[test]
fn a_pipe_whose_mode_has_been_changed_keeps_a_program_where_it_is() {
    stays(&open_to_all(), "os.fchmod(os.pipe()[0], 0o666)", &["a pipe with the mode 666"]);
}

/// The second kind is `MAP_DROPPABLE`, which older kernels lack.
#[test]
fn memory_that_a_fork_wipes_is_still_wiped() {
    let code = "
pages = [mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)]; pages[0].madvise(18); pages[0][1] = 7
try: pages.append(mmap.mmap(-1, 4096, 8))
except OSError: pass
pause(); assert pages[0][1] == 7
for it in pages: it[0] = 1
if not os.fork(): os._exit(sum(it[0] for it in pages))
assert os.wait()[1] == 0";
    moves(&open_to_all(), code);
}

/// As Node.js has them. On a processor without them this is a plain move.
#[test]
fn protection_keys_keep_their_numbers_their_memory_and_each_threads_rights() {
    let code = "
import concurrent.futures
keys = [libc.pkey_alloc(0, it) for it in (0, 0, 2)]; libc.pkey_free(keys.pop(0)); keys = [it for it in keys if it > 0]
assert keys or ' ospke' not in open('/proc/cpuinfo').read()
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE); page[1] = 7; start = ctypes.byref(ctypes.c_char.from_buffer(page))
other = concurrent.futures.ThreadPoolExecutor(1)
for it in keys[1:]: assert libc.pkey_mprotect(start, 4096, 3, it) == other.submit(libc.pkey_set, it, 0).result() == 0
look = lambda: ([libc.pkey_get(it) for it in keys], libc.syscall(318, start, 1, 0))
both = lambda: (look(), other.submit(look).result())
was = both(); assert not keys or was == (([0, 2], -1), ([0, 0], 1)), was
pause(); assert both() == was and page[1] == 7
assert libc.pkey_alloc(0, 0) == (1 if keys else -1) and not any(map(libc.pkey_free, keys))";
    moves(&open_to_all(), code);
}

#[test]
fn a_program_that_can_do_without_an_io_uring_gets_none_and_moves() {
    let code = "libc = ctypes.CDLL(None, use_errno=True)\n\
                assert (libc.syscall(425, 8, bytes(120)), ctypes.get_errno()) == (-1, 38)\n\
                assert (libc.syscall(3, -1), ctypes.get_errno(), libc.syscall(39)) == (-1, 9, os.getpid()); pause()";
    moves(&open_to_all(), code);
}

#[test]
fn a_timer_that_does_not_ring_in_the_move_keeps_its_last_overruns_and_its_beat() {
    let code = "
import signal
signal.pthread_sigmask(0, [40]); libc.syscall(222, 0, struct.pack('qii48x', 0, 40, 0), bytes(bytearray(8)))
libc.syscall(223, 0, 1, struct.pack('4q', 1000, 0, int(time.time()) - 7100, 0), None); signal.sigwait([40]); pause()
libc.syscall(224, 0, left := (ctypes.c_long * 4)())
assert libc.syscall(225, 0) == 7 and not signal.sigpending() and 600 < left[2] < 900";
    moves(&open_to_all(), code);
    moves(&Rig::by_criu(), code);
}

/// Only taking a signal sets that count, and here that would take the periods of the move too.
#[test]
fn a_timer_remembers_the_overruns_of_the_signal_that_was_taken_last() {
    let code = "
import signal
signal.pthread_sigmask(0, [40]); libc.syscall(222, 1, struct.pack('qii48x', 0, 40, 0), bytes(bytearray(8)))
libc.syscall(223, 0, 0, struct.pack('4q', 0, 10**7, 0, 1), None); time.sleep(0.1); signal.sigwait([40])
was = libc.syscall(225, 0); assert was > 0
while not signal.sigpending(): pass
pause(); assert libc.syscall(225, 0) == was, 'the count has been reset'";
    let rig = open_to_all();
    let job = start(&rig, code);
    rig.fails(&rig.move_command(COMMAND), 1, &["`timer_getoverrun` would forget"]);
    job.finish().expect(0, &[]);
}

/// Expected to fail: the periods are counted by taking the signal, and that could take the other timer's.
#[test]
#[should_panic(expected = "missed periods cannot be counted")]
fn a_program_moves_while_a_signal_that_two_timers_share_waits() {
    let code = "
import signal
signal.pthread_sigmask(0, [40])
for _ in 0, 1: libc.syscall(222, 1, struct.pack('qii48x', 0, 40, 0), bytes(bytearray(8)))
libc.syscall(223, 0, 0, struct.pack('4q', 1000, 0, 0, 1), None)
while not signal.sigpending(): pass
pause()";
    moves(&open_to_all(), code);
}

#[test]
fn a_fifo_keeps_its_bytes_between_two_readers() {
    let code = "
os.mkfifo(fifo := tmp + '/f'); reader = os.open(fifo, os.O_NONBLOCK); writer = os.open(fifo, os.O_WRONLY)
os.write(writer, b'kept'); os.close(reader); pause(); assert os.read(os.open(fifo, os.O_NONBLOCK), 9) == b'kept'";
    moves(&open_to_all(), code);
}

pub const READERLESS_PIPE: &str = "
reader, writer = os.pipe(); fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 1 << 17); bytes = os.urandom(1 << 17)
os.write(writer, bytes); os.close(reader); os.dup(writer); pause()
poll = select.poll(); poll.register(writer); assert poll.poll() == [(writer, select.POLLERR)]
assert fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ) == 1 << 17
assert os.read(os.open(f'/proc/self/fd/{writer}', os.O_NONBLOCK), 1 << 18) == bytes";

#[test]
fn a_pipe_without_a_reader_moves_by_criu() {
    moves(&Rig::by_criu(), READERLESS_PIPE);
}

/// Runs it with and without a node that is not root, and has further groups.
fn expect_true_owners(line: &str) {
    expect_true_owners_under("./driftline run --buffered-writes", line);
}

fn expect_true_owners_under(run: &str, line: &str) {
    let as_member = |sandbox: &Sandbox, program: &str| {
        let (model, mut command) = (as_nobody(sandbox, ""), Command::new("setpriv"));
        command.args(["--reuid=65534", "--regid=65534", "--groups=12,34"]).args(program.split(' '));
        command.envs(model.get_envs().map(|it| (it.0, it.1.unwrap()))).current_dir(sandbox.path());
        command.env_remove("TMPDIR");
        command
    };
    let rig = Rig::with(|sandbox| as_member(sandbox, "./driftline up --detach --nodes 3"));
    let source = "#include <sys/stat.h>\nint main() { struct stat it; stat(\"f\", &it); printf(\"%d\", it.st_uid); }";
    compile_with(&rig, "static", source, &["-static"]);
    bash(&rig, "touch f; chown 5:34 f; ln -s f l; chown -h 6:7 l").finish().expect(0, &[]);
    let [ours, plain] = [run, "bash -c"]
        .map(|it| Job::start(as_member(&rig, it).arg(line)).finish().expect(0, &[]));
    assert_eq!(ours, plain, "the owner is hidden");
}

#[test]
fn a_stage_of_a_node_that_is_not_root_sees_who_owns_a_file() {
    expect_true_owners(
        "stat -c %u:%g /usr/bin/env /bin/ . l - <f; stat -Lc %u l; tar c f l | tar tv; find f l -uid 5; id -G",
    );
}

#[test]
fn it_gives_a_file_to_any_of_its_users_groups() {
    expect_true_owners(
        "mkdir d; cd d; echo a >f; ln -s f l; chgrp 34 l; chgrp -h 12 l; sed -i s/a/b/ f; cp -p f g; \
         perl -e 'chown -1, 12, q(.)'; stat -c %g f g l .; chgrp 56 f 2>&1; chown 5 f 2>&1; \
         chgrp 12 absent '' 2>&1; cd ..; rm -r d",
    );
}

#[test]
fn it_copies_anothers_file_into_its_temporary_directory() {
    expect_true_owners("t=$(mktemp -p \"$TMPDIR\"); cp -p f $t 2>&1; echo $?; rm $t");
}

#[test]
fn a_change_of_group_by_a_link_into_proc_does_not_succeed_in_vain() {
    expect_true_owners(
        "touch g; chgrp 34 /dev/stdin <g 2>/dev/null || chgrp 34 /dev/fd/0 <g; stat -c %g g; \
         exec 3<g; chgrp 12 /proc/$$/fd/3 2>&1; stat -c %g g; rm g",
    );
}

#[test]
fn no_signal_fails_a_change_of_group() {
    expect_true_owners(
        r#"touch g; /usr/bin/python3 -c "import os, signal
signal.signal(signal.SIGALRM, lambda *_: 0); signal.setitimer(0, 0.0005, 0.0005)
for _ in range(1000): os.chown('g', -1, 34)
signal.setitimer(0, 0)" 2>&1; rm g"#,
    );
}

/// Expected to fail: that file system belongs to the stage's user namespace.
#[test]
#[should_panic(expected = "the owner is hidden")]
fn a_file_keeps_its_group_in_that_directory() {
    expect_true_owners("t=$(mktemp -p \"$TMPDIR\"); cp -p f $t; stat -c %g $t; rm $t");
}

#[test]
fn it_can_name_another_user_in_an_access_control_list() {
    expect_true_owners(
        r#"touch g; /usr/bin/python3 -c "import os, struct
entries = 1,6,-1, 2,6,1234, 4,0,-1, 16,6,-1, 32,0,-1
os.setxattr('g', 'system.posix_acl_access', struct.pack('<I' + 'HHi' * 5, 2, *entries))" 2>&1
        mkdir d; sed -i s/a/b/ g; cp -p g d/copy; ln -s g d/link; /usr/bin/python3 -c "import os, shutil
shutil.copy2('g', 'd/python'); os.setxattr('d', 'system.posix_acl_default', os.getxattr('g', 'system.posix_acl_access'))
os.setxattr('g', 'user.other', b'x'); os.mkdir('d/later')
for it in 'g', 'd', 'd/copy', 'd/python', 'd/later': print(it, [os.getxattr(it, name) for name in sorted(os.listxattr(it))])
for it in 'd/link', 'absent', 'f':
    try: os.getxattr(it, 'system.posix_acl_access', follow_symlinks=False)
    except OSError as error: print(error)" 2>&1; rm -r g d"#,
    );
}

/// Expected to fail: the kernel lets such a node map no id but its own, and only the preloaded library asks for more.
#[test]
#[should_panic(expected = "the owner is hidden")]
fn so_does_a_static_program_there() {
    expect_true_owners("./static");
}

#[test]
fn it_does_in_a_stage_that_is_never_to_move() {
    expect_true_owners_under("./driftline run --buffered-writes --no-moves", "./static; id -G");
}

#[test]
fn such_a_stage_stays_on_any_node() {
    let rig = Rig::new();
    let job = rig.start("--no-moves", "cat");
    // Until it has been placed, `ps` lists it on its caller's node.
    job.await_said(&["started on"], 1);
    assert_ne!(rig.stage("cat")["node"], rig.stage("driftline")["node"], "{}", job.last_words());
    rig.fails(&rig.move_command("cat"), 1, &["--no-moves"]);
    job.finish().expect(0, &[]);
}
