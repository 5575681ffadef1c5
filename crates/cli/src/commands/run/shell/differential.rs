//! Generated lines mean the same in stages as they do to one shell.
//!
//! `DRIFTLINE_LINES` sets how many are tried. Each stage but the first reads all of its input, so
//! that no outcome depends on who is faster.

use std::collections::BTreeMap;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

/// `N` stands for the number of the stage. What follows `@` is a here-document's body, which begins
/// after the next newline, wherever that is.
const SOURCES: &[&str] = &[
    "echo 'a|b' \"c;d\" e\\|f",
    "echo $(echo a | tr a b) `echo c | tr c d` ${u:-|} $((1 | 2)) $[1|4] a#b",
    "sh -c 'echo out; echo err >&2; exit 3'",
    "sh -c 'echo out; echo err >&2' >fileN",
    "sh -c 'echo out; echo err >&2' 2>/dev/null",
    "sh -c 'echo out; echo err >&2' &>fileN",
    "cat <<END@touch ran | (x\nEND",
    "cat <<'END'@touch ran\nEND",
    "cat <<-\\}@\ttouch ran; a\n\t}",
    "cat <<A <<B@one |\nA\ntwo &\nB",
    "echo $(cat <<END\n| ; &\nEND\n)",
    "cat <<<'a | b'",
    "case a in a|b) echo yes;; esac",
    "[[ a =~ a|b || -z a ]]",
    "((1 | 2))",
    "a[1|2]=x",
    "f() { echo a | cat; }",
    "{ set -u; echo $u; } 2>/dev/null",
    "{ echo ${u?}; } 2>/dev/null",
    "echo $'\\'|' \\\n b",
    "ls -d su*",
    "exit 4",
    "echo $LINENO",
];
const FILTERS: &[&str] = &[
    "cat",
    "wc -l",
    "tr a-z A-Z",
    ">|fileN cat",
    "sh -c 'cat; echo errN >&2; exit N' 2>&1 >fileN",
    "(\ncat; exit N )",
    "{ cat; echo $? $# $0 ${PWD##*/} $LINENO\n}",
    "{ cat; echo $? $# $0 ${PWD##*/}\n}",
    "while read -r x; do\necho \"<$x>\"; done",
    "if cat; then false; fi",
    "cat - /dev/fd/3 3<<EN@touch ran |\nEN",
    "cat - <(echo a | cat)",
    "(setsid sh -c 'cat; exit N')",
    "setsid sh -c 'cat; exit N'",
];
const PIPES: &[&str] =
    &["|", " | ", " |& ", " |\n", " | # a | b\n", " \\\n| ", " |&\n\n", " |\\\n "];
const OTHER_JOINTS: &[&str] =
    &[" && ", " || ", "; ", "\n", " # a |\n", " |\\\n| ", " |\\\n& ", " &\\\n& "];
const BEGINNINGS: &[&str] = &[
    "! ",
    "!\t",
    "\n",
    "# a | b\n",
    "# a\n! ",
    "\\\n!\\\n ",
    "TIMEFORMAT=; time ",
    "time -p ! 2>/dev/null ",
    "cd sub && ",
    "cd sub&&\n! ",
    "cd nowhere && ",
    "cd sub; ",
    "shopt -s extglob\necho @(sub|b)\n",
];
const ENDINGS: &[&str] = &[";", "\n", " # a | b", " ;\n\n", "\necho $?", " && echo yes"];

fn generate(random: &mut StdRng) -> String {
    let pick = |random: &mut StdRng, from: &[&'static str]| *from.choose(random).unwrap();
    let mut pieces = Vec::from_iter(random.random_bool(0.3).then(|| pick(random, BEGINNINGS)));
    pieces.push(pick(random, SOURCES));
    for _ in 0..random.random_range(1..4) {
        let joints = if random.random_bool(0.1) { OTHER_JOINTS } else { PIPES };
        pieces.extend([pick(random, joints), pick(random, FILTERS)]);
    }
    pieces.extend(random.random_bool(0.3).then(|| pick(random, ENDINGS)));

    let (mut line, mut bodies) = (String::new(), String::new());
    for (number, piece) in pieces.into_iter().enumerate() {
        let piece = piece.replace("fileN", &format!("file{number}"));
        let piece = piece.replace("errN", &format!("err{number}"));
        let piece = piece.replace("exit N", &format!("exit {number}"));
        let (text, body) = match piece.split_once('@') {
            Some((text, body)) if text.contains("<<") => (text, format!("{body}\n")),
            _ => (piece.as_str(), String::new()),
        };
        match text.split_once('\n') {
            Some((first, rest)) if !first.ends_with('\\') => {
                line += &format!("{first}\n{}{rest}", std::mem::take(&mut bodies));
            }
            _ => line += text,
        }
        bodies += &body;
    }
    if bodies.is_empty() { line } else { format!("{line}\n{bodies}") }
}

/// The output, the status and the files that these stages leave, joined as `run` joins them.
fn outcome(shell: &Shell, stages: &[OsString]) -> (String, i32, BTreeMap<OsString, String>) {
    let home = tempfile::tempdir().unwrap();
    let directory = home.path().join("work");
    fs::create_dir_all(directory.join("sub")).unwrap();
    let mut children = Vec::<std::process::Child>::new();
    for stage in stages {
        let input = children.last_mut().and_then(|it| it.stdout.take());
        let mut command = Command::new(shell.program);
        command.args(shell.arguments(stage)).current_dir(&directory);
        command.stdin(input.map_or(Stdio::null(), Stdio::from));
        children.push(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
    }
    let output = io::read_to_string(children.last_mut().unwrap().stdout.take().unwrap()).unwrap();
    let statuses: Vec<_> = children.iter_mut().map(|it| it.wait().unwrap().code()).collect();
    let status = statuses.into_iter().rfind(|&it| it != Some(0)).map_or(0, |it| it.unwrap_or(-1));
    let entries = [directory.join("sub"), directory].map(|it| fs::read_dir(it).unwrap());
    let files = entries.into_iter().flatten().map(Result::unwrap).map(|entry| {
        let name = entry.path().strip_prefix(home.path()).unwrap().into();
        (name, fs::read_to_string(entry.path()).unwrap_or_default())
    });
    (output, status, files.collect())
}

#[test]
fn the_shell_agrees_with_every_answer_that_is_given_without_it() {
    let pieces = [
        " ", " ", "a", "x=1", "if", "in", "done", "time", "'", "\"", "|", ";", "$", "\\", "#",
        "\n", "-", "%",
    ];
    let (mut rng, shell) = (StdRng::seed_from_u64(1), Shell::find());
    let mut text = || String::from_iter((0..5).map(|_| *pieces.choose(&mut rng).unwrap()));
    let texts = std::iter::repeat_with(&mut text).filter(|it| is_simple_command(it.as_bytes()));
    for text in texts.take(100) {
        let parses = |script: String| is_accepted(&shell.check(script.as_bytes()).unwrap());
        assert!(parses(format!("{{ {text}\n}}")) && !parses(format!("{text}|")), "{text:?}");
    }
}

#[test]
fn stages_do_what_the_whole_line_does() {
    let lines = std::env::var("DRIFTLINE_LINES").map_or(150, |it| it.parse().unwrap());
    let (shell, mut split) = (Shell::find(), 0);
    for seed in 0..lines {
        let line = generate(&mut StdRng::seed_from_u64(seed));
        let Parsed::Stages(stages) = shell.split(line.as_ref()).unwrap() else {
            assert_eq!(outcome(&shell, &[line.clone().into()]).1, 2, "{line:?} was refused");
            continue;
        };
        if stages != [OsString::from(&line)] {
            let whole = outcome(&shell, &[line.clone().into()]);
            assert_eq!(outcome(&shell, &stages), whole, "{line:?} became {stages:?}");
            split += 1;
        }
    }
    assert!(split > lines / 5, "only {split} of {lines} lines were split");
}
