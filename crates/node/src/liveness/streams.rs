//! Datagrams over TCP: the lifelines and the knocks that the mesh's `Carriers` ask for.
//!
//! A connection begins with `MARK`, which no TLS record does, and a byte that says which it is. Then
//! come records: a length of two bytes, and a datagram that is sealed as for UDP. Empty ones are padding.
//! A knock goes back by the connection that it came by, and routine ones keep theirs for the next.
//! A caller is nobody until its first genuine datagram, and has little room and time until then.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use driftline_core::NodeId;
use driftline_mesh::{Carriage, LIFELINE_IDLE, Time};
use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;

use super::datagrams::DATAGRAM_BYTES_MAX;
use super::keys::Keys;
use crate::{sys, tcp};

pub(crate) const MARK: u8 = 0xD7;
const KNOCK: u8 = 0;
const LIFELINE: u8 = 1;
const KEPT_KNOCK: u8 = 2;

/// Of the callers that have not shown who they are, or have only knocked once. Past this many the
/// oldest makes way, but only once it has had a turn.
const UNPROVEN_MAX: usize = 512;
/// The same for the knocks that this node has under way, of which a search sends one to each member.
const OWN_UNPROVEN_MAX: usize = 2_048;
/// A jumbo frame. Only loopback has larger packets.
const PADDING_BYTES_MAX: usize = 9 << 10;
/// A lifeline that is so far behind drops datagrams, as a full queue would.
const UNSENT_BYTES_MAX: usize = 8 << 10;
const READ_BYTES: usize = 16 << 10;
/// How much may come with no genuine datagram in it.
const CREDIT_BYTES: usize = 2 * (READ_BYTES + PADDING_BYTES_MAX);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

pub(super) struct Streams {
    own_address: IpAddr,
    /// Oldest first.
    all: Vec<Stream>,
}

pub(super) struct Knock<'a> {
    pub to: NodeId,
    pub is_padded: bool,
    pub sealed: &'a [u8],
}

struct Stream {
    socket: TcpStream,
    role: Role,
    /// When a genuine datagram last came, or else when it began.
    used: Time,
    /// Whether one has.
    is_proven: bool,
    unsent: Vec<u8>,
    unread: Vec<u8>,
    /// How much more may come before a genuine datagram must.
    credit_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    OwnKnock {
        to: NodeId,
        is_kept: bool,
    },
    OwnLifeline(NodeId),
    /// Its first two bytes have not been read.
    Caller,
    TheirKnock {
        from: Option<NodeId>,
        is_kept: bool,
    },
    /// Its one knock has been sent back, and it is for the caller to hang up.
    Answered,
    TheirLifeline(Option<NodeId>),
}

impl Streams {
    pub fn new(own_address: IpAddr) -> Self {
        Self { own_address, all: Vec::new() }
    }

    /// Takes a connection that the main loop has accepted.
    pub fn adopt(&mut self, now: Time, socket: TcpStream) {
        self.all.push(Stream::new(now, socket, Role::Caller, Vec::new()));
    }

    pub fn knock(&mut self, now: Time, address: SocketAddr, is_kept: bool, knock: Knock) {
        let role = Role::OwnKnock { to: knock.to, is_kept };
        if let Some(kept) = self.all.iter_mut().find(|it| is_kept && it.role == role) {
            return kept.put_knock(knock);
        }
        let Ok(socket) = self.connect(address) else { return };
        let head = vec![MARK, if is_kept { KEPT_KNOCK } else { KNOCK }];
        let mut stream = Stream::new(now, socket, role, head);
        stream.put_knock(knock);
        self.all.push(stream);
    }

    /// Any connection of that node's that awaits a knock will do, and the latest is the likeliest to work.
    pub fn knock_back(&mut self, is_kept: bool, knock: Knock) {
        let role = Role::TheirKnock { from: Some(knock.to), is_kept };
        if let Some(stream) = self.all.iter_mut().rfind(|it| it.role == role) {
            stream.put_knock(knock);
            stream.role = if is_kept { role } else { Role::Answered };
        }
    }

    pub fn has_lifeline(&self, to: NodeId) -> bool {
        self.all.iter().any(|it| it.is_lifeline_to(to))
    }

    pub fn dial_lifeline(&mut self, now: Time, to: NodeId, address: SocketAddr) {
        if let Ok(socket) = self.connect(address) {
            self.all.push(Stream::new(now, socket, Role::OwnLifeline(to), vec![MARK, LIFELINE]));
        }
    }

    /// Sends by the lifeline that has last shown that it works.
    pub fn send(&mut self, to: NodeId, sealed: &[u8]) {
        let lifelines = self.all.iter_mut().filter(|it| it.is_lifeline_to(to));
        if let Some(stream) = lifelines.max_by_key(|it| (it.is_proven, it.used))
            && stream.unsent.len() < UNSENT_BYTES_MAX
        {
            put_record(&mut stream.unsent, sealed);
        }
    }

    /// What to wait for.
    pub fn sources(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.all.iter().map(|stream| {
            let writes = if stream.unsent.is_empty() { PollFlags::empty() } else { PollFlags::OUT };
            PollFd::new(&stream.socket, PollFlags::IN | writes)
        })
    }

    /// Reads and writes once where that is possible, and shows `deliver` each genuine datagram.
    /// Says how many callers have sent something and are still nobody.
    pub fn serve(
        &mut self,
        now: Time,
        keys: &mut Keys,
        mut deliver: impl FnMut(NodeId, Carriage, &[u8]),
    ) -> usize {
        if self.all.is_empty() {
            return 0;
        }
        let mut sources: Vec<_> = self.sources().collect();
        poll(&mut sources, Some(&Timespec::default())).ok();
        let are_ready: Vec<_> = sources.iter().map(|it| !it.revents().is_empty()).collect();
        let (mut are_ready, mut callers, mut strangers) = (are_ready.into_iter(), Vec::new(), 0);
        self.all.retain_mut(|stream| {
            let (is_ready, before) = (are_ready.next() == Some(true), stream.role);
            let goes_on = !is_ready || stream.serve(now, keys, &mut deliver).unwrap_or(false);
            if goes_on && stream.role != before && stream.is_proven {
                callers.push(stream.role);
            }
            strangers +=
                usize::from(is_ready && goes_on && stream.is_caller() && !stream.is_proven);
            goes_on && now.since(stream.used) < LIFELINE_IDLE
        });
        // A node dials again only once it has given its last lifeline or kept connection up.
        for role in callers {
            let latest = self.all.iter().rposition(|it| it.role == role).unwrap_or(0);
            self.all.extract_if(..latest, |it| it.role == role).for_each(drop);
        }
        self.make_room();
        strangers
    }

    fn make_room(&mut self) {
        for (are_callers, most) in [(false, OWN_UNPROVEN_MAX), (true, UNPROVEN_MAX)] {
            let is_rival = |it: &Stream| !it.is_proven && it.is_caller() == are_callers;
            let excess = self.all.iter().filter(|it| is_rival(it)).skip(most).count();
            self.all.extract_if(.., |it| is_rival(it)).take(excess).for_each(drop);
        }
    }

    fn connect(&self, to: SocketAddr) -> io::Result<TcpStream> {
        tcp::connect(tcp::socket_for_any_path(to)?, self.own_address, to)
    }
}

impl Stream {
    fn new(now: Time, socket: TcpStream, role: Role, unsent: Vec<u8>) -> Self {
        // Each of these only saves time or packets.
        socket.set_nodelay(true).ok();
        sys::limit_backoff(&socket, BACKOFF_MAX).ok();
        tcp::set_reset_on_close(&socket, true).ok();
        let (unread, credit_bytes) = (Vec::new(), CREDIT_BYTES);
        Self { socket, role, used: now, is_proven: false, unsent, unread, credit_bytes }
    }

    fn put_knock(&mut self, knock: Knock) {
        if self.unsent.len() < UNSENT_BYTES_MAX {
            let packet_bytes = sys::tcp_info(&self.socket).tcpi_pmtu as usize;
            let padding = usize::from(knock.is_padded) * packet_bytes.min(PADDING_BYTES_MAX);
            self.unsent.resize(self.unsent.len() + padding.next_multiple_of(2), 0);
            put_record(&mut self.unsent, knock.sealed);
        }
    }

    fn is_caller(&self) -> bool {
        !matches!(self.role, Role::OwnKnock { .. } | Role::OwnLifeline(_))
    }

    fn is_lifeline_to(&self, node: NodeId) -> bool {
        self.role == Role::OwnLifeline(node) || self.role == Role::TheirLifeline(Some(node))
    }

    /// Says whether the connection is still of use.
    fn serve(
        &mut self,
        now: Time,
        keys: &mut Keys,
        deliver: &mut impl FnMut(NodeId, Carriage, &[u8]),
    ) -> io::Result<bool> {
        if !self.unsent.is_empty() {
            let sent =
                SockRef::from(&self.socket).send_with_flags(&self.unsent, libc::MSG_NOSIGNAL);
            self.unsent.drain(..tcp::unless_blocked(sent)?.unwrap_or(0));
        }
        let mut buffer = [0; READ_BYTES];
        let count = match tcp::unless_blocked(self.socket.read(&mut buffer))? {
            None => return Ok(true),
            Some(count) if count == 0 || count > self.credit_bytes => return Ok(false),
            Some(count) => count,
        };
        self.credit_bytes -= count;
        let mut bytes = std::mem::take(&mut self.unread);
        bytes.extend(&buffer[..count]);
        let mut rest = &bytes[..];
        while let Some((&head, after)) = rest.split_first_chunk() {
            let length = usize::from(u16::from_le_bytes(head));
            rest = match (self.role, head) {
                (Role::Caller, [MARK, kind @ (KNOCK | KEPT_KNOCK | LIFELINE)]) => {
                    self.role = match kind {
                        LIFELINE => Role::TheirLifeline(None),
                        _ => Role::TheirKnock { from: None, is_kept: kind == KEPT_KNOCK },
                    };
                    after
                }
                (Role::Caller | Role::Answered, _) => return Ok(false),
                _ if length > DATAGRAM_BYTES_MAX => return Ok(false),
                _ if length == 0 => after,
                _ => {
                    let Some((sealed, after)) = after.split_at_checked(length) else { break };
                    if !self.on_record(now, keys.open(sealed), deliver) {
                        return Ok(false);
                    }
                    after
                }
            };
        }
        self.unread = rest.to_vec();
        Ok(true)
    }

    /// Says whether more may follow.
    fn on_record(
        &mut self,
        now: Time,
        opened: Option<(NodeId, &[u8])>,
        deliver: &mut impl FnMut(NodeId, Carriage, &[u8]),
    ) -> bool {
        // A genuine one that knocks have overtaken is refused too.
        let Some((from, body)) = opened else { return self.is_proven };
        match self.role {
            Role::OwnKnock { to, is_kept } if to == from => {
                (self.used, self.is_proven, self.credit_bytes) = (now, true, CREDIT_BYTES);
                deliver(from, Carriage::KnockBack { is_kept }, body);
                return is_kept;
            }
            Role::TheirKnock { from: known, is_kept }
                if known.is_none_or(|it| is_kept && it == from) =>
            {
                self.role = Role::TheirKnock { from: Some(from), is_kept };
                (self.used, self.is_proven, self.credit_bytes) = (now, is_kept, CREDIT_BYTES);
                deliver(from, Carriage::Knock { is_kept }, body);
                return true;
            }
            Role::TheirLifeline(None) => self.role = Role::TheirLifeline(Some(from)),
            _ if !self.is_lifeline_to(from) => return false,
            _ => {}
        }
        (self.used, self.is_proven, self.credit_bytes) = (now, true, CREDIT_BYTES);
        deliver(from, Carriage::Lifeline { and_udp: false }, body);
        true
    }
}

fn put_record(into: &mut Vec<u8>, sealed: &[u8]) {
    into.extend((sealed.len() as u16).to_le_bytes());
    into.extend(sealed);
}

#[cfg(test)]
mod tests;
