//! The simulated pipeline of `spawn` and `demo`, with which anyone can try moves on any cluster.
//!
//! Its processes run inside the nodes, and live on without whoever started them. This file is the
//! command's side of it.

mod launcher;
mod stage;

use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{NodeId, ProcessId, STATE_BYTES_MAX, WRITE_BYTES_MAX};
use driftline_node::control::{Client, ClientError, Event, Incoming, Request};
use driftline_node::program::Programs;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::launcher::Launcher;
use self::stage::Stage;

const TIMEOUT: Duration = Duration::from_secs(30);
/// How long to listen to one node before turning to the next.
const TURN: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PipelinePlan {
    /// Records a second.
    pub rate: u32,
    pub record_bytes: u32,
    pub state_bytes: u32,
}

/// What a stage has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub records: u64,
    pub bytes: u64,
    /// How many of its reads brought bytes other than those that the source wrote there.
    pub wrong: u64,
}

/// What the pipeline's processes send to the control clients that have subscribed.
#[derive(Serialize, Deserialize)]
enum News {
    Running { pipeline: u64, position: usize },
    Failed { pipeline: u64, reason: String },
    Tally(Tally),
}

#[derive(Debug, thiserror::Error)]
pub enum SpawnError {
    #[error("a record is one write, of 1 to {WRITE_BYTES_MAX} bytes, and not {0}")]
    RecordSize(u32),
    #[error("a process may carry {STATE_BYTES_MAX} bytes of state, and not {0}")]
    StateSize(u32),
    #[error("a pipeline needs at least two stages")]
    TooShort,
    #[error("the pipeline could not be started: {0}")]
    Failed(String),
    #[error("a stage did not answer within {TIMEOUT:?}; `driftline ps` shows what runs")]
    Silent,
    #[error(transparent)]
    Client(#[from] ClientError),
}

/// Teaches a node to run the pipeline's processes.
pub(crate) fn register(programs: &mut Programs) {
    programs.register_pinned(Launcher::KIND, Launcher::launch);
    programs.register(Stage::KIND, Stage::launch, Stage::restore);
}

/// `places` has each stage's node, and `clients` one client of each of those nodes, the source's first.
/// Returns once every stage runs.
pub fn spawn_pipeline(
    places: &[NodeId],
    mut clients: Vec<Client>,
    plan: PipelinePlan,
) -> Result<Vec<ProcessId>, SpawnError> {
    plan.check(places.len())?;
    // Others may be spawning too, and the nodes send the news of their pipelines as well.
    let ours = rand::random();
    clients.iter_mut().try_for_each(|client| client.call(Request::Subscribe, TIMEOUT).map(drop))?;
    clients[0].call(Request::Launch(Launcher::request(ours, plan, places)), TIMEOUT)?;

    let mut stages = vec![None; places.len()];
    listen(&mut clients, |process, news| {
        match news {
            News::Running { pipeline, position } if pipeline == ours => {
                *stages.get_mut(position)? = Some(process);
            }
            News::Failed { pipeline, reason } if pipeline == ours => {
                return Some(Err(SpawnError::Failed(reason)));
            }
            _ => {}
        }
        stages.iter().copied().collect::<Option<_>>().map(Ok)
    })?
}

/// What a stage on the client's node has read and verified.
pub fn tally(client: &mut Client, stage: ProcessId) -> Result<Tally, SpawnError> {
    client.call(Request::Subscribe, TIMEOUT)?;
    client.call(Request::Message { process: stage, message: Bytes::new() }, TIMEOUT)?;
    listen(std::slice::from_mut(client), |process, news| match news {
        News::Tally(tally) if process == stage => Some(tally),
        _ => None,
    })
}

/// Gives `hear` the news from these nodes until it has what it wants.
fn listen<T>(
    clients: &mut [Client],
    mut hear: impl FnMut(ProcessId, News) -> Option<T>,
) -> Result<T, SpawnError> {
    let began = Instant::now();
    while began.elapsed() < TIMEOUT {
        for client in &mut *clients {
            while let Some(incoming) = client.receive()? {
                if let Incoming::Event(Event::Emitted { process, data }) = incoming
                    && let Some(wanted) = decode(&data).ok().and_then(|news| hear(process, news))
                {
                    return Ok(wanted);
                }
            }
        }
        std::thread::sleep(TURN);
    }
    Err(SpawnError::Silent)
}

impl PipelinePlan {
    fn check(self, stages: usize) -> Result<(), SpawnError> {
        if !(1..=WRITE_BYTES_MAX as u32).contains(&self.record_bytes) {
            Err(SpawnError::RecordSize(self.record_bytes))
        } else if self.state_bytes as usize > STATE_BYTES_MAX {
            Err(SpawnError::StateSize(self.state_bytes))
        } else if stages < 2 {
            Err(SpawnError::TooShort)
        } else {
            Ok(())
        }
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    driftline_codec::encode(value).expect("plain data can be encoded").into()
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    driftline_codec::decode(bytes).map_err(|error| error.to_string())
}
