//! Ordinary pipelines give what bash gives with pipefail, however often their stages move.

use std::process::Command;

use super::{Ended, Job, Rig};

const MOVES: usize = 20;

/// These read all their input, which is given a slice for each move.
const LONG: &[&str] = &[
    "cat | cat | cat",
    "grep -v ^7 | grep -E 'alpha|gamma' | wc -l",
    "sed 's/beta/BETA/g' | sed -n '0~7p' | sha256sum",
    "awk '{ sum[$2] += $3 } END { for (k in sum) print k, sum[k] }' | sort",
    "cut -d' ' -f2 | sort | uniq -c | sort -rn",
    "sort -k3,3n -k1,1n | tail -n 5 | tr a-z A-Z",
    "tr -s ' ' '\\n' | sort -u | head -n -5 | sha256sum",
    "tail -c +100 | head -c -100 | cksum",
    "gzip -n | cat",
    "gzip -1 | gunzip | sha256sum",
    "xz -0 | xz -d | tail -n 3",
    "xz -0 -T2 --block-size=100000 | xz -d -T2 | wc",
    "base64 | base64 -d | md5sum",
    "python3 -c 'import sys\nfor line in sys.stdin: print(line[::-1].strip())' | sort | tail -n 2",
    "cat | python3 -c 'import sys, hashlib; print(hashlib.sha1(sys.stdin.buffer.read()).hexdigest())'",
    "cat | python3 threads.py | sort | sha256sum",
    "awk 'NR % 50 == 0' | while read -r a b c; do echo \"$c|$b|$a\"; done | tac",
    "(grep delta | sed 's/ /,/g' | sort -r) | uniq | nl",
    "tee copy | wc -c | { read -r n; echo $((n - $(wc -c <copy))); }",
    "cat /dev/stdin | dd bs=1000 status=none | cat >/dev/stdout",
    "grep nothing-like-it | sort | uniq",
    "{ cat; exit 3; } | wc -l | cat",
    "{ cat; exit 3; } | { tail -n 1; exit 4; } | cat",
    "awk 'NR % 9000 == 0 { print > \"/dev/stderr\" } { print $1 }' 2>errors | paste -sd+ | wc -c",
    "xargs -n 9000 echo | awk '{ print NF }' | uniq -c",
    "{ tar -cf - --sort=name tree; cat >/dev/null; } | gzip | tar -tzf - --ignore-zeros",
];

const SHORT: &[&str] = &[
    "yes | head -n 3",
    "seq 5000000 | head -c 10 | od -c",
    "yes | cat | cat | true",
    "{ trap '' PIPE; yes 2>/dev/null; } | head -n 1",
    "true",
    "false | true",
    "echo 'a|b'  \"c  d\" e\\|f '$HOME' \"$(echo x | tr x y)\" tree/* | cat",
    "sort -r <tree/one | sed 1d >sorted",
    "echo more | cat - sorted >>tree/../appended",
    "ls nowhere 2>&1 | tr a-z A-Z",
    "ls nowhere |& wc -l",
    "{ echo out; echo err >&2; } 2>&1 >/dev/null | cat",
    "tar -cf - tree | xz | xz -d | tar -xOf - | sort | sha256sum",
    "echo 'kill -TERM $$' | sh",
    "{ sleep 0.2; echo late; } & echo early",
    "cd tree && sort one | tac; wc -l one",
    "cd tree && sort one | cat - one",
    "x=1; f() { echo $x \"$@\"; }; f a | tr a b && false || echo $? ${PIPESTATUS[0]}; exit 3",
    "! echo a | grep b",
    "cat <<END | rev\nabc\nEND",
    "cat appended | wc -l # a comment | false",
];

const THREADS: &str = "
import os, sys, threading
lines, lock = sys.stdin.buffer, threading.Lock()
def take():
    with lock: return bytes().join(lines.readline() for _ in range(100))
def work():
    while block := take():
        os.write(1, block)
threads = [threading.Thread(target=work) for _ in range(4)]
[thread.start() for thread in threads]
[thread.join() for thread in threads]
";

fn input() -> Vec<u8> {
    let words = ["alpha", "beta", "gamma", "delta", "epsilon"];
    let line = |n: usize| format!("{n} {} {}\n", words[n * n % 13 % 5], n * 7919 % 10_007);
    (0..40_000).map(line).collect::<String>().into()
}

/// Each side has files of its own.
fn compare(flags: &str, pipelines: impl Iterator<Item = &'static &'static str>, input: &[u8]) {
    let rig = Rig::new();
    for side in ["bash", "ours"] {
        std::fs::create_dir_all(rig.path().join(side).join("tree")).unwrap();
        rig.write(&format!("{side}/tree/one"), "pear\napple\nquince\n");
        rig.write(&format!("{side}/tree/two"), &super::numbers(50_000));
        rig.write(&format!("{side}/threads.py"), THREADS);
    }
    for pipeline in pipelines {
        let mut bash = Command::new("bash");
        let mut bash = Job::start(
            bash.args(["-o", "pipefail", "-c", pipeline]).current_dir(rig.path().join("bash")),
        );
        bash.collect();
        bash.feed(input);
        let expected = bash.finish();

        let mut ours = rig.command(&format!("run --verbose --churn 100 {flags}"));
        let mut ours = Job::start(ours.arg(pipeline).current_dir(rig.path().join("ours")));
        ours.collect();
        for (index, slice) in input.chunks(input.len().div_ceil(MOVES).max(1)).enumerate() {
            ours.feed(slice);
            ours.await_moves(index + 1);
        }
        let Ended { status, stdout, stderr, moves } = ours.finish();
        assert_eq!(status, expected.status, "{pipeline}: {stderr}");
        assert!(
            stdout == expected.stdout,
            "{pipeline}: {} bytes, not {}",
            stdout.len(),
            expected.stdout.len()
        );
        assert!(input.is_empty() || moves >= MOVES, "{pipeline}");
    }
    let same = Command::new("diff").args(["-r", "bash", "ours"]).current_dir(rig.path()).status();
    assert!(same.unwrap().success());
}

#[test]
fn long_pipelines_match_bash_while_they_move_first_half() {
    compare("", LONG.iter().step_by(2), &input());
}

#[test]
fn long_pipelines_match_bash_while_they_move_second_half() {
    compare("", LONG.iter().skip(1).step_by(2), &input());
}

#[test]
fn long_pipelines_match_bash_with_buffered_writes() {
    compare("--buffered-writes", LONG.iter(), &input());
}

#[test]
fn short_pipelines_match_bash() {
    super::MODES.into_iter().for_each(|flags| compare(flags, SHORT.iter(), &[]));
}

#[test]
fn two_gigabytes_pass_through_moving_stages() {
    // It writes 100 MB for each line that it reads, 3 MB at a time, and no two blocks are alike.
    const PIPELINE: &str = "python3 -c 'import sys
for line in sys.stdin:
    for part in range(32): sys.stdout.buffer.write(b\"%4d %4d\\n\" % (int(line), part) * 312_500)
' | cat | cksum";
    let rig = Rig::new();
    let mut bash = Job::start(Command::new("bash").args(["-c", PIPELINE]));
    bash.feed(super::numbers(MOVES).as_bytes());
    let mut ours = rig.start("--churn 10", PIPELINE);
    for line in 1..=MOVES {
        ours.await_moves(line);
        ours.feed(format!("{line}\n").as_bytes());
    }
    let sum = ours.finish().expect(0, &[]);
    assert_eq!(sum, bash.finish().expect(0, &[]));
    assert!(sum.ends_with(" 2000000000\n"), "{sum}");
}
