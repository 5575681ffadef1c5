//! The arbiter's side of one connection from a node, or from someone who takes a survey.

use std::io::{self, ErrorKind};
use std::time::Duration;

use driftline_codec::New;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::channel::Channel;
use crate::ledger::{Command, LEASE_TICKS, TICK};
use crate::register::Revision;
use crate::service::Service;
use crate::wire::{Entry, MemberRun, Survey, ToArbiter, ToNode, Version};

const SILENCE_MAX: Duration = TICK.saturating_mul(LEASE_TICKS as u32);
/// Every change costs every node work in proportion to the roster, so news is spaced by the roster's
/// size: half a second at 2,000 nodes. The first change after a lull goes out at once.
const NEWS_GAP_PER_NODE: Duration = Duration::from_micros(250);
/// Past this, a node gets no outcome for an operation that waits for the members' disks.
const HELD_MAX: usize = 4096;

/// `run` is drawn at each start of this server, so that an operator can tell that it has been restarted.
pub async fn serve_survey(
    service: &Service,
    mut channel: Channel,
    run: u64,
    disk_trouble: Option<String>,
) -> io::Result<()> {
    if timeout(SILENCE_MAX, service.commit(Command::Barrier)).await? {
        let survey = service.ledger().survey();
        let member = MemberRun { id: run, release: driftline_codec::Release::ours() };
        channel.send(&Survey { disk_trouble, member, ..survey });
    }
    timeout(SILENCE_MAX, channel.flush()).await?
}

pub async fn serve_node(
    service: &Service,
    mut channel: Channel,
    mut entry: Entry,
    seen: Option<Version>,
) -> io::Result<()> {
    entry.certificate = channel.standing.certificate();
    check_name(&channel, &entry)?;
    let (reply_to, mut replies) = mpsc::unbounded_channel();
    // The node would take the reply to a `DeclareDead` for that to its next registration or renewal.
    let (reply_to_nobody, mut unwanted) = mpsc::unbounded_channel();
    let mut news = service.news();
    let mut revocations = channel.standing.revocations();
    let mut told = Told { version: seen, quiet_until: Instant::now() };
    let (mut revisions, mut held) = (service.revisions(), Vec::<(Revision, ToNode)>::new());
    let mut heard = Instant::now();
    // Until the node's registration has been applied, this ledger may be behind what the node has
    // seen, or belong to a generation that is over; and the node must hear its standing first.
    let mut current = false;
    let mut has_news = true;
    loop {
        tokio::select! {
            biased;
            Some(reply) = replies.recv() => {
                current |= matches!(reply, ToNode::Standing(_));
                match reply {
                    ToNode::Outcome { serial, awaited, .. } if awaited > revisions.borrow().durable => {
                        channel.send(&ToNode::Saving(serial));
                        held.extend((held.len() < HELD_MAX).then_some((awaited, reply)));
                    }
                    reply => channel.send(&reply),
                }
            }
            _ = revisions.changed(), if !held.is_empty() => {
                let durable = revisions.borrow_and_update().durable;
                held.extract_if(.., |it| it.0 <= durable).for_each(|it| channel.send(&it.1));
            }
            () = sleep_until(told.quiet_until), if current && has_news => {
                has_news = false;
                channel.send(&told.catch_up(service, &entry.name));
            }
            Some(_) = unwanted.recv() => {}
            revoked = revocations.next() => channel.send(&ToNode::Revoked(revoked)),
            _ = news.changed(), if !has_news => has_news = true,
            message = channel.receive() => {
                heard = Instant::now();
                // A certificate vouches for a name, and commands are given in the name of an id.
                if service.ledger().is_impostor(&entry) {
                    let reason = format!("`{}` claims the id of another node", entry.name);
                    return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
                }
                if let Err(error) = &message {
                    note_if_ended(service, &entry, error).await?;
                }
                match command(&entry, message?) {
                    word @ (Command::DeclareDead(_) | Command::RaiseProtocol(_)) => service.submit(word, &reply_to_nobody),
                    command => service.submit(command, &reply_to),
                }
            }
            () = sleep_until(heard + SILENCE_MAX) => return Err(ErrorKind::TimedOut.into()),
            () = service.ended() => return Ok(()),
        }
    }
}

/// It lasts however long the node is silent, until that has left, been replaced or been declared dead.
pub async fn serve_lifeline(
    service: &Service,
    mut channel: Channel,
    entry: Entry,
) -> io::Result<()> {
    check_name(&channel, &entry)?;
    while service.ledger().is_last_run(&entry) {
        tokio::select! {
            message = channel.receive::<()>() => {
                let error = message.err().unwrap_or(ErrorKind::InvalidData.into());
                return note_if_ended(service, &entry, &error).await;
            }
            () = sleep(SILENCE_MAX) => {}
            () = service.ended() => break,
        }
    }
    Ok(())
}

fn check_name(channel: &Channel, entry: &Entry) -> io::Result<()> {
    if !channel.is_with(&entry.name) || driftline_pki::is_reserved(&entry.name) {
        let reason = format!("its certificate was not issued for a node `{}`", entry.name);
        return Err(io::Error::new(ErrorKind::PermissionDenied, reason));
    }
    Ok(())
}

/// A node that lives resets a connection that it leaves, so a plain close proves that its daemon has ended.
async fn note_if_ended(service: &Service, entry: &Entry, error: &io::Error) -> io::Result<()> {
    if error.kind() == ErrorKind::UnexpectedEof
        && !entry.grace().is_zero()
        && service.ledger().is_last_run(entry)
        && let Some(new) = New::if_known_to(driftline_codec::Version::spoken())
    {
        timeout(SILENCE_MAX, service.commit(Command::Ended(new, entry.id))).await?;
    }
    Ok(())
}

/// How far a node has been kept up to date.
struct Told {
    version: Option<Version>,
    quiet_until: Instant,
}

impl Told {
    fn catch_up(&mut self, service: &Service, node: &str) -> ToNode {
        let ledger = service.ledger();
        let (version, roster) = (ledger.version(), ledger.update_since(self.version));
        self.version = Some(version);
        self.quiet_until = Instant::now() + NEWS_GAP_PER_NODE * ledger.node_count() as u32;
        let (missing, register) = (ledger.missing(), ledger.store().news_for(node));
        ToNode::News {
            era: ledger.era(),
            version,
            roster,
            missing,
            register,
            protocol: ledger.protocol(),
            mark: ledger.mark(),
        }
    }
}

pub fn command(entry: &Entry, message: ToArbiter) -> Command {
    match message {
        ToArbiter::Register { serial, returning, duty, offer, memory } => {
            let offer = offer.at_this_member();
            Command::Register {
                entry: Entry { duty, ..entry.clone() },
                serial,
                returning,
                offer,
                memory,
            }
        }
        ToArbiter::Renew => Command::Renew(entry.id),
        ToArbiter::Query { serial, query } => Command::Query { node: entry.id, serial, query },
        ToArbiter::DeclareDead(node) => Command::DeclareDead(node),
        ToArbiter::Operate { serial, operation } => {
            Command::Operate { node: entry.id, serial, operation }
        }
        ToArbiter::RaiseProtocol(version) => Command::RaiseProtocol(version),
        ToArbiter::Leave => Command::Leave(entry.id),
    }
}
