//! Appends 1, 2, 3... to the Redis list `numbers` until the key `stop` exists. Move it as you like:
//! it keeps its one connection.
//!
//! ```text
//! driftline door out --allow 127.0.0.1:6379
//! redis_counter out 127.0.0.1:6379 &
//! driftline ps
//! driftline move ID
//! ```

use std::io::{self, BufRead, BufReader};
use std::ops::ControlFlow;

use driftline_client::{Movable, Node, Stream};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Counter {
    redis: Stream,
    count: u64,
}

impl Movable for Counter {
    /// Whether to stop.
    type Outcome = bool;

    fn start(node: &Node) -> io::Result<Self> {
        let [_, door, server] = &std::env::args().collect::<Vec<_>>()[..] else {
            return Err(io::Error::other("usage: redis_counter DOOR IP:PORT"));
        };
        Ok(Self { redis: node.dial(door, server.parse().map_err(io::Error::other)?)?, count: 0 })
    }

    fn step(&self, _: &Node) -> io::Result<bool> {
        let next = self.count + 1;
        self.redis.send(format!("RPUSH numbers {next}\r\nEXISTS stop\r\n").as_bytes())?;
        let replies: Vec<_> =
            BufReader::new(&self.redis).lines().take(2).collect::<Result<_, _>>()?;
        match &replies[..] {
            [length, stop] if *length == format!(":{next}") => Ok(stop != ":0"),
            _ => Err(io::Error::other(format!("Redis answered {replies:?} to number {next}"))),
        }
    }

    fn apply(&mut self, stop: bool) -> ControlFlow<()> {
        self.count += 1;
        if stop { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

pub fn main() -> io::Result<()> {
    driftline_client::run::<Counter>()
}
