//! A movable program that does one job with numbered records, and logs each one that it handles.
//!
//! `$JOB` is its job and its name, and `$LOGS` the directory. It stops once a file `stop` is there.

use std::env;
use std::fs::File;
use std::io::{self, Read, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::time::Duration;

use driftline_client::{Direction, Listener, Movable, Node, Stream};
use serde::{Deserialize, Serialize};

const RECORD_BYTES: usize = 32;
const PAUSE: Duration = Duration::from_millis(10);
/// How many records one that is `brief` writes.
const FEW: u64 = 10;

#[derive(Serialize, Deserialize)]
pub struct Hand {
    job: Job,
    count: u64,
    stopping: bool,
}

#[derive(Serialize, Deserialize)]
enum Job {
    Write {
        to: Stream,
        brief: bool,
    },
    /// One that is `lazy` starts when the others stop.
    Read {
        from: Stream,
        lazy: bool,
    },
    Relay {
        from: Stream,
        to: Stream,
    },
    Ping(Stream),
    Echo(Stream),
    Call,
    Serve(Listener),
}

pub enum Did {
    Handled(String),
    Nothing,
    End,
}

pub fn main() -> io::Result<()> {
    driftline_client::run::<Hand>().inspect_err(|error| log(&format!("error: {error}\n")))
}

fn job_and_name() -> (String, String) {
    let both = env::var("JOB").unwrap();
    let (job, name) = both.split_once(' ').unwrap();
    (job.to_owned(), name.to_owned())
}

fn logs() -> PathBuf {
    env::var_os("LOGS").unwrap().into()
}

fn log(line: &str) {
    let file = File::options().create(true).append(true).open(logs().join(job_and_name().1));
    file.unwrap().write_all(line.as_bytes()).unwrap();
}

/// One read is one record, as a sharer needs.
fn take(mut from: &Stream) -> io::Result<Option<String>> {
    let mut record = [0; RECORD_BYTES];
    match from.read(&mut record)? {
        0 => Ok(None),
        RECORD_BYTES => Ok(Some(String::from_utf8_lossy(&record).into_owned())),
        part => Err(io::Error::other(format!("{part} bytes of a record"))),
    }
}

fn pass_on(from: &Stream, to: &Stream) -> io::Result<Did> {
    let Some(record) = take(from)? else { return Ok(Did::End) };
    to.send(record.as_bytes())?;
    Ok(Did::Handled(record))
}

fn exchange(socket: &Stream, record: String) -> io::Result<Did> {
    socket.send(record.as_bytes())?;
    match take(socket)? {
        Some(answer) if answer == record => Ok(Did::Handled(record)),
        other => Err(io::Error::other(format!("{other:?} in answer to {record}"))),
    }
}

impl Movable for Hand {
    type Outcome = Did;

    fn start(node: &Node) -> io::Result<Self> {
        node.close_on_drop();
        let mut given = node.inherited().into_iter();
        let mut next = || Stream::from(given.next().unwrap());
        let job = match &*job_and_name().0 {
            job @ ("write" | "brief") => Job::Write { to: next(), brief: job == "brief" },
            job @ ("read" | "lazy") => Job::Read { from: next(), lazy: job == "lazy" },
            "write-fifo" => {
                Job::Write { to: node.open_fifo("jobs", Direction::Write)?, brief: false }
            }
            "read-fifo" => {
                Job::Read { from: node.open_fifo("jobs", Direction::Read)?, lazy: false }
            }
            "relay" => Job::Relay { from: next(), to: next() },
            "ping" => Job::Ping(next()),
            "echo" => Job::Echo(next()),
            "call" => Job::Call,
            "serve" => Job::Serve(given.next().unwrap().into()),
            other => panic!("no such job: {other}"),
        };
        Ok(Self { job, count: 0, stopping: false })
    }

    fn step(&self, node: &Node) -> io::Result<Did> {
        let record = format!("{:20} {:10}\n", job_and_name().1, self.count);
        if matches!(self.job, Job::Write { .. } | Job::Ping(_) | Job::Call) {
            node.sleep(PAUSE)?;
        }
        match &self.job {
            Job::Write { brief: true, .. } if self.count == FEW => Ok(Did::End),
            Job::Write { .. } | Job::Ping(_) | Job::Call if self.stopping => Ok(Did::End),
            Job::Write { to, .. } => {
                Ok(to.send(record.as_bytes()).map(|()| Did::Handled(record))?)
            }
            Job::Read { lazy: true, .. } if !self.stopping => {
                Ok(node.sleep(10 * PAUSE).map(|()| Did::Nothing)?)
            }
            Job::Read { from, .. } => Ok(take(from)?.map_or(Did::End, Did::Handled)),
            Job::Relay { from, to } => pass_on(from, to),
            Job::Ping(socket) => exchange(socket, record),
            Job::Echo(socket) => pass_on(socket, socket),
            Job::Call => exchange(&node.connect_to("service", None)?, record),
            Job::Serve(listener) => listener.accept().map(|it| pass_on(&it, &it))?,
        }
    }

    fn apply(&mut self, did: Did) -> ControlFlow<()> {
        self.stopping = logs().join("stop").exists();
        match did {
            Did::Handled(record) => {
                log(&record);
                self.count += 1;
            }
            Did::Nothing => {}
            Did::End => {
                log("end\n");
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    }
}
