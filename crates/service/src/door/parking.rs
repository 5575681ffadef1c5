//! How a connection at a door outlives a restart of its daemon: its process waits on another node.
//!
//! The process leaves by an ordinary move, and its TCP socket stays behind under a ticket (`handover`).
//! While it is *parked* it makes no call, and only collects the completions of those that it had made.
//! When the roster shows its node's name with a new identifier, it moves back, takes the socket, and
//! hears those completions. So the connection itself needs to know nothing of all this.

use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{Account, CallError, CallId, MoveRefusal, NodeId, Reply};
use driftline_node::front::CONNECTION_KIND;
use driftline_node::program::{Anchor, Context, Pace, Program, Ticket};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};

use super::bridge::Flow;
use super::loan::Loan;
use super::{Doors, Label, Route, Share, handover};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// From when the roster has dropped its node. The next daemon needs a moment to join, once it has the socket.
const PATIENCE: Duration = handover::PATIENCE.saturating_add(Duration::from_secs(5));

/// A program that has one TCP socket, and can be put together again around it.
pub(super) trait Parkable: Program {
    /// None if it is about to open or to end.
    fn pack(&self) -> Option<(&Share, Packed)>;
    fn into_socket(self: Box<Self>) -> Option<TcpStream>;
}

#[derive(Serialize, Deserialize)]
pub(super) enum Packed {
    /// With its call, if that is in progress.
    Connecting(Route, Option<CallId>),
    Lent(Route, Loan),
    Joined(Route, Flow),
}

/// Whose connection it is, and in which of the doors' pools.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seat {
    payer: Account,
    is_outbound: bool,
}

/// Puts a program together again around its socket, which is already watched.
pub(super) type Unpack =
    fn(&Rc<Doors>, &mut Context, Packed, (TcpStream, Share)) -> Box<dyn Parkable>;

pub(super) fn wrap(doors: &Rc<Doors>, program: impl Parkable + 'static) -> Box<dyn Program> {
    let place = Place::Home { program: Box::new(program), address: None };
    Box::new(Parking { doors: doors.clone(), place })
}

pub(super) fn restore(
    doors: Rc<Doors>,
    state: Bytes,
    unpack: Unpack,
) -> Result<Box<dyn Program>, String> {
    let (address, seat, packed, completions) = driftline_codec::decode(&state)
        .map_err(|error| format!("its state is malformed: {error}"))?;
    let parked = Parked { address, seat, packed, completions, share: None, unpack };
    Ok(Box::new(Parking { doors, place: Place::Away(Box::new(parked)) }))
}

struct Parking {
    doors: Rc<Doors>,
    place: Place,
}

enum Place {
    /// It has an address from when it is frozen.
    Home {
        program: Box<dyn Parkable>,
        address: Option<Box<ReturnAddress>>,
    },
    Away(Box<Parked>),
    Gone,
}

#[derive(Serialize, Deserialize)]
struct ReturnAddress {
    name: String,
    /// The run of that node which it has left.
    left: NodeId,
    ticket: Ticket,
    waited: Duration,
}

type Completion = (CallId, Result<Reply, CallError>);

struct Parked {
    address: ReturnAddress,
    seat: Seat,
    packed: Packed,
    completions: Vec<Completion>,
    /// A connection counts against the doors of whichever node it is on.
    share: Option<Share>,
    unpack: Unpack,
}

impl Parking {
    fn come_home(&mut self, cx: &mut Context, socket: OwnedFd) -> Option<()> {
        let Place::Away(parked) = std::mem::replace(&mut self.place, Place::Gone) else {
            return None;
        };
        let Parked { packed, completions, share, unpack, .. } = *parked;
        cx.watch(&socket).ok()?;
        let mut program = unpack(&self.doors, cx, packed, (socket.into(), share?));
        completions.into_iter().for_each(|(call, result)| program.completed(cx, call, result));
        program.ready(cx);
        self.place = Place::Home { program, address: None };
        Some(())
    }
}

impl Parked {
    fn look_for_home(&mut self, cx: &mut Context, doors: &Doors) {
        let namesake = doors.names.find(&self.address.name);
        if namesake != Some(self.address.left) {
            self.address.waited = self.address.waited.saturating_add(LOOK_EVERY);
        }
        if self.address.waited > PATIENCE {
            return cx.abort();
        }
        match namesake.filter(|&node| node != self.address.left) {
            Some(home) => cx.move_to(home),
            None => cx.set_timer(0, Instant::now() + LOOK_EVERY),
        }
    }
}

impl Program for Parking {
    fn kind(&self) -> &'static str {
        CONNECTION_KIND
    }

    fn anchor(&self) -> Option<Anchor> {
        match &self.place {
            Place::Home { program, .. } if !self.doors.is_handing_over.get() => program.anchor(),
            _ => None,
        }
    }

    fn start(&mut self, cx: &mut Context) {
        if let Place::Home { program, .. } = &mut self.place {
            program.start(cx);
        }
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        match &mut self.place {
            Place::Home { program, .. } => program.completed(cx, call, result),
            Place::Away(parked) => parked.completions.push((call, result)),
            Place::Gone => {}
        }
    }

    fn ready(&mut self, cx: &mut Context) {
        if let Place::Home { program, .. } = &mut self.place {
            program.ready(cx);
        }
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        match &mut self.place {
            Place::Home { program, .. } => program.timer(cx, key),
            Place::Away(parked) => parked.look_for_home(cx, &self.doors),
            Place::Gone => {}
        }
    }

    fn freeze(&mut self, cx: &mut Context) -> Pace {
        if let Place::Home { address, .. } = &mut self.place
            && self.doors.is_handing_over.get()
        {
            let (name, left, waited) = (cx.node().name.clone(), cx.node().id, Duration::ZERO);
            *address =
                Ticket::draw().map(|ticket| ReturnAddress { name, left, ticket, waited }.into());
        }
        Pace::Now
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        let saved = match &self.place {
            Place::Home { program, address: Some(address) } => {
                let (share, packed) = program.pack().ok_or("it is about to open or to end")?;
                let seat =
                    Seat { payer: share.payer(), is_outbound: share.is_of(&self.doors.outbound) };
                driftline_codec::append(&(address, seat, packed, Vec::<Completion>::new()), into)
            }
            Place::Away(it) => {
                driftline_codec::append(&(&it.address, it.seat, &it.packed, &it.completions), into)
            }
            _ => return Err("it is pinned to its node".to_owned()),
        };
        saved.map_err(|error| error.to_string())
    }

    fn departed(&mut self) {
        if let Place::Home { program, address: Some(address) } =
            std::mem::replace(&mut self.place, Place::Gone)
            && let Some(socket) = program.into_socket()
        {
            self.doors.kept.borrow_mut().put(Label::Parked(address.ticket), socket.into());
        }
    }

    fn stayed(&mut self, cx: &mut Context, _: MoveRefusal) {
        cx.set_timer(0, Instant::now() + LOOK_EVERY);
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        let Place::Away(parked) = &mut self.place else { return Pace::Now };
        let seat = parked.seat;
        let pool = if seat.is_outbound { &self.doors.outbound } else { &self.doors.inbound };
        // A socket that waits here had its place before the restart, whatever has come in since.
        let is_home = self.doors.kept.borrow().has(Label::Parked(parked.address.ticket));
        parked.share = match is_home {
            true => Some(pool.take_regardless(seat.payer)),
            false => pool.take(seat.payer, cx.tenants.users.quota),
        };
        if parked.share.is_none() {
            cx.restored(Err("the node's doors have no room for another connection".to_owned()));
        }
        Pace::Now
    }

    fn arrived(&mut self, cx: &mut Context) {
        let Place::Away(parked) = &mut self.place else { return };
        if parked.address.name != cx.node().name {
            return parked.look_for_home(cx, &self.doors);
        }
        let socket = self.doors.kept.borrow_mut().take(Label::Parked(parked.address.ticket));
        if socket.and_then(|socket| self.come_home(cx, socket)).is_none() {
            cx.abort();
        }
    }
}
