//! The exit status of a job, by the rules of `run`.

use anyhow::{Error, anyhow};
use driftline_jobs::{Answer, Description, StageSummary};
use driftline_stage::View;

use crate::commands::run::{EVICTED, OUR_FAILURE, eviction_error, named_files, pipefail};
use crate::{output, usage};

pub struct Outcome {
    pub status: u8,
    /// What was lost, or went otherwise than under a shell.
    pub errors: Vec<Error>,
    warnings: Vec<String>,
}

impl Outcome {
    /// None until each stage has exited or been lost.
    pub fn of(answer: &Answer) -> Option<Self> {
        Some(answer).filter(|it| it.has_exited())?;
        let Description { stages: titles, feeds_a_fifo, callers_kernel, .. } = &answer.description;
        let (mut errors, mut warnings, mut has_diverged) = (Vec::new(), Vec::new(), false);
        let is_callers_machine = View::this_kernel().is_ok_and(|it| it == *callers_kernel);
        for ((stage, title), number) in answer.stages.iter().zip(titles).zip(1..) {
            let (who, at) =
                (format!("stage {number} (`{title}`)"), stage.node.as_deref().unwrap_or("unknown"));
            errors.extend(
                stage.eviction.iter().map(|why| eviction_error(&format!("{who} on {at}"), why)),
            );
            match (&stage.exit, &stage.failure) {
                (None, None) => {
                    errors.push(anyhow!("{who} was lost on node {at}; run the job again"))
                }
                (_, Some(why)) => errors.push(anyhow!("{who} on {at}: {why}")),
                (Some(_), None) => {}
            }
            let (who, denials) = (format!("{who} on {at}"), &stage.activity.denials);
            warnings.extend(stage.left_files.iter().map(|it| format!("{who}: {it}")));
            warnings.extend(
                stage.exit.iter().filter_map(usage::memory_kills).map(|it| format!("{who}: {it}")),
            );
            errors.extend(named_files::check_met(&who, &stage.activity).err());
            if is_callers_machine {
                let checked = named_files::check_exit(&who, denials, stage.exit.as_ref());
                has_diverged |= checked.map_err(|error| errors.push(error)).is_err();
            } else if let Some(path) = denials.refused().next() {
                has_diverged = true;
                errors.push(anyhow!(
                    "{who} was denied {}, and only on its caller's machine can this command tell \
                     whether that has mattered; run it there",
                    path.display()
                ));
            } else {
                warnings.extend(denials.paths().map(|it| {
                    format!("{who} could not look for {} on its caller's machine", it.display())
                }));
            }
        }
        let is_cut_short = is_cut_short(answer);
        if is_cut_short {
            errors
                .push(anyhow!("the end of the output was lost with its nodes; run the job again"));
        }
        let exits = answer.stages.iter().map(|it| it.exit.as_ref());
        let status = pipefail(exits, !errors.is_empty(), *feeds_a_fifo);
        let status = status.filter(|_| !has_diverged && !is_cut_short).unwrap_or(OUR_FAILURE);
        let is_evicted = answer.stages.iter().any(|it| it.eviction.is_some());
        Some(Self { status: if is_evicted { EVICTED } else { status }, errors, warnings })
    }

    pub fn report(self) -> u8 {
        self.warnings.iter().for_each(output::warning);
        self.errors.iter().for_each(output::error);
        self.status
    }
}

/// A keeper that was cut off can find an output ended whose last bytes others have taken.
fn is_cut_short(answer: &Answer) -> bool {
    let saved =
        |stage: &StageSummary, number| stage.exit.as_ref()?.saved_bytes.get(&number).copied();
    let last = answer.stages.last().filter(|_| !answer.description.feeds_a_fifo);
    let stderr = answer.stages.iter().filter_map(|it| saved(it, 2)).sum();
    let due = [last.and_then(|it| saved(it, 1)).unwrap_or(0), stderr];
    let mut outputs = answer.outputs.iter().zip(due);
    outputs.any(|(it, due)| it.is_cut_short || it.has_ended && it.offset + it.unread < due)
}
