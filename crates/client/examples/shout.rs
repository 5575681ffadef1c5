//! Starts a child on the node that is named, and talks to it over a socket: `shout n1`.

use std::io::{self, BufRead, BufReader, Write};
use std::process::Command;

use driftline_client::{Direction, Framing, Node, Stream};

pub fn main() -> io::Result<()> {
    let node = Node::connect()?;
    if let Some(parent) = node.inherited().pop().map(Stream::from) {
        for line in BufReader::new(&parent).lines() {
            parent.send(format!("{}: {}\n", node.name(), line?.to_uppercase()).as_bytes())?;
        }
        parent.close()?;
    } else {
        let (mut ours, theirs) = node.socket_pair(Framing::Bytes)?;
        let (this, on) = (Command::new(std::env::current_exe()?), std::env::args().nth(1));
        node.spawn(&this, vec![theirs.into()], on.as_deref())?;
        ours.write_all(b"hello\nworld\n")?;
        ours.half_close(Direction::Write)?;
        io::copy(&mut ours, &mut io::stdout())?;
        ours.close()?;
    }
    Ok(node.exit()?)
}
