//! Runs a command in a network of its own, in which the packets of any local cluster are delayed.
//!
//! `delayed MICROSECONDS COMMAND...`, with the delay each way. `scripts/bench-targets` runs it.

use std::error::Error;
use std::process::{Command, exit};
use std::time::Duration;

use driftline_cluster::Network;

fn main() -> Result<(), Box<dyn Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [delay, program, arguments @ ..] = &words[..] else { Err("too few arguments")? };
    Network::enter(Duration::from_micros(delay.parse()?))?.delay_every_cluster()?;
    exit(Command::new(program).args(arguments).status()?.code().unwrap_or(1))
}
