//! The links that are on channels: their introductions, their packets and their timers.
//!
//! `driftline_mesh::Channel` decides what is sent again and when. This seals what it says, and joins
//! it to a link's queue and to the reassembly of frames.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use driftline_arbiter::{Entry, complain};
use driftline_core::NodeId;
use driftline_mesh::{Channel, Epoch, Flow, PACKET_BYTES_MAX, PathStats, TIMER_SLACK, Time};
use driftline_pki::{Certificate, Credentials, Endorsement};
use mio::Registry;
use rustls::pki_types::CertificateDer;
use tracing::debug;

use super::fault::Fault;
use super::pieces::Reassembly;
use super::port::{OUTPUT_BYTES_MAX, Port};
use super::sealing::{Envelope, Key, Keyring, Kind};
use super::session::TURN_BYTES;
use super::{Carrier, Link, Links, decode};
use crate::peers::{Peers, to_mesh};

/// How often the mesh is told that a channel carries bulk, for as long as no connection opens.
const BULK_GAP: Duration = Duration::from_secs(10);
/// Timers wait this long for input, which may be the acknowledgements that they are about.
const INPUT_FIRST: Duration = Duration::from_millis(200);

/// What a node's channels share.
pub(crate) struct Channels {
    port: Port,
    keyring: Keyring,
    /// This node's `Endorsement`, encoded.
    endorsement: Vec<u8>,
    path_stats: PathStats,
    timers: BTreeSet<(Time, NodeId)>,
    /// The peer whose introduction the mesh has just been told of, until it says to begin.
    introduced: Option<(NodeId, Key, Chain)>,
}

type Chain = Vec<CertificateDer<'static>>;

/// One link's channel.
pub(super) struct Sealed {
    pub channel: Channel,
    pub reassembly: Reassembly,
    /// The peer's certificates, once it has introduced itself. Its packets are ignored until then.
    pub chain: Option<Chain>,
    pub epoch: Epoch,
    /// `None` if the peer is unknown. The channel then stalls, and the mesh tries other ways.
    peer: Option<(Key, SocketAddr)>,
    /// Its entry in `timers`.
    timer: Option<Time>,
    backlog_since: Option<Time>,
    bulk_told: Option<Time>,
}

impl Channels {
    /// They share the port of `heartbeats`. `secret` is the private half of the key in `me`.
    pub fn open(
        heartbeats: &UdpSocket,
        registry: &Registry,
        me: &Entry,
        secret: [u8; 32],
        credentials: &Credentials,
    ) -> io::Result<Self> {
        let endorsement = endorse(me, credentials)?;
        let (port, keyring) = (Port::beside(heartbeats, registry)?, Keyring::new(me.id, secret));
        let (path_stats, timers, introduced) = Default::default();
        Ok(Self { port, keyring, endorsement, path_stats, timers, introduced })
    }

    pub(super) fn reload(&mut self, me: &Entry, credentials: &Credentials) {
        self.endorsement = endorse(me, credentials).unwrap_or_default();
    }

    pub(super) fn doubt_endorsements(&mut self) {
        self.keyring.doubt_endorsements();
    }

    pub(super) fn on_readable(&mut self, now: Instant) {
        self.port.on_readable(now);
    }

    pub(super) fn waiting_since(&self) -> Option<Instant> {
        self.port.waiting_since()
    }

    pub(super) fn flush(&mut self) {
        self.port.flush();
    }

    pub(super) fn forget(&mut self, peer: NodeId, sealed: &mut Sealed) {
        self.set_timer(peer, sealed, None);
    }

    fn set_timer(&mut self, peer: NodeId, sealed: &mut Sealed, due: Option<Time>) {
        if sealed.timer != due {
            sealed.timer.map(|old| self.timers.remove(&(old, peer)));
            self.timers.extend(due.map(|due| (due, peer)));
            sealed.timer = due;
        }
    }

    /// Seals and posts all that the channel has to send.
    fn send(&mut self, now: Time, peer: NodeId, sealed: &mut Sealed) {
        let (Self { port, keyring, path_stats, endorsement, .. }, channel) =
            (&mut *self, &mut sealed.channel);
        if let Some((key, address)) = &sealed.peer {
            // It must come first, and is taken back if no packet follows.
            let (start, mut count) = (port.output.len(), 0);
            if !channel.is_heard() {
                keyring.seal(key, Kind::Introduction, &mut port.output, |into| {
                    into.extend_from_slice(endorsement);
                    true
                });
            }
            let introduction_end = port.output.len();
            // A filter may drop a whole run, as it would a large packet.
            let sends_runs = !channel.has_lost_lately(now);
            let mut next = |into: &mut Vec<u8>| channel.poll_packet(now, path_stats, into);
            while keyring.seal(key, Kind::Packet, &mut port.output, &mut next) {
                if count == 0 && introduction_end > start {
                    port.post(*address, introduction_end, false);
                }
                port.post(*address, port.output.len(), count > 0 && sends_runs);
                count += 1;
            }
            if count == 0 {
                port.output.truncate(start);
            } else if port.output.len() > OUTPUT_BYTES_MAX {
                port.flush();
            }
        } else {
            while channel.poll_packet(now, path_stats, &mut Vec::new()) {}
        }
        self.set_timer(peer, sealed, sealed.channel.next_deadline(&self.path_stats));
    }
}

impl Links {
    /// How long the loop may sleep for the sake of the channels' timers. They are nearly always called
    /// off, so they are not worth setting an alarm for.
    pub fn patience(&self) -> Option<Duration> {
        let &(due, _) = self.channels.as_ref()?.timers.first()?;
        Some((due + TIMER_SLACK).since(self.liveness.time(Instant::now())))
    }

    pub(super) fn begin(&mut self, peer: NodeId, epoch: Epoch, is_stalled: bool, peers: &Peers) {
        let channels = self.channels.as_mut().expect("the mesh was told that there are channels");
        let introduced =
            channels.introduced.take().filter(|it| (it.0, it.1.epoch) == (peer, epoch));
        let (key, chain) = introduced.map(|(_, key, chain)| (key, chain)).unzip();
        let known = peers.find(peer).and_then(|entry| {
            let key = key.or_else(|| channels.keyring.key(entry, epoch))?;
            channels.keyring.spend(peer, &key);
            Some((key, entry.address))
        });
        let now = self.liveness.time(Instant::now());
        let mut channel = Channel::new(now, is_stalled);
        if chain.is_some() || known.as_ref().is_some_and(|(key, _)| key.is_endorsed) {
            channel.trust();
        }
        if is_stalled {
            let mut padding = Vec::new();
            super::pieces::put_padding(&mut padding, PACKET_BYTES_MAX);
            channel.write(now, &padding);
        }
        let (reassembly, timer, backlog_since, bulk_told) = Default::default();
        let sealed = Sealed {
            channel,
            reassembly,
            chain,
            epoch,
            peer: known,
            timer,
            backlog_since,
            bulk_told,
        };
        self.links.entry(peer).or_default().carrier = Carrier::Channel(Box::new(sealed));
        self.writable.push(peer);
    }

    /// Takes in the next run of datagrams, and says whether there was one. It stops early if the mesh
    /// may have an order, since that must be carried out before the next packet.
    pub fn read_datagrams(&mut self, peers: &mut Peers) -> bool {
        let Some(channels) = self.channels.as_mut().filter(|it| it.waiting_since().is_some())
        else {
            return false;
        };
        let (now, inputs_before) = (self.liveness.time(Instant::now()), self.inputs.len());
        let (mut sender, mut outcome) = (None, Ok(()));
        while let Some((datagram, is_last)) = channels.port.next() {
            let envelope = Envelope::read(datagram);
            // All the datagrams of a run are from one peer, unless they are forged.
            match envelope.filter(|it| *sender.get_or_insert(it.from) == it.from) {
                Some(envelope) if envelope.kind == Kind::Introduction => {
                    let mut datagram = datagram.to_vec();
                    self.on_introduction(envelope, &mut datagram, peers);
                    break;
                }
                Some(envelope @ Envelope { from, .. }) => {
                    if let Some(Link { carrier: Carrier::Channel(it), .. }) =
                        self.links.get_mut(&from)
                        && let Sealed {
                            channel,
                            reassembly,
                            chain: Some(_),
                            peer: Some((key, _)),
                            ..
                        } = &mut **it
                        && let Some(packet) = key.open(envelope, datagram)
                    {
                        let deliver = &mut |frame: &[u8]| {
                            self.inputs.push_back(decode(from, frame)?);
                            Ok(())
                        };
                        let feed = |bytes: &[u8]| reassembly.feed(bytes, deliver);
                        outcome = channel.on_packet(now, &mut channels.path_stats, packet, feed);
                    }
                }
                None => {}
            }
            if is_last || outcome.is_err() {
                break;
            }
        }
        if let Some(peer) = sender {
            self.follow_packets(peer, inputs_before);
            outcome.unwrap_or_else(|fault| self.on_broken(peer, &fault));
        }
        self.liveness.catch_up();
        true
    }

    pub(super) fn ring_timers(&mut self, instant: Instant) {
        let Some(channels) = &mut self.channels else { return };
        let now = self.liveness.time(instant);
        let grace = channels.waiting_since().map_or(Duration::ZERO, |_| INPUT_FIRST);
        while let Some(&(_, peer)) = channels.timers.first().filter(|it| it.0 + grace <= now) {
            channels.timers.pop_first();
            if let Some(Link { carrier: Carrier::Channel(sealed), .. }) = self.links.get_mut(&peer)
            {
                sealed.timer = None;
                sealed.channel.on_time(now);
                self.writable.push(peer);
            }
        }
    }

    /// Gives the channel as much of the queue as it can send, and tells the mesh how it is doing.
    pub(super) fn write_channel(&mut self, peer: NodeId) -> Result<(), Fault> {
        let (Some(channels), Some(Link { queue, carrier: Carrier::Channel(sealed), .. })) =
            (&mut self.channels, self.links.get_mut(&peer))
        else {
            return Ok(());
        };
        let (now, channel) = (self.liveness.time(Instant::now()), &mut sealed.channel);
        channels.path_stats.on_time(now);
        if channel.is_exhausted() {
            return Err(Fault::Closed);
        }
        while queue.has_output()
            && let room @ 1.. = channel.room(now, &channels.path_stats)
        {
            queue.pop(room.clamp(PACKET_BYTES_MAX, TURN_BYTES), |bytes| channel.write(now, bytes));
        }
        let flow = channel.poll_flow(now, &mut channels.path_stats);
        sealed.backlog_since = sealed.backlog_since.or(Some(now)).filter(|_| queue.has_output());
        let is_bulk = channel.is_outgrown(now, now.since(sealed.backlog_since.unwrap_or(now)));
        channels.send(now, peer, sealed);

        let (node, epoch) = (to_mesh(peer), sealed.epoch);
        if is_bulk && sealed.bulk_told.is_none_or(|told| now.since(told) > BULK_GAP) {
            sealed.bulk_told = Some(now);
            self.liveness.with(|mesh, now| mesh.on_bulk(now, node));
        }
        if let Some(flow) = flow {
            debug!(%peer, ?flow, "a channel has stalled or recovered");
            self.liveness.with(|mesh, now| match flow {
                Flow::Stalled(stall) => mesh.on_link_stalled(now, node, epoch, stall),
                Flow::Flowing => mesh.on_link_flowing(node, epoch),
                Flow::Congested => mesh.on_congestion(now),
            });
        }
        Ok(())
    }

    fn follow_packets(&mut self, peer: NodeId, inputs_before: usize) {
        if let Some(Link { carrier: Carrier::Channel(sealed), .. }) = self.links.get_mut(&peer) {
            let news = sealed.reassembly.take_news();
            // What is sent then can carry the answers to these frames too.
            self.writable.push(peer);
            self.follow_reading(peer, news, inputs_before);
        }
    }

    fn on_introduction(&mut self, envelope: Envelope, datagram: &mut [u8], peers: &mut Peers) {
        let Envelope { from, epoch, .. } = envelope;
        let channels = self.channels.as_mut().expect("the datagram came by their port");
        let sealed = match self.links.get_mut(&from).map(|link| &mut link.carrier) {
            Some(Carrier::Channel(sealed)) if sealed.epoch == epoch => Some(sealed),
            Some(Carrier::Connection(open)) if open.epoch == epoch => return,
            _ => None,
        };
        let Some(entry) = peers.find(from) else { return };
        let fresh = if sealed.is_none() { channels.keyring.key(entry, epoch) } else { None };
        let key = match &sealed {
            Some(sealed) if sealed.chain.is_some() => None,
            Some(sealed) => sealed.peer.as_ref().map(|(key, _)| key),
            None => fresh.as_ref(),
        };
        let Some(body) = key.and_then(|key| key.open(envelope, datagram)) else { return };
        let (endorsement, trust) =
            (driftline_codec::decode::<Endorsement>(body), &self.pending.us.trust);
        let holds = |it: &Endorsement| {
            let holds = |key: &_| it.holds(trust, &entry.name, from.0, key);
            channels.keyring.is_endorsed_by(from, body, holds)
        };
        let Some(chain) = endorsement.ok().filter(holds).map(Endorsement::into_chain) else {
            self.pending.rejected += 1;
            let node = &entry.name;
            return complain!(
                node,
                "ignored a node whose certificate is revoked, or not this cluster's"
            );
        };
        let certificate = Certificate::first_of(&chain);
        match (sealed, fresh) {
            (Some(sealed), _) => {
                sealed.chain = Some(chain);
                sealed.channel.trust();
            }
            (None, key) => channels.introduced = key.map(|key| (from, key, chain)),
        }
        peers.on_certificate(from, certificate);
        self.liveness.update_addresses(peers);
        self.liveness.with(|mesh, now| mesh.on_introduction(now, to_mesh(from), epoch));
    }
}

fn endorse(me: &Entry, credentials: &Credentials) -> io::Result<Vec<u8>> {
    let endorsement =
        Endorsement::new(credentials, me.id.0, &me.sign_key).map_err(io::Error::other)?;
    let bytes =
        driftline_codec::encode(&endorsement).ok().filter(|it| it.len() <= PACKET_BYTES_MAX);
    bytes.ok_or_else(|| io::Error::other("the certificates do not fit a datagram"))
}
