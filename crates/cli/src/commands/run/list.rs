//! A list such as `cd d && a | b; c`, run one step after another so that its pipelines are streams.
//!
//! A shell gives each command of a list what the last one left: variables, background processes,
//! temporary files. Stages share none of those, so a list is taken apart only if all before its last
//! pipeline is a pipeline, a `cd`, or a command that leaves nothing but files. What follows the last
//! pipeline is one stage, whatever is in it. Any other list is one stage as a whole.

use std::ffi::{OsStr, OsString};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

use anyhow::{Result, bail};
use driftline_stage::{Input, Sequel};

use super::pipeline::{Ends, Launcher, Outcome, Stage};
use super::pipes;
use super::shell::{Command, Joint, Shell, is_plain_cd};

/// These commands start nothing that outlives them, and change nothing in their shell.
const ONLY_TOUCH_FILES: &str =
    "[ cat chmod cp date echo false ln ls mkdir mv pwd rm seq sleep test touch true";
/// With any of these, a command may depend on the shell or the stage that ran an earlier one.
const SHELL_STATE: [&str; 10] =
    ["<<", "$$", "$_", "${_", "PIPESTATUS", "SECONDS", "LINENO", "BASH", "TMPDIR", "mktemp"];

pub enum Parsed<'a> {
    Stages(Vec<Stage>),
    List(List<'a>),
    /// With the shell's own message.
    Refused(String),
}

/// Unless it `may_take_steps`, a list is one stage.
pub fn split<'a>(shell: &Shell, line: &'a OsStr, may_take_steps: bool) -> io::Result<Parsed<'a>> {
    let checked = shell.check(line.as_bytes())?;
    if !checked.status.success() {
        return Ok(Parsed::Refused(String::from_utf8_lossy(&checked.stderr).trim_end().into()));
    }
    let commands = shell.commands(line.as_bytes())?;
    Ok(match &commands[..] {
        [only] => Parsed::Stages(shell.stages(&[], &only.stages)),
        [first, Command { joint: Joint::And, stages, .. }]
            if first.stages.len() == 1 && is_plain_cd(&first.stages[0]) =>
        {
            Parsed::Stages(shell.stages(&[&first.stages[0]], stages))
        }
        _ => match List::of(line.as_bytes(), commands).filter(|_| may_take_steps) {
            Some(list) => Parsed::List(list),
            None => Parsed::Stages(vec![shell.stage(line)]),
        },
    })
}

pub struct List<'a> {
    line: &'a [u8],
    /// Up to and including the last pipeline.
    steps: Vec<Command>,
    /// Where the rest of the line begins, with its joint.
    rest: Option<usize>,
}

impl<'a> List<'a> {
    /// `None` if the line must be one stage.
    pub fn of(line: &'a [u8], mut commands: Vec<Command>) -> Option<Self> {
        let last = commands.iter().rposition(|it| it.stages.len() > 1)?;
        let rest = commands.get(last + 1).map(|it| it.at);
        commands.truncate(last + 1);
        let has =
            |text: &[u8], word: &str| text.windows(word.len()).any(|it| it == word.as_bytes());
        let stands_alone = |command: &Command| match &command.stages[..] {
            [only] => {
                let name = only.trim_ascii().split(u8::is_ascii_whitespace).next();
                let is_simple = ONLY_TOUCH_FILES.split(' ').any(|it| Some(it.as_bytes()) == name);
                is_plain_cd(only) || is_simple && !only.iter().any(|it| b"$`({".contains(it))
            }
            stages => !stages.iter().any(|it| has(it, "$?") || has(it, "${?")),
        };
        (commands.iter().all(stands_alone) && !SHELL_STATE.iter().any(|word| has(line, word)))
            .then_some(Self { line, steps: commands, rest })
    }

    pub fn run(&self, shell: &Shell, mut launcher: Launcher) -> Result<u8> {
        let Launcher { job, pipes, .. } = &mut launcher;
        // Each step takes of the input only what it reads, and leaves the rest for the next.
        let input = pipes.stdin(job, true)?;
        let (input, errors) = (job.keep(input), pipes.outlet(job, io::stderr())?);
        let output = match pipes::outputs_are_one() {
            true => errors.duplicate()?,
            false => pipes.outlet(job, io::stdout())?,
        };
        let (output, errors) = (job.keep(output), job.keep(errors));
        let ends = || {
            let input = (input.duplicate()?, Input::Shared);
            anyhow::Ok(Ends { input, output: output.duplicate()?, errors: errors.duplicate()? })
        };
        let status = self.run_steps(shell, &mut launcher, ends)?;
        input.close();
        drop((output, errors));
        launcher.finish(status)
    }

    fn run_steps(
        &self,
        shell: &Shell,
        launcher: &mut Launcher,
        ends: impl Fn() -> Result<Ends>,
    ) -> Result<u8> {
        let (mut status, mut directories, mut rest) = (0, Vec::new(), self.rest);
        let mut bound_to = None;
        for (index, step) in self.steps.iter().enumerate() {
            match step.joint {
                Joint::And if status != 0 => continue,
                Joint::Or if status == 0 => continue,
                Joint::And | Joint::Or | Joint::Then => {}
            }
            let next = self.steps.get(index + 1).map(|it| it.at).or(self.rest);
            let sequel = if next.is_some() { Sequel::Follows } else { Sequel::None };
            let stages = shell.stages(&directories, &step.stages);
            let Outcome { status: last, ending, mut bound } =
                launcher.run(stages, ends()?, &sequel, None)?;
            status = last;
            if let Some(ending) = ending {
                return Ok(ending);
            } else if status == 0 && step.stages.len() == 1 && is_plain_cd(&step.stages[0]) {
                directories.push(&step.stages[0][..]);
            }
            bound.sort();
            bound.dedup_by_key(|(node, _)| *node);
            if let [(_, one), (_, other), ..] = &bound[..] {
                bail!(
                    "the rest of the list was not run, as no node has all that its stages left: of one, \
                     {one}; of another, {other}. In {{ }} the whole list is one stage"
                );
            } else if let Some(only) = bound.pop() {
                (bound_to, rest) = (Some(only), next);
                break;
            }
        }
        let Some(rest) = rest.map(|at| &self.line[at..]) else { return Ok(status) };
        // The rest begins with its joint, and may look at the status of what came before.
        let before = directories.iter().flat_map(|&it| [it, b" || exit; "]).collect::<Vec<_>>();
        let script = [&before.concat(), format!("(exit {status})").as_bytes(), rest].concat();
        let title = String::from_utf8_lossy(rest).trim_start_matches([';', '&', '|']).trim().into();
        let stage = Stage { title, ..shell.stage(&OsString::from_vec(script)) };
        let (node, why) = bound_to.unzip();
        let sequel = why.map_or(Sequel::None, Sequel::Bound);
        Ok(launcher.run(vec![stage], ends()?, &sequel, node)?.status)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stages(line: &str) -> Option<Vec<String>> {
        match split(&Shell::find(), line.as_ref(), true).unwrap() {
            Parsed::Stages(stages) => Some(stages.into_iter().map(|stage| stage.title).collect()),
            Parsed::List(_) => Some(vec!["in steps".into()]),
            Parsed::Refused(_) => None,
        }
    }

    #[test]
    fn only_a_pipe_at_the_top_level_splits() {
        for stage in [
            r#"grep 'a|b' "c|d" e\|f"#,
            "echo $(ls | wc) `ls | wc` ${x:-|} $((1 | 2))",
            "(a | b; c) 2>&1 >|file",
            "while read x; do case $x in a|b) c || d;; esac; done",
            "{ cat <<END\n|\nEND\n}",
        ] {
            assert_eq!(stages(&format!("a|{stage} |\n z")).unwrap(), ["a", stage, "z"]);
        }
        assert_eq!(stages("a | b # c | d").unwrap(), ["a", "b # c | d"]);
        assert_eq!(stages("a || b; c").unwrap(), ["a || b; c"]);
    }

    #[test]
    fn a_syntax_error_is_refused() {
        for line in ["a |", "| a", "a | 'b"] {
            assert_eq!(stages(line), None, "{line}");
        }
    }

    #[test]
    fn a_list_is_one_stage_if_a_command_may_need_what_the_last_left_in_its_shell() {
        for line in [
            "a; b | c",
            "a | b &",
            "! a | b",
            "time a | b",
            "a | b; ! c | d",
            "a # x\nb | c",
            "cd $(a) && b | c",
            "x=1; a $x | b",
            "echo ${x:=1}; a | b $x",
            "echo() { :; }; echo () { :; }; a | b",
            "a | b; c $? | d",
            "a | b; echo ${PIPESTATUS[0]}",
            "a | b >$TMPDIR/f; c",
            "a <<END | b\nc\nEND",
        ] {
            assert_eq!(stages(line).unwrap(), [line]);
        }
    }

    #[test]
    fn any_other_list_is_run_in_steps() {
        for line in
            ["cd d && a | b; c", "a | b && x=$?; c $x", "mkdir d; a | b || c | d\n", "a | b # c\nd"]
        {
            assert_eq!(stages(line).unwrap(), ["in steps"], "{line}");
        }
    }

    #[test]
    fn each_stage_repeats_a_leading_cd() {
        assert_eq!(stages("cd d&& a | b").unwrap(), ["cd d&& a", "cd d 2>/dev/null && b"]);
    }
}
