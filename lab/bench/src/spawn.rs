//! One simulated pipeline on a running cluster, which lives on without whoever started it.

use std::time::{Duration, Instant};

use driftline_core::{NodeId, ProcessId, STATE_BYTES_MAX, WRITE_BYTES_MAX};
use driftline_history::Records;
use driftline_node::control::{Client, ClientError, Event, Incoming, Request};

use crate::clock::now;
use crate::process::{Arrivals, Blueprint, Brief, Mail, News, Part, Tally, decode, encode};
use crate::random::Random;
use crate::workload::RECORD_BYTES_MIN;

const TIMEOUT: Duration = Duration::from_secs(30);
/// How long to listen to one node before turning to the next.
const TURN: Duration = Duration::from_millis(2);
const READ_BYTES: u32 = 65_536;

#[derive(Clone, Copy, Debug)]
pub struct PipelinePlan {
    /// Records a second.
    pub rate: f64,
    pub record_bytes: u32,
    pub state_bytes: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum SpawnError {
    #[error("a record is one write, of {RECORD_BYTES_MIN} to {WRITE_BYTES_MAX} bytes, and not {0}")]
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

/// `places` has each stage's node, and `clients` one client of each of those nodes, the source's first.
/// Returns once every stage runs.
pub fn spawn_pipeline(
    places: &[NodeId],
    mut clients: Vec<Client>,
    plan: PipelinePlan,
) -> Result<Vec<ProcessId>, SpawnError> {
    plan.check(places.len())?;
    let mut random = Random::new(now());
    // Others may be spawning too, and we hear their stages' news as well.
    let first_member = random.number() as u32;
    let blueprint = plan.blueprint(places, first_member, &mut random);

    clients.iter_mut().try_for_each(|client| client.call(Request::Subscribe, TIMEOUT).map(drop))?;
    clients[0].call(Request::Launch(blueprint.launch()), TIMEOUT)?;

    let mut stages = vec![None; places.len()];
    listen(&mut clients, |process, news| {
        let position = |member: u32| member.wrapping_sub(first_member) as usize;
        match news {
            News::Running { member } => *stages.get_mut(position(member))? = Some(process),
            News::LaunchFailed { member, reason } if position(member) < stages.len() => {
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
    client.call(Request::Message { process: stage, message: encode(&Mail::Tally) }, TIMEOUT)?;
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
        if !(RECORD_BYTES_MIN..=WRITE_BYTES_MAX as u32).contains(&self.record_bytes) {
            Err(SpawnError::RecordSize(self.record_bytes))
        } else if self.state_bytes as usize > STATE_BYTES_MAX {
            Err(SpawnError::StateSize(self.state_bytes))
        } else if stages < 2 {
            Err(SpawnError::TooShort)
        } else {
            Ok(())
        }
    }

    fn blueprint(self, places: &[NodeId], first_member: u32, random: &mut Random) -> Blueprint {
        let records = Records::new(random.number());
        let mut arrivals = Arrivals::new(random.fork(), vec![(self.record_bytes, 1.0)], 1, false);
        arrivals.load(0, self.rate, None);
        let mut arrivals = Some(Box::new(arrivals));
        let child = |(position, &node): (usize, &NodeId)| {
            let brief = Brief {
                member: first_member.wrapping_add(position as u32),
                label: 0,
                records,
                state_bytes: self.state_bytes,
                state_seed: random.number(),
                read_max: READ_BYTES,
                part: match position {
                    0 => Part::Writer,
                    _ if position + 1 < places.len() => Part::Relay,
                    _ => Part::Reader,
                },
                arrivals: arrivals.take(),
                pace: None,
                real: None,
            };
            (brief, node)
        };
        let children = places.iter().enumerate().map(child).collect();
        Blueprint { name: format!("pipeline {:04x}, stage", first_member as u16), children }
    }
}

#[cfg(test)]
mod tests {
    use driftline_arbiter::{CERTIFICATE_NAME, Embedded};
    use driftline_node::Config;

    use super::*;

    /// A peer can place a process with any brief, and it is made just as this one is.
    #[test]
    fn a_simulated_process_with_a_forged_state_dies_alone() {
        let (authority, directory) = (driftline_pki::Authority::generate(), tempfile::tempdir());
        let (authority, directory) = (authority.unwrap(), directory.unwrap());
        let (anywhere, control) = (([127, 0, 0, 1], 0).into(), directory.path().join("alpha"));
        let arbiter = Embedded::start(anywhere, &authority.issue(CERTIFICATE_NAME, &[]).unwrap());
        let config = Config {
            name: "alpha".into(),
            zone: String::new(),
            listen: anywhere,
            control: control.clone(),
            arbiter: vec![arbiter.as_ref().unwrap().address()],
            credentials: authority.issue("alpha", &[]).unwrap(),
            budget_bytes: Config::BUDGET_BYTES_DEFAULT,
            shared_bytes: Config::SHARED_BYTES_DEFAULT,
            users: Default::default(),
            drain_timeout: Duration::ZERO,
            spin: Duration::ZERO,
        };
        let node = std::thread::spawn(move || {
            let mut programs = Default::default();
            crate::register(&mut programs, directory.path());
            driftline_node::run(config, programs)
        });
        let connect =
            || node.is_finished().then_some(None).or(Client::connect(&control).ok().map(Some));
        let mut client = std::iter::repeat_with(connect).flatten().next().flatten().unwrap();
        client.call(Request::Subscribe, TIMEOUT).unwrap();

        let plan = PipelinePlan { rate: 1e6, record_bytes: u32::MAX, state_bytes: 0 };
        let blueprint = plan.blueprint(&[NodeId(0)], 0, &mut Random::new(1));
        let launch = blueprint.children[0].0.launch("forged".into());
        client.send(Request::Launch(launch));
        let is_killed = |it| matches!(it, Incoming::Event(Event::Killed(_)));
        while !is_killed(client.wait(TIMEOUT).unwrap().expect("it lives on")) {}
        client.call(Request::Stop, TIMEOUT).unwrap();
        node.join().unwrap().unwrap();
    }
}
