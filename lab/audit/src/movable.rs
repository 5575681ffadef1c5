//! A script played through the blocking library, as a program that moves.

use std::io::{self, Read, Write};
use std::ops::ControlFlow;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use driftline_client::{Error, Listener, Movable, Node, Stream};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::cells::payload;
use crate::record::{self, PART};
use crate::script::{ACCEPT_TIMEOUT, Call, Got, Script};

/// Where this OS process runs.
static HERE: OnceLock<String> = OnceLock::new();

pub fn act() -> anyhow::Result<()> {
    match (driftline_client::run::<Actor>(), HERE.get()) {
        (Err(error), Some(node)) => record::die_orphaned(node, &error.to_string()),
        (ended, _) => Ok(ended?),
    }
}

/// The library's own error, from one that came through a standard trait.
pub fn unwrapped(error: io::Error) -> Error {
    Error::of(&error).expect("every error of the library has a cause").clone()
}

#[derive(Serialize, Deserialize)]
struct Actor {
    script: Script,
    stream: Option<Stream>,
    listener: Option<Listener>,
}

enum Change {
    None(Got),
    Opened(Stream),
    Joined(Listener),
    Release { abort: bool },
}

impl Movable for Actor {
    type Outcome = Result<Change, Error>;

    fn start(node: &Node) -> io::Result<Self> {
        node.close_on_drop();
        let given = node.inherited().pop();
        let script = Script::begin(node.process(), node.name(), given.is_some());
        Ok(match PART.role.as_str() {
            "worker" => Self { script, stream: None, listener: given.map(|it| timed(it.into())) },
            _ => Self { script, stream: given.map(Stream::from), listener: None },
        })
    }

    fn step(&self, node: &Node) -> io::Result<Self::Outcome> {
        HERE.get_or_init(|| node.name().into());
        Ok(self.perform(node, self.script.call(node.name())))
    }

    fn apply(&mut self, outcome: Self::Outcome) -> ControlFlow<()> {
        let got = outcome.map(|change| {
            match change {
                Change::None(got) => return got,
                Change::Opened(stream) => self.stream = Some(stream),
                Change::Joined(listener) => self.listener = Some(timed(listener)),
                Change::Release { abort: true } => self.stream.take().map_or((), Stream::abort),
                Change::Release { abort: false } => self.stream = None,
            }
            Got::Nothing
        });
        self.script.settle(HERE.get().expect("a step came first"), got);
        if self.script.is_over() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Waits at the gate, if the audit wants to take this move step by step.
    fn restore(saved: &[u8]) -> io::Result<Self> {
        if record::flag("gate") && record::flag(&format!("gated-{}", PART.name)) {
            record::announce("waiting");
            let since = Instant::now();
            while record::flag("gate") && since.elapsed().as_secs() < 15 {
                std::thread::sleep(Duration::from_millis(2));
            }
        }
        let daemon = std::env::var("DRIFTLINE_STARTED_BY").map_err(io::Error::other)?;
        record::add("restored", &[&json!({ "daemon": daemon })]);
        postcard::from_bytes(saved).map_err(io::Error::other)
    }
}

impl Actor {
    fn perform(&self, node: &Node, call: Call) -> Result<Change, Error> {
        let stream = || self.stream.as_ref().expect("the script has a stream");
        let (name, done) = (&PART.details.name, |()| Change::None(Got::Nothing));
        match call {
            Call::Sleep(time) => node.sleep(time).map(done),
            Call::Write { writes, through_io } => match (&writes[..], through_io) {
                (&[one], true) => stream().write_all(&payload(one)).map_err(unwrapped).map(done),
                (&[one], false) => stream().send(&payload(one)).map(done),
                (many, _) => {
                    many.iter().try_for_each(|&it| stream().write_ahead(payload(it)))?;
                    stream().saved().map(done)
                }
            },
            Call::Read { bytes, through_io: true } => {
                let mut data = vec![0; bytes];
                let count = stream().read(&mut data).map_err(unwrapped)?;
                data.truncate(count);
                Ok(Change::None(if count == 0 { Got::End } else { Got::Data(data.into()) }))
            }
            Call::Read { bytes, through_io: false } => {
                Ok(Change::None(stream().receive(bytes)?.map_or(Got::End, |it| Got::Data(it.data))))
            }
            Call::Recover => stream().recover().map(Got::SetAside).map(Change::None),
            Call::Shut(direction) => stream().half_close(direction).map(done),
            Call::Release { abort } => Ok(Change::Release { abort }),
            Call::OpenFifo(end) => node.open_fifo(name, end).map(Change::Opened),
            Call::Connect => node.connect_to(name, None).map(Change::Opened),
            Call::Join => node.join_listener(name).map(Change::Joined),
            Call::Accept => self
                .listener
                .as_ref()
                .expect("a worker has a listener")
                .accept()
                .map(Change::Opened),
        }
    }
}

fn timed(mut listener: Listener) -> Listener {
    listener.set_timeout(Some(ACCEPT_TIMEOUT));
    listener
}
