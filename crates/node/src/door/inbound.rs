//! The way in, as a process of its own: a door that a control client or a program has opened.
//!
//! A program opens one by launching the kind `door`, and gives it one end of a socket. The door writes
//! one message there, its address or why it has none, and closes when that socket ends.

use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Instant;

use bytes::Bytes;
use driftline_api::local::{Cause, DoorRequest};
use driftline_core::{CallError, CallId, Descriptor, Reply, Request};
use mio::net::TcpStream;
use tracing::warn;

use super::acceptor::Visitor;
use super::bridge::Bridge;
use super::parking::{self, Opener, Packed, Parkable};
use super::{Acceptor, Doors, RETRY, Share};
use crate::program::{Anchor, Context, Program};
use crate::tcp::is_privileged;
use crate::users::Use;

const OPENER: Descriptor = Descriptor(0);
const ACCEPT_AGAIN: u64 = 0;
const CALL_AGAIN: u64 = 1;

pub(crate) struct InboundDoor {
    doors: Rc<Doors>,
    /// What a program has asked for, until the door starts.
    request: Option<DoorRequest>,
    /// None until it starts, and if it could not open.
    acceptor: Option<Acceptor>,
    /// None if a control client opened it.
    opener: Option<Opener>,
}

impl InboundDoor {
    /// For a control client, whose rights have been checked.
    pub fn bind(
        doors: &Rc<Doors>,
        listen: SocketAddr,
        name: String,
    ) -> Result<(Box<dyn Program>, SocketAddr), String> {
        let acceptor = Acceptor::new(doors.clone(), Acceptor::bind(listen)?, name, false);
        let acceptor = acceptor.map_err(|error| error.to_string())?;
        let address = acceptor.address;
        Ok((Box::new(Self::open(doors.clone(), acceptor, None)), address))
    }

    pub(super) fn launch(doors: Rc<Doors>, arguments: &Bytes) -> Result<Box<dyn Program>, String> {
        let request = DoorRequest::decode(arguments).ok_or("its arguments are malformed")?;
        let opener = Some(Opener::default());
        let door = Self { doors: doors.clone(), request: Some(request), acceptor: None, opener };
        Ok(parking::wrap(&doors, door))
    }

    pub(super) fn open(doors: Rc<Doors>, acceptor: Acceptor, opener: Option<Opener>) -> Self {
        Self { doors, request: None, acceptor: Some(acceptor), opener }
    }

    fn grant(
        &mut self,
        cx: &mut Context,
        request: DoorRequest,
    ) -> Result<SocketAddr, (Cause, String)> {
        let DoorRequest { listen, name, tells_peers } = request;
        // Only a name's owner may put it on the network.
        let name = cx
            .tenants
            .users
            .resolve(cx.owner, &name, Use::Make)
            .map_err(|why| (Cause::Denied, why))?
            .name;
        if is_privileged(listen.port()) && !cx.tenants.users.is_admin(cx.owner) {
            let why = format!("port {} is for the node's administrators", listen.port());
            return Err((Cause::Denied, why));
        }
        let socket = Acceptor::bind(listen).map_err(|why| (Cause::NameInUse, why))?;
        let acceptor = Acceptor::new(self.doors.clone(), socket, name, tells_peers);
        let acceptor =
            self.acceptor.insert(acceptor.map_err(|it| (Cause::Invalid, it.to_string()))?);
        cx.rename(format!("door {} to {}", acceptor.address, acceptor.name));
        Ok(acceptor.address)
    }

    /// Gives the answer, and then waits for the socket's end.
    fn call_opener(&mut self, cx: &mut Context) {
        let Some(Opener { answer, call: call @ None }) = &mut self.opener else { return };
        *call = Some(cx.call(match answer.clone() {
            Some(data) => Request::Write { to: OPENER, data, pass: Vec::new(), chained: false },
            None if self.acceptor.is_none() => Request::Exit,
            None => Request::Read { from: OPENER, max: 1 },
        }));
    }
}

impl Program for InboundDoor {
    fn anchor(&self) -> Option<Anchor> {
        Some(Anchor::Door)
    }

    fn start(&mut self, cx: &mut Context) {
        if let Some(request) = self.request.take() {
            let answer = DoorRequest::encode_answer(self.grant(cx, request));
            self.opener = Some(Opener { answer: Some(answer), call: None });
            self.call_opener(cx);
        }
        if let Some(Err(error)) = self.acceptor.as_ref().map(|it| it.watch(cx)) {
            warn!("cannot open a door: {error}");
            cx.abort();
        }
    }

    /// If a spawn fails, its visitor is dropped, which resets the connection.
    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        let Some(opener) = self.opener.as_mut().filter(|it| it.call == Some(call)) else { return };
        opener.call = None;
        match result {
            Ok(Reply::Saved { .. }) => opener.answer = None,
            Ok(Reply::Done) => return,
            Ok(Reply::End) => self.acceptor = None,
            Err(CallError::Overloaded) => return cx.set_timer(CALL_AGAIN, Instant::now() + RETRY),
            _ => return cx.abort(),
        }
        self.call_opener(cx);
    }

    fn ready(&mut self, cx: &mut Context) {
        if let Some(at) = self.acceptor.as_ref().and_then(|it| it.accept(cx)) {
            cx.set_timer(ACCEPT_AGAIN, at);
        }
    }

    fn timer(&mut self, cx: &mut Context, _: u64) {
        self.call_opener(cx);
        self.ready(cx);
    }
}

impl Parkable for InboundDoor {
    fn pack(&self) -> Option<Packed> {
        let (acceptor, opener) = (self.acceptor.as_ref()?, self.opener.clone()?);
        let (name, tells_peers) = (acceptor.name.clone(), acceptor.tells_peers);
        Some(Packed::Door { name, tells_peers, opener })
    }

    fn into_socket(self: Box<Self>) -> Option<OwnedFd> {
        self.acceptor.map(Acceptor::into_socket)
    }
}

/// See [`parking::Unpack`].
pub(super) fn unpack(
    doors: &Rc<Doors>,
    cx: &mut Context,
    packed: Packed,
    socket: OwnedFd,
    share: Option<Share>,
) -> io::Result<Box<dyn Parkable>> {
    let outside = |socket: OwnedFd| {
        io::Result::Ok((TcpStream::from(socket), share.ok_or(io::ErrorKind::NotFound)?))
    };
    Ok(match packed {
        Packed::Door { name, tells_peers, opener } => {
            let acceptor = Acceptor::new(doors.clone(), socket, name, tells_peers)?;
            Box::new(InboundDoor::open(doors.clone(), acceptor, Some(opener)))
        }
        Packed::Connecting { name, header, .. } => {
            Box::new(Visitor::connecting(name, header, outside(socket)?))
        }
        Packed::Joined { flow, .. } => {
            Box::new(Visitor::Joined(Bridge::resume(cx, outside(socket)?, flow)))
        }
    })
}
