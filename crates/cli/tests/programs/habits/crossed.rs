//! Every kind of program, doing each of a few things, in each of a caller's arrangements: 200 lines.

use super::{compare, driftline_as_nobody, with_local_tmp};
use crate::Rig;
use crate::signals::compile_with;

// Each takes what to do, and writes 3,000 short lines through its usual buffer. `$WHERE` names the variable
// of the temporary directory, so that no text shows the use of that.
const C: &str = r#"
static void tick(int _) {}
int main(int _, char **words) {
    char path[4096];
    if (!strcmp(words[1], "timer")) sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(500, 500);
    for (int i = 1; i <= 3000; i++) {
        printf("line %d\n", i);
        if (i % 1000 == 0) fprintf(stderr, "after %d\n", i);
    }
    if (!strcmp(words[1], "killed")) raise(SIGKILL);
    if (!strcmp(words[1], "leaves")) sprintf(path, "%s/left", getenv(getenv("WHERE"))), fputs("kept\n", fopen(path, "w"));
    return fflush(stdout) ? 1 : strcmp(words[1], "fails") ? 0 : 3;
}"#;
const PYTHON: &str = r#"
import os, signal, sys
what = sys.argv[1]
if what == "timer": signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(0, 0.0005, 0.0005)
for i in range(1, 3001):
    print("line", i)
    if i % 1000 == 0: print("after", i, file=sys.stderr)
signal.setitimer(0, 0)
if what == "killed": os.kill(os.getpid(), 9)
if what == "leaves": print("kept", file=open(os.environ[os.environ["WHERE"]] + "/left", "w"))
sys.exit(3 * (what == "fails"))
"#;
const SHELL: &str = r#"
[ $1 != timer ] || trap : USR1
for i in 1 2 3; do seq -f 'line %g' ${i}000 ${i}999; echo "after $i" >&2; [ $1 != timer ] || kill -USR1 $$; done
[ $1 != killed ] || kill -KILL $$
[ $1 != leaves ] || echo kept >"$(printenv $WHERE)/left"
[ $1 != fails ] || exit 3
"#;

const PROGRAMS: [&str; 4] =
    ["../dynamic", "../static", "/usr/bin/python3 -E ../program.py", "sh ../program.sh"];
const DEEDS: [&str; 5] = ["plain", "fails", "timer", "killed", "leaves"];
const ARRANGEMENTS: [&str; 10] = [
    r#"run "$P""#,
    r#"run "$P" 2>&1 | { sleep 0.1; dd bs=100 status=none; }"#,
    r#"{ echo first; run "$P"; echo last; } >log 2>>log"#,
    r#"run "$P" >log 2>log"#,
    r#"echo first >log; run "$P" >>log 2>&1"#,
    r#"run "$P" >&-"#,
    r#"run "$P 2>&3" 3>&1 | cat"#,
    r#"run "$P | sort -r | sed -n 1,9p" 2>&-"#,
    r#"run "$P 2>&1 | { sleep 0.1; tr a-z A-Z; }" >out"#,
    r#"said=$(run "$P" 2>&1 </dev/null); status=$?; echo "$said"; (exit $status)"#,
];

/// Each line has a temporary directory of its own, outside the rig's.
fn compare_all(rig: &Rig, setting: &str) {
    compile_with(rig, "dynamic", C, &[]);
    compile_with(rig, "static", C, &["-static"]);
    rig.write("program.py", PYTHON);
    rig.write("program.sh", SHELL);
    let mut lines = Vec::new();
    for (program, deed) in PROGRAMS.iter().flat_map(|it| DEEDS.map(|deed| (it, deed))) {
        // Bash would name the pid of what was killed.
        let command = match deed {
            "killed" => format!("sh -c '{program} {deed}; exit \\$?'"),
            _ => format!("{program} {deed}"),
        };
        lines.extend(ARRANGEMENTS.map(|it| {
            format!(
                r#"set -o pipefail; export WHERE=TMPDIR TMPDIR=$(mktemp -d); chmod 777 $TMPDIR; P="{command}"
                {it}; echo $? >status; cp -r $TMPDIR/. .; rm -r $TMPDIR"#
            )
        }));
    }
    compare(rig, setting, &Vec::from_iter(lines.iter().map(String::as_str)));
}

#[test]
fn as_root_where_all_is_shared() {
    compare_all(&Rig::new(), "FLAGS= AS=");
}

#[test]
fn as_an_ordinary_user_where_each_node_has_its_own_tmp() {
    let rig = with_local_tmp();
    let command = driftline_as_nobody(&rig);
    let (user, program) = command.rsplit_once(' ').unwrap();
    compare_all(&rig, &format!("FLAGS=--tmp=caller AS='{user}' DRIFTLINE={program}"));
}
