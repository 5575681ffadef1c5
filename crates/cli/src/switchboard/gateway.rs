//! For tests: a machine's one node, which stands for any number of idle ones behind it and counts its lines.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, iter, thread};

use driftline_cluster::ClusterDir;
use driftline_node::control::{Incoming, Request, RequestId, Response};
use tempfile::TempDir;

const WORD: usize = 4;

pub struct Gateway {
    pub dir: ClusterDir,
    seen: Arc<Mutex<Seen>>,
    _directory: TempDir,
}

#[derive(Default)]
pub struct Seen {
    pub reached: BTreeSet<String>,
    /// That were open at one instant.
    pub most_lines: usize,
}

struct Line {
    socket: UnixStream,
    said: Vec<u8>,
    parsed: usize,
}

impl Gateway {
    /// It answers nothing until it has had so many lines at once.
    pub fn start(lines_awaited: usize) -> Self {
        driftline_cluster::allow_many_files();
        let directory = tempfile::tempdir().unwrap();
        let dir = ClusterDir::new(directory.path());
        fs::create_dir_all(dir.socket("gateway").parent().unwrap()).unwrap();
        let listener = UnixListener::bind(dir.socket("gateway")).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (seen, mut lines) = (Arc::<Mutex<Seen>>::default(), Vec::new());
        let shared = Arc::downgrade(&seen);
        thread::spawn(move || {
            while let Some(seen) = shared.upgrade() {
                thread::sleep(Duration::from_millis(1));
                lines.extend(iter::from_fn(|| Some(Line::new(listener.accept().ok()?.0))));
                lines.retain_mut(|it: &mut Line| it.socket.read_to_end(&mut it.said).is_err());
                let mut seen = seen.lock().unwrap();
                seen.most_lines = seen.most_lines.max(lines.len());
                if seen.most_lines >= lines_awaited {
                    lines.iter_mut().for_each(|it| while it.answer(&mut seen).is_some() {});
                }
            }
        });
        Self { dir, seen, _directory: directory }
    }

    pub fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().unwrap()
    }
}

impl Line {
    fn new(socket: UnixStream) -> Self {
        socket.set_nonblocking(true).unwrap();
        // The first word is the client's version.
        Self { socket, said: Vec::new(), parsed: WORD }
    }

    fn answer(&mut self, seen: &mut Seen) -> Option<()> {
        let (length, rest) = self.said.get(self.parsed..)?.split_first_chunk()?;
        let message = rest.get(..u32::from_le_bytes(*length) as usize)?;
        self.parsed += WORD + message.len();
        match driftline_codec::decode::<(RequestId, Request)>(message).unwrap() {
            (_, Request::Reach(name)) => drop(seen.reached.insert(name)),
            (_, Request::Prove(_)) => {}
            (id, _) => {
                let reply = Incoming::Reply(id, Ok(Response::Load(Default::default(), Vec::new())));
                let reply = driftline_codec::encode(&reply).unwrap();
                let length = (reply.len() as u32).to_le_bytes();
                self.socket.write_all(&[&length[..], &reply].concat()).ok()?;
            }
        }
        Some(())
    }
}
