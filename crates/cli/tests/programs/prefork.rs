//! A twin carries what a server such as nginx shares with its workers: memory without a file, and pairs of
//! sockets that send signals.

use super::likeness::{BY_TWIN, moves_saying};
use super::shell::open_to_all;
use super::state::{COMMAND, start};

#[test]
fn each_piece_of_shared_memory_keeps_its_bytes_its_holes_and_its_sharers() {
    let code = "
vast, small, (reader, writer) = mmap.mmap(-1, 1 << 30), mmap.mmap(-1, 4096), os.pipe(); small[0] = 1
if not os.fork():
    vast[900_000_000] = 7; small[1] = 1; os.read(reader, 1); vast[0] = vast[900_000_000] + small[2]; os._exit(0)
while not small[1]: pass
own = mmap.mmap(-1, 4096); own[0] = 5
pause(); small[2] = 2; os.write(writer, b'x'); os.wait()
assert (vast[:3], small[:3], own[:3]) == (bytes([9, 0, 0]), bytes([1, 1, 2]), bytes([5, 0, 0]))
resident = ctypes.create_string_buffer(1 << 18)
assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(vast)), 1 << 30, resident) == 0
assert sum(resident.raw) <= 1024";
    moves_saying(&open_to_all(), code, BY_TWIN);
}

#[test]
fn shared_memory_that_is_written_and_replaced_during_moves_loses_no_write() {
    let rig = open_to_all();
    let code = "
total, count = memoryview(mmap.mmap(-1, 8)).cast('q'), 0
print('ready')
while not select.select([0], [], [], 0)[0]:
    fresh = memoryview(mmap.mmap(-1, 4096 << count % 3)).cast('q')
    for step in range(1, 50_001): total[0] += 1; fresh[-1] += 1
    count += step
    assert (total[0], fresh[-1], fresh[0]) == (count, step, 0)";
    let job = start(&rig, code);
    for _ in 0..8 {
        let said = rig.ok(&rig.move_command(COMMAND));
        assert!(said.contains(BY_TWIN), "{said}");
    }
    job.finish().expect(0, &[]);
}

#[test]
fn shared_memory_that_is_only_partly_mapped_is_left_to_criu() {
    let code = "memory = mmap.mmap(-1, 8192); memory[0] = 7; memory.resize(4096); pause(); assert memory[0] == 7";
    moves_saying(&open_to_all(), code, "no process may write as a whole");
}

#[test]
fn a_pair_of_sockets_goes_on_signalling_its_owner_and_not_for_old_bytes() {
    let code = "
one, other = socket.socketpair(); other.send(b'old'); signal.pthread_sigmask(0, [40, signal.SIGIO])
fcntl.fcntl(one, fcntl.F_SETOWN, os.getpid()); fcntl.fcntl(one, fcntl.F_SETSIG, 40); fcntl.fcntl(one, fcntl.F_SETFL, os.O_ASYNC)
look = lambda: [fcntl.fcntl(it, what) for it in (one, other) for what in (fcntl.F_GETOWN, fcntl.F_GETSIG, fcntl.F_GETFL)]
was = look(); pause(); assert look() == was and not signal.sigpending()
other.send(b'new'); assert signal.sigpending() == {40} and one.recv(9) == b'oldnew'";
    moves_saying(&open_to_all(), code, BY_TWIN);
}
