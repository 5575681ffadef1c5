//! State of the kernel's that CRIU or `tar` would change, and that the wardens carry or refuse.

use super::Rig;
use super::shell::open_to_all;
use super::state::{COMMAND, moves, start, stays};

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
    moves(&Rig::by_criu(), code);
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

#[test]
fn a_program_that_can_do_without_an_io_uring_gets_none_and_moves() {
    let code = "libc = ctypes.CDLL(None, use_errno=True)\n\
                assert (libc.syscall(425, 8, bytes(120)), ctypes.get_errno()) == (-1, 38)\n\
                assert (libc.syscall(3, -1), ctypes.get_errno(), libc.syscall(39)) == (-1, 9, os.getpid()); pause()";
    moves(&open_to_all(), code);
}
