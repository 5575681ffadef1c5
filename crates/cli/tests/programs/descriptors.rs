//! Whatever a program does to its descriptors gives the bytes that a kernel pipe would, or fails.

use std::process::Command;

use super::{Ended, Job, MODES, Rig, numbers};

/// These give the same bytes even to a program that the preloaded library does not reach.
const SYSTEM_CALLS: &[&str] = &[
    "positions",
    "sizes",
    "directions",
    "reopening",
    "mapping",
    "vectors",
    "sendfile",
    "sendfile text",
    "splice",
    "splice text",
    "copy_file_range",
    "copy_file_range text",
    "edges",
];

/// These take shortcuts with a file that `fstat` calls regular.
const PROGRAMS: &[&str] = &[
    "cp sparse /proc/self/fd/1",
    "cp --sparse=always sparse /dev/stdout",
    "cp /dev/stdin copy && cat copy",
    "cat - sparse text",
    "cat text >>/dev/stdout; cat >/dev/stdout",
    "dd bs=4096 conv=sparse if=sparse status=none",
    "dd bs=1000 skip=3 of=/dev/stdout status=none",
    "truncate -s 1M /dev/stdout",
    "fallocate -l 1M /dev/stdout",
    "wc -c",
    "wc | xargs",
    "tail -c 100",
    "tail -c +100",
    "tail -n 3",
    "head -n 5",
    "head -n -5",
    "tac",
    "sort -r",
    "sort -o /dev/stdout",
    "od -j 5000 -N 16",
    "gzip -n",
    "xz -0",
    "tar -cSf - --mtime=@0 sparse",
    "diff - text",
    "grep -c 7",
    "cmp - text",
    "shuf --random-source=sparse",
    "split -l 60000 --filter=cksum",
    "perl -0777 -ne 'print length'",
    "git hash-object --stdin",
    "while read -r line && [ $line != 50 ]; do echo $line; done",
    "python3 -c 'import sys; print(len(sys.stdin.buffer.read()))'",
    "python3 operations.py event_loop",
];

fn rig() -> Rig {
    let rig = Rig::new();
    rig.write("operations.py", include_str!("operations.py"));
    rig.write("text", &numbers(100_000));
    rig.write("sparse", &numbers(100_000));
    let sparse = std::fs::File::options().write(true).open(rig.path().join("sparse"));
    sparse.unwrap().set_len(5 << 20).unwrap();
    rig
}

fn on_kernel_pipes(rig: &Rig, command: &str) -> Ended {
    let script = format!("cat text | {{ {command}; }}");
    Job::start(Command::new("bash").args(["-c", &script]).current_dir(rig.path())).finish()
}

/// The input of a FIFO's sharer is a FUSE file, like its output.
fn on_fuse_files(rig: &Rig, command: &str) -> Ended {
    let fifo = rand::random::<u64>();
    let reader = rig.start(&format!("--stdin-fifo {fifo}"), &format!("{{ {command}; }}"));
    reader.await_said(&["started on"], 1);
    let writer = rig.start(&format!("--stdout-fifo {fifo}"), "cat text");
    let ended = reader.finish();
    // It would wait for another reader if this one had left before it began.
    writer.signal(rustix::process::Signal::TERM);
    writer.finish();
    ended
}

/// Describes the difference, if there is one.
fn difference(command: &str, ours: &Ended, pipes: &Ended) -> Option<String> {
    let show = |it: &Ended| {
        let start = String::from_utf8_lossy(&it.stdout[..it.stdout.len().min(120)]);
        format!("status {}, {} bytes: {start:?} {}", it.status, it.stdout.len(), it.stderr)
    };
    ((ours.status, &ours.stdout) != (pipes.status, &pipes.stdout))
        .then(|| format!("{command}\n  ours: {}\n  pipe: {}\n", show(ours), show(pipes)))
}

#[test]
fn system_calls_do_what_they_do_to_a_pipe() {
    let rig = rig();
    let differences = SYSTEM_CALLS.iter().filter_map(|name| {
        let command = format!("LD_PRELOAD= timeout 20 python3 operations.py {name}");
        let pipes = on_kernel_pipes(&rig, &command);
        pipes.expect(0, &[]);
        difference(name, &on_fuse_files(&rig, &command), &pipes)
    });
    let differences: String = differences.collect();
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn programs_give_what_they_give_on_pipes_or_without_the_preload_fail() {
    let rig = rig();
    let mut differences = String::new();
    for command in PROGRAMS {
        let pipes = on_kernel_pipes(&rig, command);
        differences.extend(difference(command, &on_fuse_files(&rig, command), &pipes));
        let command = format!("unset LD_PRELOAD; {command}");
        let bare = on_fuse_files(&rig, &command);
        if bare.status == 0 {
            differences.extend(difference(&command, &bare, &pipes));
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

#[test]
fn a_program_built_with_the_address_sanitizer_puts_up_with_the_preload() {
    let rig = Rig::new();
    rig.write("main.c", "int main(void) { return 7; }");
    rig.start("", "cc -fsanitize=address main.c && ./a.out").finish().expect(7, &[]);
}

#[test]
fn an_idle_input_is_not_ready_until_bytes_or_its_end_come_even_after_a_move() {
    let rig = rig();
    for (fifo, flags) in MODES.into_iter().enumerate() {
        let mut writer = rig.start(&format!("--stdout-fifo {fifo}"), "cat");
        let flags = format!("{flags} --stdin-fifo {fifo}");
        let mut reader = rig.start(&flags, "timeout 60 python3 operations.py idle_input");
        assert_eq!(reader.read_line(), "EAGAIN 0");
        rig.ok(&rig.move_command("timeout"));
        writer.feed(b"abc");
        assert_eq!(reader.read_line(), "1 b'abc' EAGAIN");
        writer.finish().expect(0, &[]);
        assert_eq!(reader.finish().expect(0, &[]), "b'' True\n");
    }
}

#[test]
fn a_full_output_refuses_a_nonblocking_write_and_is_ready_again_once_read() {
    let rig = rig();
    for flags in MODES {
        let job = rig.start(flags, "timeout 60 python3 operations.py full_output");
        job.await_said(&["full EAGAIN"], 1);
        rig.ok(&rig.move_command("timeout"));
        let ended = job.finish();
        ended.expect(0, &[&format!("full EAGAIN {}", ended.stdout.len())]);
    }
}

#[test]
fn an_idle_writer_learns_that_its_reader_has_gone() {
    let rig = rig();
    for flags in MODES {
        let ended = rig.start(flags, "timeout 20 tail -n 1 -f text | head -1").finish();
        assert_eq!(ended.expect(141, &[]), "100000\n");
        let poller = "timeout 20 python3 operations.py broken_output";
        rig.start(flags, &format!("{poller} | head -1")).finish().expect(0, &["True EPIPE"]);

        let mut job = rig.start(flags, poller);
        assert_eq!(job.read_line(), "one line");
        job.child.stdout = None;
        job.finish().expect(0, &["True EPIPE"]);
    }
}

/// `cmp -s` takes two regular files of different sizes to differ, and reads neither.
#[test]
fn cmp_compares_a_shared_input_even_without_the_preloaded_library() {
    let rig = Rig::new();
    rig.write("same", "same\n");
    let mut reader = rig
        .start("--stdin-fifo jobs", "echo ready; read -r first; env -u LD_PRELOAD cmp -s - same");
    assert_eq!(reader.read_line(), "ready");
    rig.start("--stdout-fifo jobs", "printf 'first\\nsame\\n'").finish().expect(0, &[]);
    assert_eq!(reader.finish().status, 0, "equal bytes compare equal");
}

#[test]
fn a_static_program_is_told_by_each_kind_of_stat_that_its_shared_input_is_a_pipe_while_it_moves() {
    const ASKER: &str = r#"
#include <sys/stat.h>
static void expect_pipe(long result, unsigned mode, long size) {
    if (result || mode != (S_IFIFO | 0600) || size) printf("%ld %o %ld", result, mode, size), exit(1);
}
static void *asks(void *_) {
    struct stat it;
    struct statx more;
    do {
        long result = syscall(SYS_fstat, 0, &it);
        expect_pipe(result, it.st_mode, it.st_size), result = syscall(SYS_stat, "/dev/stdin", &it);
        expect_pipe(result, it.st_mode, it.st_size), result = fstatat(0, "", &it, AT_EMPTY_PATH);
        expect_pipe(result, it.st_mode, it.st_size), result = statx(0, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &more);
        expect_pipe(result, more.stx_mode, more.stx_size);
    } while (access("enough", F_OK));
}
int main(void) {
    pthread_t other;
    pthread_create(&other, 0, asks, 0), asks(0), pthread_join(other, 0);
}
"#;
    let rig = Rig::new();
    super::signals::compile_with(&rig, "asker", ASKER, &["-static"]);
    let job = rig.start("--churn 20 --stdin-fifo jobs", "./asker");
    job.await_moves(5);
    rig.write("enough", "");
    assert_eq!(job.finish().expect(0, &[]), "");
}

/// Before Linux 6.5 such a copy reaches the node just as a read does, and with `O_DIRECT` it does on any kernel.
#[test]
fn a_copy_from_a_shared_input_is_refused_whole_and_a_read_is_not() {
    let code = "import errno, fcntl, os
reader, writer = os.pipe()
for flags in 0, os.O_DIRECT:
    fcntl.fcntl(0, fcntl.F_SETFL, flags)
    for copy in lambda: os.splice(0, writer, 2), lambda: os.sendfile(1, 0, None, 2), lambda: os.sendfile(writer, 0, None, 2):
        try: print(copy(), 'bytes were copied')
        except OSError as error: assert error.errno == errno.EINVAL
    os.write(1, os.read(0, 2))";
    let rig = rig();
    rig.write("copies.py", code);
    assert_eq!(on_fuse_files(&rig, "python3 copies.py").expect(0, &[]), "1\n2\n");
}

#[test]
fn a_splice_from_a_file_reaches_an_output() {
    let rig = rig();
    let command = "python3 -c 'import os; it = os.open(\"text\", 0)\n\
                   os.splice(it, 1, 4, offset_src=6)\nwhile os.splice(it, 1, 9999): pass'";
    let expected = format!("4\n5\n{}", numbers(100_000));
    assert!(on_fuse_files(&rig, command).expect(0, &[]) == expected);
}
