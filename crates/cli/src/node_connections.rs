//! Lasting connections to many nodes, all served by one thread.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::time::Instant;

use anyhow::Result;
use driftline_api::control::{Client, ClientError, Incoming, Request, RequestId};
use driftline_cluster::ClusterDir;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

pub struct NodeConnections<'a> {
    dir: &'a ClusterDir,
    poll: Poll,
    lines: BTreeMap<Token, (String, Client)>,
    tokens: BTreeMap<String, Token>,
    tokens_used: usize,
    /// Lines that may have something to send or to hear.
    ready: VecDeque<Token>,
}

/// What came from the node with this name. After an error its line is gone.
pub type Heard = (String, Result<Incoming, ClientError>);

impl<'a> NodeConnections<'a> {
    pub fn new(dir: &'a ClusterDir) -> Result<Self> {
        let (lines, tokens, ready) = Default::default();
        Ok(Self { dir, poll: Poll::new()?, lines, tokens, tokens_used: 0, ready })
    }

    pub fn is_connected(&self, node: &str) -> bool {
        self.tokens.contains_key(node)
    }

    /// Connects first, if need be. The request leaves during `next`.
    pub fn send(&mut self, node: &str, request: Request) -> Result<RequestId> {
        if !self.is_connected(node) {
            let (client, token) = (self.dir.client(node)?, Token(self.tokens_used));
            let both = Interest::READABLE | Interest::WRITABLE;
            self.poll.registry().register(&mut SourceFd(&client.as_raw_fd()), token, both)?;
            self.tokens_used += 1;
            self.lines.insert(token, (node.to_owned(), client));
            self.tokens.insert(node.to_owned(), token);
        }
        let token = self.tokens[node];
        self.ready.push_back(token);
        Ok(self.lines.get_mut(&token).expect("every token has a line").1.send(request))
    }

    pub fn hang_up(&mut self, node: &str) {
        self.tokens.remove(node).and_then(|token| self.lines.remove(&token));
    }

    /// Takes one thing from each node in turn. `None` means that the deadline has passed.
    pub fn next(&mut self, deadline: Instant) -> Result<Option<Heard>> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let Some(token) = self.ready.pop_front() else {
                let mut events = Events::with_capacity(1024);
                match self.poll.poll(&mut events, Some(left)) {
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    polled => polled?,
                }
                self.ready.extend(events.iter().map(|event| event.token()));
                continue;
            };
            let Some((node, client)) = self.lines.get_mut(&token) else { continue };
            // A node that has hung up may have left answers to be read.
            let flushed = client.flush();
            let Some(heard) = client.receive().transpose().or(flushed.err().map(Err)) else {
                continue;
            };
            let node = node.clone();
            match heard {
                Ok(_) => self.ready.push_back(token),
                Err(_) => self.hang_up(&node),
            }
            return Ok(Some((node, heard)));
        }
        Ok(None)
    }
}
