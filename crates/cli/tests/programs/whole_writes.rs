//! A write of up to 1 MiB is saved whole, however the kernel brings it to the node.

use super::builds::bash;
use super::signals::{around_criu, compile_with};
use super::{Job, Rig, numbers};

/// `writer LETTER RECORDS PIECES BYTES` writes records of so many pieces of so many bytes, none of which
/// begins at a page. It makes its own system calls.
const WRITER: &str = r#"
#include <sys/uio.h>
int main(int count, char **words) {
    long records = atol(words[2]), pieces = atol(words[3]), size = atol(words[4]);
    char *bytes = memset((char *)valloc(size + 4096) + 4095, *words[1], size);
    struct iovec list[1024];
    for (int i = 0; i < pieces; i++) list[i] = (struct iovec){bytes, size};
    fcntl(1, F_SETPIPE_SZ, 1 << 20);
    while (records--)
        if ((pieces > 1 ? syscall(SYS_writev, 1, list, pieces) : write(1, bytes, size)) != pieces * size) return 1;
}
"#;

fn rig() -> Rig {
    let rig = Rig::new();
    compile_with(&rig, "writer", WRITER, &[]);
    rig
}

fn await_full(rig: &Rig, line: &str, pieces: usize) {
    rig.await_blocked(line, if pieces > 1 { libc::SYS_writev } else { libc::SYS_write });
}

/// Two stages write records to one FIFO, and are moved while they wait for its reader.
#[track_caller]
fn assert_not_interleaved(rig: &Rig, flags: &str, [records, pieces, bytes]: [usize; 3]) {
    let fifo = rand::random::<u64>();
    let mut reader = rig.start(&format!("--stdin-fifo {fifo}"), "cat");
    let lines = ["a", "b"].map(|it| format!("./writer {it} {records} {pieces} {bytes}"));
    let writers =
        lines.each_ref().map(|it| rig.start(&format!("{flags} --stdout-fifo {fifo}"), it));
    for line in &lines {
        await_full(rig, line, pieces);
        rig.ok(&rig.move_command(line));
    }
    reader.collect();
    writers.into_iter().for_each(|writer| _ = writer.finish().expect(0, &[]));
    let all = reader.finish().expect(0, &[]);
    assert_eq!(all.len(), 2 * records * pieces * bytes);
    let is_torn = |record: &&[u8]| record.contains(&b'a') && record.contains(&b'b');
    assert_eq!(
        all.as_bytes().chunks(pieces * bytes).filter(is_torn).count(),
        0,
        "records are torn"
    );
}

#[test]
fn a_writev_of_many_pieces_is_not_interleaved() {
    let rig = rig();
    assert_not_interleaved(&rig, "", [2_000, 300, 10]);
    assert_not_interleaved(&rig, "", [20, 1_000, 1_000]);
}

#[test]
fn nor_is_a_mebibyte_that_does_not_begin_at_a_page() {
    assert_not_interleaved(&rig(), "", [20, 1, 1 << 20]);
}

#[test]
fn nor_is_a_small_buffered_write_to_a_pipe_that_its_program_has_enlarged() {
    assert_not_interleaved(&rig(), "--buffered-writes", [5_000, 1, 3_000]);
}

#[test]
fn a_writer_that_is_killed_leaves_no_part_of_a_write() {
    let rig = rig();
    for (pieces, bytes) in [(1, 1 << 20), (100, 9_000), (1_000, 1_000), (1_000, 50)] {
        let line = format!("./writer a 1000 {pieces} {bytes}");
        let job: Job = rig.start("", &line);
        await_full(&rig, &line, pieces);
        job.signal(rustix::process::Signal::TERM);
        crate::sandbox::eventually("the writer has died", || rig.calls(&line).is_empty());
        assert_eq!(job.finish().stdout.len() % (pieces * bytes), 0, "{line}");
    }
}

/// `ring CODE PIECES` gives an io_uring one operation from its input to its output, with so many pieces of
/// ten bytes, and prints the result on stderr.
const RING: &str = r#"
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/uio.h>
int main(int count, char **words) {
    struct io_uring_params layout = {0};
    struct iovec list[1024];
    int code = atoi(words[1]), pieces = atoi(words[2]), ring = syscall(SYS_io_uring_setup, 1, &layout), ends[2];
    if (ring < 0 || pipe(ends)) return perror("setup"), 1;
    char *queues = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    struct io_uring_sqe *entry = mmap(0, sizeof *entry, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
    for (int i = 0; i < pieces; i++) list[i] = (struct iovec){"123456789\n", 10};
    *entry = (struct io_uring_sqe){.opcode = code, .fd = 1, .off = -1, .addr = (long)list, .len = pieces};
    if (code == IORING_OP_SPLICE) entry->fd = ends[1], entry->splice_off_in = -1, fcntl(0, F_SETFL, O_DIRECT);
    ++*(unsigned *)(queues + layout.sq_off.tail);
    syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0);
    fprintf(stderr, "%d\n", ((struct io_uring_cqe *)(queues + layout.cq_off.cqes))->res);
    return fcntl(0, F_SETFL, 0);
}
"#;

#[test]
fn what_an_io_uring_could_tear_or_lose_is_refused_whole() {
    let (rig, writev, splice) = (Rig::new(), 2, 30);
    compile_with(&rig, "ring", RING, &[]);
    let line =
        format!("unset LD_PRELOAD; ./ring {writev} 300; ./ring {writev} 1; ./ring {splice} 2; cat");
    let ended = bash(&rig, &format!("echo input | driftline -c '{line}'")).finish();
    assert_eq!(ended.stderr, format!("-{}\n10\n-{}", libc::EOPNOTSUPP, libc::EINVAL));
    assert_eq!(ended.expect(0, &[]), "123456789\ninput\n");
}

/// The kernel ends a write to a FUSE file at that limit, and the program then writes the rest again.
#[test]
fn a_limit_on_the_size_of_files_repeats_no_byte() {
    let rig = Rig::new();
    rig.write("rows", &numbers(30_000));
    let ended = bash(&rig, "ulimit -f 8; driftline run 'dd if=rows bs=100000'").finish();
    assert!(ended.expect(0, &[]) == numbers(30_000), "it has {} bytes", ended.stdout.len());
}

#[test]
fn nor_does_it_limit_an_output_that_is_opened_to_append() {
    let rig = Rig::new();
    let ended =
        bash(&rig, "ulimit -f 8; driftline run 'head -c 99999 /dev/zero >>/dev/stdout'").finish();
    assert_eq!(ended.status, 0, "the limit is not for pipes");
}

/// Expected to fail: the kernel takes a FUSE file for a file.
#[test]
#[should_panic(expected = "the limit is not for pipes")]
fn nor_does_a_limit_of_zero_forbid_all_output() {
    let rig = Rig::new();
    let ended = bash(&rig, "driftline run 'ulimit -f 0; echo one'").finish();
    assert_eq!(ended.status, 0, "the limit is not for pipes");
}

/// `rewind PID` leaves a blocked process stopped as it is for an instant whenever the kernel starts its call
/// again: back at the instruction, with the call's number in place of a result.
const REWIND: &str = r#"
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
int main(int count, char **words) {
    struct user_regs_struct at;
    int pid = atoi(words[1]);
    if (ptrace(PTRACE_ATTACH, pid, 0, 0) || waitpid(pid, 0, 0) != pid || ptrace(PTRACE_GETREGS, pid, 0, &at)) return 1;
    if (at.rax != -512) return 2;
    at.rax = at.orig_rax, at.rip -= 2;
    return ptrace(PTRACE_SETREGS, pid, 0, &at) || ptrace(PTRACE_DETACH, pid, 0, SIGSTOP);
}
"#;

#[test]
fn a_write_that_is_about_to_start_again_is_not_taken_for_one_of_one_byte() {
    let (rig, line) = (rig(), "./writer a 5000 1 3000");
    compile_with(&rig, "rewind", REWIND, &[]);
    let job = rig.start("--buffered-writes", line);
    let pids = || {
        let copies = rig.processes().into_iter().filter(|it| it.command.trim() == line);
        Vec::from_iter(copies.map(|it| it.pid))
    };
    let run = |tool: &str| bash(&rig, &format!("{tool} {}", pids()[0])).finish().expect(0, &[]);
    await_full(&rig, line, 1);
    run("./rewind");
    rig.ok(&rig.move_command(line));
    crate::sandbox::eventually("the old copy has gone", || pids().len() == 1);
    run("kill -CONT");
    assert!(job.finish().expect(0, &[]) == "a".repeat(5_000 * 3_000), "its output differs");
}

/// The first writer is killed in a move, which has taken its write along.
#[test]
fn a_write_is_not_taken_for_that_of_a_dead_thread_with_the_same_id() {
    const PARENT: &str = "
import os
def write_in_child():
    if child := os.fork(): return os.wait()[0]
    open('pid', 'w').write(str(os.getpid()))
    os.execvp('dd', 'dd if=/dev/zero bs=512K count=64 status=none'.split())
first = write_in_child(); os.write(1, b'x')
open('/proc/sys/kernel/ns_last_pid', 'w').write(str(first - 1))
assert write_in_child() == first";
    let rig = around_criu("criu \"$@\" || exit; [ $1 = restore ] || kill -TERM $(cat pid)");
    rig.write("parent.py", PARENT);
    let job = rig.start("", "/usr/bin/python3 parent.py");
    rig.await_blocked("dd if=/dev/zero bs=512K count=64 status=none", libc::SYS_write);
    rig.ok(&rig.move_command("/usr/bin/python3"));
    assert_eq!(job.finish().expect(0, &[]).split_once('x').unwrap().1.len(), 32 << 20);
}

/// Each of them has a write that travels, and that may be saved before it asks again.
#[test]
fn a_move_keeps_a_stage_of_which_many_processes_are_in_long_writes() {
    const LETTERS: &str = "abcdef";
    const RECORDS: usize = 12;
    let rig = rig();
    let lines =
        Vec::from_iter(LETTERS.chars().map(|it| format!("./writer {it} {RECORDS} 1 1048576")));
    let mut job = rig.start("", &format!("true; {} & wait", lines.join(" & ")));
    lines.iter().for_each(|it| await_full(&rig, it, 1));
    rig.ok(&rig.move_command("true"));
    job.collect();
    let all = job.finish().expect(0, &[]);
    for letter in LETTERS.bytes() {
        assert_eq!(all.bytes().filter(|&it| it == letter).count(), RECORDS << 20);
    }
}
