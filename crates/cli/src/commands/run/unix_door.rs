//! The way from the stages to a server that listens on a Unix socket of this machine.
//!
//! This command makes the connections itself. Such a server often decides by who its peer is, and must
//! see the user and not the node.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use driftline_client::{Direction, Framing, Listener, Node, Stream};
use rustix::io::Errno;

use crate::job::stdio::CHUNK_BYTES;

pub(super) const BACKLOG: u32 = 1024;

const LOOK_EVERY: Duration = Duration::from_millis(50);

pub struct UnixDoor {
    name: String,
    is_over: Arc<AtomicBool>,
    acceptor: JoinHandle<()>,
}

impl UnixDoor {
    /// `None` if nothing on this machine listens there.
    pub fn open_if_served(node: &Node, path: &Path) -> Result<Option<Self>> {
        if UnixStream::connect(path).is_err() {
            return Ok(None);
        }
        let name = format!("run {} {}", node.process(), path.display());
        let mut listener = node.listen(&name, Framing::Bytes, BACKLOG)?;
        listener.set_timeout(Some(LOOK_EVERY));
        let (is_over, path) = (Arc::new(AtomicBool::new(false)), path.to_owned());
        let stop = is_over.clone();
        let acceptor = thread::spawn(move || accept(&listener, &path, &stop));
        Ok(Some(Self { name, is_over, acceptor }))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The stages have ended. Waits until the server has been given all that they wrote.
    pub fn finish(self) {
        self.is_over.store(true, Ordering::Relaxed);
        self.acceptor.join().ok();
    }
}

fn accept(listener: &Listener, path: &Path, is_over: &AtomicBool) {
    thread::scope(|scope| {
        while !is_over.load(Ordering::Relaxed) {
            match listener.accept() {
                Ok(inside) => drop(scope.spawn(|| join(inside, path))),
                Err(error) if error.errno() == Errno::TIMEDOUT.raw_os_error() => {}
                Err(_) => thread::sleep(LOOK_EVERY),
            }
        }
    });
}

/// Returns once the stage has nothing more to say. The server may go on talking.
fn join(inside: Stream, path: &Path) {
    let Ok(server) = UnixStream::connect(path) else { return };
    let both = Arc::new((inside, server));
    let replies = both.clone();
    thread::spawn(move || copy_inward(&replies.1, &replies.0));
    let (inside, server) = &*both;
    while let Ok(Some(message)) = inside.receive(CHUNK_BYTES) {
        if (&*server).write_all(&message.data).is_err() {
            inside.half_close(Direction::Read).ok();
            break;
        }
    }
    server.shutdown(Shutdown::Write).ok();
}

fn copy_inward(mut server: &UnixStream, inside: &Stream) {
    let mut buffer = vec![0; CHUNK_BYTES];
    while let Ok(count @ 1..) = server.read(&mut buffer) {
        if inside.send(&buffer[..count]).is_err() {
            server.shutdown(Shutdown::Read).ok();
            break;
        }
    }
    inside.half_close(Direction::Write).ok();
}
