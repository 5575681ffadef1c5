//! Writes a pattern as fast as it can, or reads and checks it. `scripts/bench-interfaces` runs it.
//!
//! `pump write|ahead|read SIZE SECONDS [socket|fifo NODE NAME]`
//!
//! With no stream named, it uses its standard input or output. It reports on standard error.

use std::error::Error;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_client::{Direction, Framing, Node};

/// It is prime, so bytes that are lost or repeated in any usual amount put the pattern out of step.
const PERIOD: usize = 65_521;

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let words: Vec<&str> = words.iter().map(String::as_str).collect();
    let [role, size, seconds, ref place @ ..] = words[..] else { Err("too few arguments")? };
    let (size, time) = (size.parse()?, Duration::from_secs_f64(seconds.parse()?));
    let &[kind, node, name] = place else {
        if role == "read" {
            return Ok(read(size, File::from(io::stdin().as_fd().try_clone_to_owned()?))?);
        }
        let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        return Ok(write(size, time, |data| output.write_all(&data))?);
    };
    let node = Node::connect_named(node)?;
    let stream = match (role, kind) {
        ("read", "fifo") => node.open_fifo(name, Direction::Read).inspect(|_| println!("ready"))?,
        ("read", _) => {
            let listener = node.listen(name, Framing::Bytes, 1)?;
            println!("ready");
            listener.accept()?
        }
        (_, "fifo") => node.open_fifo(name, Direction::Write)?,
        _ => node.connect_to(name, None)?,
    };
    match role {
        "read" => read(size, &stream)?,
        "ahead" => write(size, time, |data| Ok(stream.write_ahead(data)?))?,
        _ => write(size, time, |data| Ok(stream.send(&data)?))?,
    }
    stream.close()?;
    Ok(node.exit()?)
}

fn pattern(size: usize) -> Bytes {
    (0..PERIOD + size).map(|at| (at % PERIOD % 251) as u8).collect()
}

fn write(
    size: usize,
    time: Duration,
    mut send: impl FnMut(Bytes) -> io::Result<()>,
) -> io::Result<()> {
    let (pattern, began, mut total) = (pattern(size), Instant::now(), 0);
    while began.elapsed() < time {
        send(pattern.slice(total % PERIOD..).slice(..size))?;
        total += size;
    }
    io::stderr().write_all(format!("wrote {total}\n").as_bytes())
}

fn read(size: usize, mut input: impl Read) -> io::Result<()> {
    let (pattern, mut buffer, mut began, mut total) = (pattern(size), vec![0; size], None, 0);
    while let count @ 1.. = input.read(&mut buffer)? {
        began.get_or_insert_with(Instant::now);
        if buffer[..count] != pattern[total % PERIOD..][..count] {
            return Err(io::Error::other(format!("wrong bytes after {total}")));
        }
        total += count;
    }
    let seconds = began.map_or(0.0, |began| began.elapsed().as_secs_f64());
    io::stderr().write_all(format!("read {total} in {seconds}\n").as_bytes())
}
