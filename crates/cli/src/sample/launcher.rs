//! A short-lived program that builds a sample pipeline as a shell would: it makes the pipes, spawns
//! each stage with its ends, and exits. The node sends each stage to its place by a move.

use bytes::Bytes;
use driftline_core::{CallError, CallId, Descriptor, NodeId, Reply, Request};
use driftline_node::program::{Context, Launch, Program};
use serde::{Deserialize, Serialize};

use super::stage::{Role, Stage};
use super::{News, PipelinePlan, decode, encode};

#[derive(Serialize, Deserialize)]
pub struct Launcher {
    pipeline: u64,
    plan: PipelinePlan,
    places: Vec<NodeId>,
    /// How many stages have been spawned.
    spawned: usize,
    /// The reading end of the pipe that the last of them writes.
    input: Option<Descriptor>,
}

impl Launcher {
    pub const KIND: &str = "sample-launcher";

    pub fn request(pipeline: u64, plan: PipelinePlan, places: &[NodeId]) -> Launch {
        let launcher = Self { pipeline, plan, places: places.to_vec(), spawned: 0, input: None };
        let command = format!("launch pipeline {:04x}", pipeline as u16);
        Launch { kind: Self::KIND.to_owned(), command, arguments: encode(&launcher) }
    }

    pub fn launch(arguments: Bytes) -> Result<Box<dyn Program>, String> {
        let launcher: Self = decode(&arguments)?;
        launcher.plan.check(launcher.places.len()).map_err(|error| error.to_string())?;
        Ok(Box::new(launcher))
    }

    fn go_on(&mut self, cx: &mut Context) {
        match self.places.len().saturating_sub(self.spawned) {
            0 => drop(cx.call(Request::Exit)),
            1 => self.spawn(cx, None),
            _ => drop(cx.call(Request::Pipe)),
        }
    }

    fn spawn(&mut self, cx: &mut Context, output: Option<Descriptor>) {
        let (input, position) = (self.input.take(), self.spawned);
        let role = match (input, output) {
            (None, _) => Role::Source,
            (Some(_), Some(_)) => Role::Relay,
            (Some(_), None) => Role::Sink,
        };
        let launch = Stage::request(self.pipeline, position, role, self.plan);
        cx.spawn(input.into_iter().chain(output).collect(), launch, Some(self.places[position]));
        self.spawned += 1;
    }
}

impl Program for Launcher {
    fn start(&mut self, cx: &mut Context) {
        self.go_on(cx);
    }

    fn completed(&mut self, cx: &mut Context, _: CallId, result: Result<Reply, CallError>) {
        match result {
            Ok(Reply::Pair(reading, writing)) => {
                self.spawn(cx, Some(writing.descriptor));
                self.input = Some(reading.descriptor);
            }
            Ok(Reply::Spawned(_)) => self.go_on(cx),
            Ok(_) => {}
            Err(error) => {
                let (pipeline, reason) = (self.pipeline, error.to_string());
                cx.emit(encode(&News::Failed { pipeline, reason }));
                cx.abort();
            }
        }
    }
}
