//! A twin is like its original in all that the kernel keeps, or the program goes by CRIU.

use std::collections::BTreeSet;
use std::fs;

use prost::encoding::{WireType, decode_key, decode_varint};
use rustix::process::{Pid, Signal, kill_process};

use super::shell::open_to_all;
use super::signals::{compile, compile_with, up_around_criu};
use super::state::{COMMAND, start};
use super::{Job, MODES, Rig, as_nobody};
use crate::sandbox::eventually;

const BY_TWIN: &str = "by a twin";

/// The code asserts what must hold after its pause, and each move must say these words.
#[track_caller]
fn moves_saying(rig: &Rig, code: &str, words: &str) {
    let job = start(rig, &format!("import signal, threading\n{code}"));
    for _ in 0..if words == BY_TWIN { 2 } else { 1 } {
        let said = rig.ok(&rig.move_command(COMMAND));
        assert!(said.contains(words), "{code}\n{said}");
    }
    job.finish().expect(0, &[]);
}

/// Four runs of the program, with seeds from `RESTLESS_SEED` on, each move `RESTLESS_MOVES` times by a twin, and at least
/// `by_criu` times by CRIU. The first is root's. Each must print what it does without moves.
fn compare_with_unmoved(rig: &Rig, command: impl Fn(usize) -> String, by_criu: usize) {
    let setting = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    let (first, moves) = (setting("RESTLESS_SEED", 0), setting("RESTLESS_MOVES", 25));
    let run = |seed: usize, flags: &str, steps: &str| {
        let arguments = format!("run --verbose {} {flags}", MODES[seed % 2]);
        let mut run =
            if seed == first { rig.command(&arguments) } else { as_nobody(rig, &arguments) };
        let mut job =
            Job::start(run.arg(format!("{} {steps}", command(seed))).env_remove("TMPDIR"));
        job.collect();
        job
    };
    let jobs = [0, 1, 2, 3].map(|it| run(first + it, "--churn 50", ""));
    for (way, moves) in [(BY_TWIN, moves), ("by CRIU", by_criu)] {
        (1..=moves).for_each(|count| jobs.iter().for_each(|it| _ = it.await_said(&[way], count)));
    }
    for (seed, moved) in (first..).zip(jobs.map(Job::finish)) {
        println!("seed {seed} moved {} times", moved.moves);
        let moved = moved.expect(0, &[]);
        let still = run(seed, "", &moved.lines().count().to_string()).finish().expect(0, &[]);
        let difference = moved.lines().zip(still.lines()).enumerate().find(|(_, it)| it.0 != it.1);
        assert!(!moved.is_empty() && moved == still, "seed {seed} differs at {difference:?}");
    }
}

#[test]
fn programs_that_change_their_state_at_random_see_no_move() {
    let rig = open_to_all();
    compile(&rig, "restless", include_str!("restless.c"));
    compare_with_unmoved(&rig, |seed| format!("./restless {seed}"), 0);
}

#[test]
fn nor_do_programs_that_do_at_random_what_the_rounds_could_miss() {
    let rig = open_to_all();
    compile_with(&rig, "fickle", include_str!("fickle.c"), &["-O2"]);
    compare_with_unmoved(&rig, |seed| format!("./fickle {seed} $TMPDIR"), 3);
}

#[test]
fn a_twin_has_the_rarer_state_too() {
    let rig = open_to_all();
    for code in [
        // Locks of all three kinds.
        "files = [open(f'{tmp}/{it}', 'w+') for it in range(3)]; fcntl.flock(files[0], fcntl.LOCK_SH)
fcntl.lockf(files[1], fcntl.LOCK_EX, 5, 3); fcntl.fcntl(files[2], 37, struct.pack('4q', 0, 9, 0, 0))
look = lambda: [[line.split()[2:5] + line.split()[7:] for line in open(f'/proc/self/fdinfo/{it.fileno()}') if 'lock' in line] for it in files]
was = look(); pause(); assert all(was) and look() == was",
        // A second opening of a pipe and of a stream, a pipe without a reader, and a mere path.
        "reader, writer = os.pipe(); os.write(writer, b'left'); os.close(reader)
files = [writer, 1, os.open('/dev/stdout', os.O_WRONLY | os.O_APPEND), os.open('/usr', os.O_PATH),
         os.open(f'/dev/fd/{os.pipe()[0]}', os.O_RDWR | os.O_NONBLOCK), os.open('/dev/zero', os.O_RDONLY)]
look = lambda: [fcntl.fcntl(it, fcntl.F_GETFL) for it in files]
was = look(); pause(); assert look() == was and os.read(os.open(f'/dev/fd/{writer}', 0), 9) == b'left'",
        // Periodic timers whose signals wait go on ringing, and a timerfd loses no tick.
        "signal.pthread_sigmask(0, [14, 40]); signal.setitimer(0, 0.01, 0.01); every = struct.pack('4q', 0, 10**8, 0, 10**8)
libc.syscall(222, 1, struct.pack('qii48x', 0, 40, 0), bytes(bytearray(8))); libc.syscall(223, 0, 0, every, None)
early = time.monotonic(); libc.timerfd_settime(ticker := libc.timerfd_create(1, 0), 0, every, None); late = time.monotonic()
time.sleep(0.35); pause(); assert all(signal.sigtimedwait([it], 60) for it in [14, 40] * 3)
least = (time.monotonic() - late) * 10; [ticks] = struct.unpack('q', os.read(ticker, 8))
assert int(least) <= ticks <= (time.monotonic() - early) * 10",
        "signal.setitimer(2, 9); print('ready'); was = signal.getitimer(2); sys.stdin.read()
assert (8, 0) < signal.getitimer(2) <= was",
        // Pairs of sockets: with bytes waiting, shut one way, and closed at one end.
        "(one, other), (alone, gone), packets = socket.socketpair(), socket.socketpair(), socket.socketpair(type=5)
one.send(b'ab'); one.send(b'c'); one.shutdown(1); other.setsockopt(1, 7, 20000); gone.send(b'last'); gone.close()
look = lambda: [it.getsockopt(1, option, 12) for it in (one, other, alone) for option in (7, 8, 17)]
was = look(); pause(); other.send(b'back'); packets[0].send(b'1'); packets[0].send(b'2'); assert look() == was
assert [it.recv(9) for it in (other, other, one, alone, alone, packets[1])] == [b'abc', b'', b'back', b'last', b'', b'1']",
        // A session of its own, with an orphan that it has adopted.
        "libc.prctl(36, 1, 0, 0, 0); os.setsid(); reader, writer = os.pipe()
if not os.fork():
    if not os.fork(): os.read(reader, 1); os._exit(7)
    os._exit(0)
os.wait(); pause(); os.write(writer, b'x'); assert os.getsid(0) == os.getpid() and os.waitpid(0, 0)[1] == 7 << 8",
        "assert libc.syscall(324, 16, 0, 0) == 0; open('/proc/self/oom_score_adj', 'w').write('987'); pause()
assert libc.syscall(324, 8, 0, 0) == 0 and open('/proc/self/oom_score_adj').read() == '987\\n'",
    ] {
        moves_saying(&rig, code, BY_TWIN);
    }
}

#[test]
fn a_twin_has_the_files_that_have_no_name_or_a_forbidding_mode_and_its_locked_memory() {
    let rig = open_to_all();
    for code in [
        // Semaphores, of which one is held, one is awaited, and one is used afterwards.
        "import multiprocessing as it
count, gate = it.Semaphore(5), it.Lock(); gate.acquire()
child = it.Process(target=lambda: (count.acquire(), gate.acquire(), count.release(), count.release()))
with it.Pool(2) as pool:
    child.start(); pause(); gate.release(); child.join()
    assert count.get_value() == 6 and pool.map(abs, range(-9, 0)) == [*range(9, 0, -1)]",
        // Two openings of a removed file, a lock, a hole, and a mode by which nobody could open it.
        "os.chdir(tmp); files = [os.open('f', os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW), os.open('f', os.O_WRONLY | os.O_APPEND)]
os.pwrite(files[0], b'end', 1 << 20); os.write(files[0], b'start'); fcntl.flock(files[1], fcntl.LOCK_EX); os.chmod('f', 0); os.remove('f')
facts = lambda it: (tuple(it), it.st_blocks, it.st_mtime_ns, it.st_ctime_ns)
look = lambda: [(facts(os.fstat(it)), fcntl.fcntl(it, fcntl.F_GETFL), os.lseek(it, 0, 1), libc.flock(files[0], 6)) for it in files]
was = look(); pause(); assert look() == was and not os.listdir() and not os.listdir('../deleted')
os.write(files[1], b'!'); assert os.pread(files[0], 9, 1 << 20) == b'end!' and os.pread(files[0], 6, 0) == b'start\\0'",
        // A private page is the mapping's own, and the others follow the file. Only one of the names is left.
        "os.chdir(tmp); open('f', 'wb').write(b'a' * 8192); os.link('f', 'g'); libc.mmap.restype = ctypes.c_void_p
def map(name, kind):
    with open(name, 'r+b') as it: return (ctypes.c_char * 8192).from_address(libc.mmap(None, 8192, 3, kind, it.fileno(), 0))
views = [map(name, kind) for name in 'fg' for kind in (2, 1)]; os.remove('f'); views[0][0] = b'p'; views[2][0] = b'q'; pause()
views[1][0] = views[3][4096] = b'b'; assert [it[::4096] for it in views] == [b'pb', b'bb', b'qb', b'bb']
assert open('g', 'rb').read()[::4096] == b'bb' and os.stat('g').st_nlink == 1",
        // A program that it has put there.
        "import shutil; cat = subprocess.Popen([shutil.copy('/bin/cat', tmp), '-u'], 0, stdin=-1, stdout=-1)
cat.stdin.write(b'1'); cat.stdout.read(1); pause()
assert os.readlink(f'/proc/{cat.pid}/exe') == f'{tmp}/cat' and cat.communicate(b'2')[0] == b'2'",
        // As git writes a pack.
        "names = [f'{tmp}/pack', 'pack']; files = [os.open(it, os.O_RDWR | os.O_CREAT | os.O_EXCL, 0o444) for it in names]
look = lambda: [(tuple(os.fstat(it)), fcntl.fcntl(it, fcntl.F_GETFL)) for it in files]
for it in files: os.write(it, b'one')
was = look(); pause(); assert look() == was
for it, name in zip(files, names): os.write(it, b'two'); assert open(name).read() == 'onetwo' and libc.open(name.encode(), 2) < 0",
        "pages = mmap.mmap(-1, 5 * 4096, mmap.MAP_PRIVATE); start = ctypes.addressof(ctypes.c_char.from_buffer(pages)); pages[4096] = 7
at = lambda page: ctypes.c_void_p(start + 4096 * page); assert libc.mlock(at(1), 4096) == libc.mlock2(at(3), 4096, 1) == 0
look = lambda: [{'lo', 'lf'} & {*line.split()} for line in open('/proc/self/smaps') if ' lo ' in line]
was = look(); pause(); assert look() == was and len(was) == 2 and pages[4096] == 7
assert [libc.msync(at(it), 4096, 2) for it in range(5)] == [0, -1, 0, -1, 0]",
    ] {
        moves_saying(&rig, code, BY_TWIN);
    }
}

/// `ftruncate` drops the copies that locking has made. Of four pages the first keeps its copy, and the third gets a new one.
#[test]
fn a_locked_private_mapping_still_follows_a_file_that_was_cut_short() {
    let rig = open_to_all();
    for (obstacle, way) in [("", BY_TWIN), ("os.memfd_create('x')", "by CRIU")] {
        for directory in ["tmp", "'.'"] {
            let code = format!(
                "{obstacle}
file = os.open({directory} + '/f', os.O_RDWR | os.O_CREAT); fill = lambda it: os.pwrite(file, it * 16384, 0)
fill(b'a'); view = mmap.mmap(file, 16384, mmap.MAP_PRIVATE)
assert libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(view)), 16384) == 0
os.ftruncate(file, 4096); fill(b'b'); view[8192] = ord('x'); assert view[::4096] == b'abxb'
pause(); fill(b'c'); assert view[::4096] == b'acxc', view[::4096]
assert 'VmLck:\\t      16 kB' in open('/proc/self/status').read()"
            );
            moves_saying(&rig, &code, way);
        }
    }
}

#[test]
fn what_a_twin_would_lack_goes_by_criu_with_the_reason() {
    let rig = open_to_all();
    for (code, reason) in [
        ("fcntl.fcntl(os.pipe()[0], fcntl.F_SETOWN, os.getpid())", "a file that sends signals"),
        ("pair = socket.socketpair(); pair[0].setsockopt(1, 18, 5)", "has set option 18"),
        ("os.memfd_create('notes')", "/memfd:notes"),
        ("file = open('/proc/self/statm')", "/statm open"),
        ("libc.mlockall(2)", "locks all its new memory"),
        ("libc.timerfd_create(1, 0)", "a timerfd that is idle"),
        ("libc.syscall(222, 2, None, bytes(bytearray(8)))", "a timer on processor time"),
    ] {
        moves_saying(&rig, &format!("{code}\npause()"), reason);
    }
}

#[test]
fn a_pipe_without_a_reader_outlasts_a_fallback_to_criu() {
    let code = format!("os.memfd_create('x'){}", crate::carried::READERLESS_PIPE);
    moves_saying(&open_to_all(), &code, "by CRIU");
}

#[test]
fn no_move_looks_like_the_parents_death_to_a_later_thread() {
    let rig = open_to_all();
    for (obstacle, way) in [("", BY_TWIN), ("os.memfd_create('x')", "by CRIU")] {
        let code = format!(
            "{obstacle}
signal.pthread_sigmask(0, [10]); done = threading.Event()
threading.Thread(target=lambda: (libc.prctl(1, 10), done.set(), time.sleep(600)), daemon=True).start()
done.wait(); pause(); assert not signal.sigpending(), '{way}'"
        );
        moves_saying(&rig, &code, way);
    }
}

#[test]
fn a_periodic_timer_accounts_for_every_period_by_either_way() {
    let rig = open_to_all();
    for (obstacle, way) in [("", BY_TWIN), ("os.memfd_create('x')", "by CRIU")] {
        let code = format!(
            "{obstacle}
signal.pthread_sigmask(0, [40]); libc.syscall(222, 1, struct.pack('qii48x', 0, 40, 0), bytes(bytearray(8)))
early = time.monotonic(); libc.syscall(223, 0, 0, struct.pack('4q', 0, 10**7, 0, 10**7), None); late = time.monotonic()
time.sleep(0.3); pause(); least = (time.monotonic() - late) * 100
periods = signal.sigwaitinfo([40]).si_uid + 1 # The count of overruns is in the same place.
assert int(least) - 1 <= periods <= (time.monotonic() - early) * 100, (least, periods)"
        );
        moves_saying(&rig, &code, way);
    }
}

/// A stopped program goes by CRIU, and this one keeps its images and then fails.
const KEEPER: &str = r#"criu "$@" && mkdir images && find "$XDG_RUNTIME_DIR/" -type f -name '*.img' -exec cp -t images {} +
exit 1"#;

/// The fields in which any two copies differ, by the start of the image's name and the numbers in CRIU's schema.
const UNLIKE: &[(&str, &str)] = &[
    // Time passes, and a twin's timerfd is set by its deadline.
    ("timens", ""),
    ("inventory", "13."),
    ("core", "3.7.1.3. 3.7.1.4. 3.7.2.3. 3.7.2.4. 3.7.3.3. 3.7.3.4. 3.7.4.9. 3.7.4.10."),
    ("files", "12.6. 12.7. 12.8."),
    // The kernel chooses the inode of a pipe.
    ("files", "18.2. 9.4.6."),
    ("pipes-data", "1."),
    // These flags record that a process has used a capability, as a twin does to choose a pid.
    ("core", "3.4."),
    // Each dump has a signal stack of the warden's, wherever there is room. The tests of `driftline-twin`
    // compare mappings and pages.
    ("core", "5.7.1."),
    ("mm", "14."),
    ("pagemap", ""),
];

#[test]
fn criu_finds_the_same_in_an_original_and_its_twin() {
    let rig = Rig::with(|sandbox| up_around_criu(sandbox, KEEPER));
    compile(&rig, "restless", include_str!("restless.c"));
    for seed in 0..2 {
        let command = format!("./restless {seed} 300 rest");
        let mut job = Job::start(as_nobody(&rig, "run").arg(&command));
        while !["rest", ""].contains(&&*job.read_line()) {}
        // It keeps the `SIGCONT` that follows the first dump.
        let [_, original] = [(); 2].map(|()| dump(&rig, &command));
        let old = first_process(&rig, &command);
        let said = rig.ok(&rig.move_command(&command));
        assert!(said.contains(BY_TWIN), "{said}");
        eventually("the original is gone", || !fs::exists(format!("/proc/{old}")).unwrap());
        let twin = dump(&rig, &command);
        let differences: Vec<_> = original.symmetric_difference(&twin).collect();
        assert!(original.len() > 1000 && differences.is_empty(), "{differences:#?}");
        job.finish().expect(0, &[]);
    }
}

/// Each field of each of the stage's images, with its place there.
fn dump(rig: &Rig, command: &str) -> BTreeSet<String> {
    let (pid, images) = (first_process(rig, command), rig.path().join("images"));
    kill_process(pid, Signal::STOP).unwrap();
    let stat = || fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    eventually("it has stopped", || stat().contains(") T "));
    rig.fails(&rig.move_command(command), 1, &["CRIU"]);
    kill_process(pid, Signal::CONT).unwrap();
    let fields = fs::read_dir(&images).unwrap().flat_map(|it| decode(&it.unwrap())).collect();
    fs::remove_dir_all(images).unwrap();
    fields
}

fn first_process(rig: &Rig, command: &str) -> Pid {
    let inner = |pid: &String| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.lines().find(|it| it.starts_with("NSpid"))?.rsplit('\t').next()?.parse().ok()
    };
    let all = rig.processes().into_iter().filter(|it| it.command.trim() == command);
    let first = all.map(|it| it.pid.to_string()).min_by_key(|it| inner(it).unwrap_or(u32::MAX));
    Pid::from_raw(first.unwrap().parse().unwrap()).unwrap()
}

/// After one or two words of magic, an image has protocol buffers, each behind its length.
fn decode(image: &fs::DirEntry) -> Vec<String> {
    let (name, bytes) = (image.file_name().into_string().unwrap(), fs::read(image.path()).unwrap());
    let unlike = UNLIKE.iter().filter(|it| name.starts_with(it.0)).flat_map(|it| it.1.split(' '));
    let (mut rest, mut kept) = (&bytes[if name == "inventory.img" { 4 } else { 8 }..], Vec::new());
    for index in 0.. {
        let Some((size, after)) = rest.split_first_chunk() else { break };
        let entry;
        (entry, rest) = after.split_at(u32::from_ne_bytes(*size) as usize);
        for (place, value) in fields(entry).unwrap() {
            // An epoll lists its entries by their addresses in the kernel.
            let order =
                if name == "files.img" && place.starts_with("9.4.") { 0 } else { kept.len() };
            // Each node serves a stream from a file of its own.
            if !unlike.clone().any(|it| place.starts_with(it)) && !value.starts_with("file[") {
                kept.push(format!("{name} {index} {order} {place} = {value}"));
            }
            // A pipe's bytes follow the entry that counts them.
            if name == "pipes-data.img" && place == "2." {
                kept.push(format!(
                    "{name} {index} = {:?}",
                    rest.split_off(..value.parse().unwrap())
                ));
            }
        }
    }
    kept
}

/// The place and the value of each field, if these bytes are a protocol buffer.
fn fields(mut bytes: &[u8]) -> Option<Vec<(String, String)>> {
    let mut all = Vec::new();
    while !bytes.is_empty() {
        let (number, kind) = decode_key(&mut bytes).ok()?;
        let inner = match (kind, decode_varint(&mut bytes).ok()?) {
            (WireType::Varint, value) => vec![(String::new(), value.to_string())],
            (WireType::LengthDelimited, size) => {
                let part = bytes.split_off(..size as usize)?;
                fields(part)
                    .unwrap_or_else(|| vec![(String::new(), part.escape_ascii().to_string())])
            }
            _ => return None,
        };
        all.extend(inner.into_iter().map(|(place, value)| (format!("{number}.{place}"), value)));
    }
    Some(all)
}
