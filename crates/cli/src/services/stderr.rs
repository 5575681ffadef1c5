//! Showing the stderr of an attached service's workers, from whichever nodes can read its streams.
//!
//! Each is read by offset, so every byte is shown once, from whatever node it comes. This holds nothing in the
//! cluster, so it keeps no node from being drained.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use driftline_cluster::ClusterDir;
use driftline_node::control::Client;
use driftline_node::control::service::{Key, Piece, Request, Response};

use super::{POLL, ask, listed_nodes};
use crate::output;

const SEARCH_GAP: Duration = Duration::from_millis(250);
/// One search can miss a collector that is moving, so a stream counts as lost only after so many in a row.
const SEARCHES: u32 = 8;
/// Longer than a worker goes on that has missed its service's removal.
const WORKERS_PATIENCE: Duration = Duration::from_secs(30);

pub struct Stderr<'a> {
    dir: &'a ClusterDir,
    key: Key,
    service: u64,
    streams: BTreeMap<u64, Stream>,
    /// How many more times every node is to be asked which streams it can read.
    searches_due: u32,
    search_at: Instant,
    /// When bytes last came.
    shown_at: Option<Instant>,
}

#[derive(Default)]
struct Stream {
    offset: u64,
    /// By node.
    sources: BTreeMap<String, Client>,
    /// Nobody waits for more. A node that was given up sees a false end, so it is still read wherever it is found.
    is_over: bool,
}

impl<'a> Stderr<'a> {
    pub fn new(dir: &'a ClusterDir, key: Key, service: u64) -> Self {
        let (streams, searches_due, shown_at) = Default::default();
        Self { dir, key, service, streams, searches_due, search_at: Instant::now(), shown_at }
    }

    /// The leader has that stream now, and may have had others since it was last heard.
    pub fn expect(&mut self, stream: Option<u64>, is_new_leader: bool) {
        let is_unread =
            stream.is_some_and(|it| self.streams.entry(it).or_default().sources.is_empty());
        if is_unread || is_new_leader {
            self.searches_due = SEARCHES;
        }
    }

    /// More may be on its way.
    pub fn is_busy(&self) -> bool {
        self.shown_at.is_some_and(|it| it.elapsed() < POLL)
    }

    pub fn poll(&mut self) {
        if self.searches_due > 0 && self.search_at <= Instant::now() {
            self.search();
        }
        for (&stream, Stream { offset, sources, is_over }) in &mut self.streams {
            let before = sources.len();
            sources.retain(|_, client| {
                let (key, id) = (self.key.clone(), self.service);
                let piece = ask(client, Request::Stderr { key, id, stream, offset: *offset });
                *is_over |= matches!(piece, Ok(Response::Stderr(Piece::End)));
                let Ok(Response::Stderr(Piece::Bytes(bytes))) = piece else { return false };
                if !bytes.is_empty() {
                    let bytes = whole_lines(&bytes);
                    io::stderr().write_all(bytes).ok();
                    (*offset, *is_over) = (*offset + bytes.len() as u64, false);
                    self.shown_at = Some(Instant::now());
                }
                true
            });
            if sources.len() < before {
                self.searches_due = SEARCHES;
            }
        }
    }

    /// Shows the rest, once the service has been removed.
    pub fn finish(&mut self) {
        let began = Instant::now();
        (self.searches_due, self.search_at) = (SEARCHES, began);
        loop {
            self.poll();
            let is_sure = self.searches_due + 2 <= SEARCHES;
            if is_sure && self.streams.values().all(|it| it.is_over && it.sources.is_empty()) {
                return;
            } else if self.shown_at.unwrap_or(began).max(began).elapsed() > WORKERS_PATIENCE {
                return output::warning(
                    "some workers have yet to end; the rest of their stderr is not shown",
                );
            }
            thread::sleep(POLL / 10);
            self.searches_due = self.searches_due.max(1);
        }
    }

    /// Shows what has been written so far, for a command that is about to end.
    pub fn flush(&mut self) {
        let began = Instant::now();
        while began.elapsed() < 2 * POLL || (self.is_busy() && began.elapsed() < 20 * POLL) {
            self.poll();
            thread::sleep(POLL / 10);
        }
    }

    fn search(&mut self) {
        let request = Request::Streams(self.key.clone(), self.service);
        let Ok(nodes) = listed_nodes(self.dir) else { return };
        for asked in self.dir.visit(nodes, |it| ask(it, request.clone())) {
            let Ok(Response::Streams(streams)) = asked.answer else { continue };
            for stream in streams {
                let sources = &mut self.streams.entry(stream).or_default().sources;
                if !sources.contains_key(&asked.name) {
                    sources.extend(
                        self.dir.client(&asked.name).ok().map(|it| (asked.name.clone(), it)),
                    );
                }
            }
        }
        (self.searches_due, self.search_at) = (self.searches_due - 1, Instant::now() + SEARCH_GAP);
        let unread = self.streams.values_mut().filter(|it| it.sources.is_empty() && !it.is_over);
        for stream in unread.filter(|_| self.searches_due == 0) {
            stream.is_over = true;
            output::warning(
                "some of the workers' stderr may be missing, as no node that had it answers",
            );
        }
    }
}

/// Up to the last newline, if there is one. The rest stays in the stream and begins the next piece, so that
/// nothing which this command says in between lands in the middle of a line.
fn whole_lines(piece: &[u8]) -> &[u8] {
    piece.iter().rposition(|&it| it == b'\n').map_or(piece, |last| &piece[..=last])
}
