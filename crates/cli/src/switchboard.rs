//! Connections to many nodes, all served by one thread.
//!
//! Each may be a tunnel, of which a user has only so many. So requests wait their turn for a line, and
//! a line that owes no reply makes way for them.

#[cfg(test)]
pub mod gateway;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Instant;

use anyhow::Result;
use driftline_cluster::{ClusterDir, PLACE_FOR_MAX, PLACES};
use driftline_node::control::{Client, ClientError, Incoming, Request, RequestId};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

/// Half of a user's tunnels, so that their other commands go on working.
const LINES_MAX: usize = 256;

pub struct Switchboard<'a> {
    dir: &'a ClusterDir,
    poll: Poll,
    is_bounded: bool,
    /// The oldest first.
    lines: BTreeMap<Token, Line>,
    tokens: BTreeMap<String, Token>,
    tokens_used: usize,
    /// The new lines that have yet to say anything, each with the time until which it holds up further dials.
    places: VecDeque<(Token, Instant)>,
    /// The nodes that wait for a line, in their order, and what is to be asked of each.
    queue: VecDeque<String>,
    unsent: BTreeMap<String, Vec<Request>>,
    /// Lines that may have something to send or to hear.
    stirring: VecDeque<Token>,
}

struct Line {
    node: String,
    client: Client,
    replies_owed: usize,
}

impl Drop for Line {
    /// A close alone would leave it open in a child that another thread has just forked.
    fn drop(&mut self) {
        rustix::net::shutdown(&self.client, rustix::net::Shutdown::Both).ok();
    }
}

/// What came from the node with this name. After an error its line is gone.
pub type Heard = (String, Result<Incoming, ClientError>);

impl<'a> Switchboard<'a> {
    pub fn new(dir: &'a ClusterDir) -> Result<Self> {
        let (lines, tokens, places, queue, unsent, stirring) = Default::default();
        let (poll, is_bounded, tokens_used) = (Poll::new()?, true, 0);
        Ok(Self {
            dir,
            poll,
            is_bounded,
            lines,
            tokens,
            tokens_used,
            places,
            queue,
            unsent,
            stirring,
        })
    }

    /// For an administrator's subscriptions: it dials at once, and keeps every line.
    pub fn lasting(dir: &'a ClusterDir) -> Result<Self> {
        Ok(Self { is_bounded: false, ..Self::new(dir)? })
    }

    pub fn is_connected(&self, node: &str) -> bool {
        self.tokens.contains_key(node)
    }

    /// The nodes whose requests wait for a line.
    pub fn waiting(&self) -> impl Iterator<Item = &String> {
        self.queue.iter()
    }

    /// Connects first, if need be, or waits its turn for that. The request leaves during `next`.
    ///
    /// Its number differs from that of every other request which the node has yet to answer.
    pub fn send(&mut self, node: &str, request: Request) -> Result<RequestId> {
        if !self.is_connected(node) {
            if !self.queue.is_empty() || !self.make_room() {
                let unsent = self.unsent.entry(node.to_owned()).or_default();
                self.queue.extend(unsent.is_empty().then(|| node.to_owned()));
                unsent.push(request);
                // As its new line will number it.
                return Ok(RequestId(unsent.len() as u64 - 1));
            }
            self.dial(node)?;
        }
        Ok(self.send_on_line(node, request))
    }

    pub fn hang_up(&mut self, node: &str) {
        if let Some(token) = self.tokens.remove(node) {
            self.lines.remove(&token);
            self.places.retain(|place| place.0 != token);
        } else if self.unsent.remove(node).is_some() {
            self.queue.retain(|it| it != node);
        }
    }

    /// Takes one thing from each node in turn. `None` means that the deadline has passed.
    pub fn next(&mut self, deadline: Instant) -> Result<Option<Heard>> {
        while let Some(mut left) = deadline.checked_duration_since(Instant::now()) {
            if let Some(failed) = self.dial_the_waiting() {
                return Ok(Some(failed));
            }
            let Some(token) = self.stirring.pop_front() else {
                if let Some((_, until)) = self.places.front().filter(|_| !self.queue.is_empty()) {
                    left = left.min(until.saturating_duration_since(Instant::now()));
                }
                let mut events = Events::with_capacity(1024);
                match self.poll.poll(&mut events, Some(left)) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    polled => polled?,
                }
                self.stirring.extend(events.iter().map(|event| event.token()));
                continue;
            };
            let Some(line) = self.lines.get_mut(&token) else { continue };
            // A node that has hung up may have left answers to be read.
            let flushed = line.client.flush();
            let Some(heard) = line.client.receive().transpose().or(flushed.err().map(Err)) else {
                continue;
            };
            let node = line.node.clone();
            if let Ok(Incoming::Reply(..)) = heard {
                line.replies_owed = line.replies_owed.saturating_sub(1);
            }
            self.places.retain(|place| place.0 != token);
            match heard {
                Ok(_) => self.stirring.push_back(token),
                Err(_) => self.hang_up(&node),
            }
            return Ok(Some((node, heard)));
        }
        Ok(None)
    }

    /// Says whether another node may be dialled now.
    fn make_room(&mut self) -> bool {
        let now = Instant::now();
        self.places.retain(|&(_, until)| now < until);
        if !self.is_bounded {
            return true;
        }
        if self.lines.len() >= LINES_MAX
            && let Some(idle) = self.lines.values().find(|it| it.replies_owed == 0)
        {
            self.hang_up(&idle.node.clone());
        }
        self.lines.len() < LINES_MAX && self.places.len() < PLACES
    }

    /// Stops at the first that fails.
    fn dial_the_waiting(&mut self) -> Option<Heard> {
        while !self.queue.is_empty() && self.make_room() {
            let node = self.queue.pop_front()?;
            let requests = self.unsent.remove(&node).unwrap_or_default();
            if let Err(error) = self.dial(&node) {
                return Some((node, Err(error)));
            }
            requests.into_iter().for_each(|it| _ = self.send_on_line(&node, it));
        }
        None
    }

    fn dial(&mut self, node: &str) -> Result<(), ClientError> {
        let (client, token) = (self.dir.client(node)?, Token(self.tokens_used));
        let both = Interest::READABLE | Interest::WRITABLE;
        let failed = |source: io::Error| ClientError::Unreachable { node: node.into(), source };
        let socket = client.as_raw_fd();
        self.poll.registry().register(&mut SourceFd(&socket), token, both).map_err(failed)?;
        self.tokens_used += 1;
        self.lines.insert(token, Line { node: node.to_owned(), client, replies_owed: 0 });
        self.tokens.insert(node.to_owned(), token);
        self.places.push_back((token, Instant::now() + PLACE_FOR_MAX));
        Ok(())
    }

    fn send_on_line(&mut self, node: &str, request: Request) -> RequestId {
        let token = self.tokens[node];
        self.stirring.push_back(token);
        let line = self.lines.get_mut(&token).expect("every token has a line");
        line.replies_owed += 1;
        line.client.send(request)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::Duration;

    use super::gateway::Gateway;
    use super::*;

    #[test]
    fn requests_wait_for_a_line_and_each_gets_its_reply() {
        let gateway = Gateway::start(LINES_MAX);
        let mut board = Switchboard::new(&gateway.dir).unwrap();
        let nodes = (0..2).flat_map(|_| 0..600).map(|number| format!("n{number}"));
        let mut open =
            BTreeSet::from_iter(nodes.map(|it| (board.send(&it, Request::Info).unwrap(), it)));
        assert_eq!(open.len(), 1200);
        board.hang_up("n599");
        open.retain(|(_, node)| node != "n599");
        while !open.is_empty() {
            let heard = board.next(Instant::now() + Duration::from_secs(120)).unwrap();
            let Some((node, Ok(Incoming::Reply(request, _)))) = heard else { panic!("{heard:?}") };
            assert!(open.remove(&(request, node)));
        }
        let seen = gateway.seen();
        assert_eq!((seen.most_lines, seen.reached.len()), (LINES_MAX, 599));
    }
}
