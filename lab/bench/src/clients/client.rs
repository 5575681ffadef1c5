//! One ordinary TCP client. It knows nothing of Driftline, and records its calls as a process would.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use driftline_history::{
    Descriptor, Endpoint, Failure, Nanos, Node, Opened, Parser, ProcessId, Record, Records, Reply,
    Request, StreamId, What,
};
use mio::net::TcpStream;
use rustc_hash::FxHashSet;

use super::Visit;
use crate::clock::{Poller, now};
use crate::process::{Due, Recording};

/// Stands where a node's id would, in the names that clients make up.
const MAKER: u64 = 0;
const SOCKET: Descriptor = Descriptor(0);
const READ_BYTES: usize = 65_536;

pub struct Tools {
    pub poller: Poller,
    pub records: Records,
    pub history: Recording,
    /// The nodes whose machines have lost their power. They reset no connection.
    pub silent: FxHashSet<u32>,
}

/// What a client is to do. It takes sizes and doors from the back.
pub struct Errand {
    pub name: String,
    pub label: u32,
    pub due: Due,
    pub think: Nanos,
    pub sizes: Vec<u32>,
    pub doors: Vec<(u32, SocketAddr)>,
}

pub struct Client {
    token: usize,
    errand: Errand,
    phase: Phase,
    socket: Option<TcpStream>,
    door: Option<u32>,
    parser: Parser,
    /// It has one call in progress at a time, and this is its number.
    call: u64,
    first_reply: Option<Nanos>,
    served: bool,
}

enum Phase {
    Choosing,
    Connecting,
    /// The next record is due at `until`. `armed` is set once a wake-up has been asked for.
    Thinking {
        until: Nanos,
        armed: bool,
    },
    Writing {
        bytes: Vec<u8>,
        sent: usize,
    },
    Reading,
    Leaving,
}

/// When to call `advance` again.
pub enum Next {
    OnEdge,
    At(Nanos),
    Done,
}

impl Client {
    pub fn new(token: usize, errand: Errand, tools: &mut Tools) -> Self {
        let (phase, parser) = (Phase::Choosing, Parser::default());
        let client = Self {
            token,
            errand,
            phase,
            socket: None,
            door: None,
            parser,
            call: 0,
            first_reply: None,
            served: false,
        };
        tools.history.record(&What::Label { process: client.id(), label: client.errand.label });
        client
    }

    pub fn visit(&self) -> Visit {
        Visit { due: self.errand.due.at, first_reply: self.first_reply, served: self.served }
    }

    pub fn advance(&mut self, tools: &mut Tools) -> Next {
        loop {
            let stepped = match &mut self.phase {
                Phase::Choosing => Ok(self.dial(tools)),
                Phase::Connecting => self.connect(tools),
                Phase::Thinking { until, armed } if now() < *until => {
                    return if std::mem::replace(armed, true) {
                        Next::OnEdge
                    } else {
                        Next::At(*until)
                    };
                }
                &mut Phase::Thinking { until, .. } => Ok(self.begin_write(tools, until)),
                Phase::Writing { .. } => self.write(tools),
                Phase::Reading => self.read(tools),
                Phase::Leaving => {
                    self.record_call(tools, Request::Exit);
                    self.socket = None;
                    self.record_return(tools, Ok(Reply::Done));
                    return Next::Done;
                }
            };
            match stepped {
                Ok(Some(phase)) => self.phase = phase,
                Ok(None) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    if !self.door.is_some_and(|node| tools.silent.contains(&node)) {
                        return Next::OnEdge;
                    }
                    self.phase = self.fail(tools);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => self.phase = self.fail(tools),
            }
        }
    }

    fn dial(&mut self, tools: &mut Tools) -> Option<Phase> {
        let Some((node, address)) = self.errand.doors.pop() else { return Some(Phase::Leaving) };
        self.record_call(tools, Request::Dial { name: self.errand.name.clone(), door: Node(node) });
        self.door = Some(node);
        let socket = TcpStream::connect(address);
        self.socket = socket.ok().filter(|socket| tools.poller.watch(socket, self.token).is_ok());
        Some(Phase::Connecting)
    }

    fn connect(&mut self, tools: &mut Tools) -> io::Result<Option<Phase>> {
        let socket = self.socket()?;
        if let Some(error) = socket.take_error()? {
            return Err(error);
        }
        match socket.peer_addr() {
            Err(error) if error.kind() == ErrorKind::NotConnected => Err(ErrorKind::WouldBlock)?,
            connected => connected?,
        };
        socket.set_nodelay(true)?;
        let stream = |way: u64| Some(StreamId::of(MAKER, 2 * self.token as u64 + way));
        let endpoint = Endpoint::Stream { reads: stream(0), writes: stream(1) };
        self.record_return(tools, Ok(Reply::Opened(Opened { descriptor: SOCKET, endpoint })));
        Ok(Some(Phase::Thinking { until: self.errand.due.at, armed: false }))
    }

    fn begin_write(&mut self, tools: &mut Tools, due: Nanos) -> Option<Phase> {
        let Some(len) = self.errand.sizes.pop() else { return Some(Phase::Leaving) };
        let record = Record { id: tools.history.numbering.next(self.errand.due.probe), len };
        self.record_call(
            tools,
            Request::Write { to: SOCKET, record, pass: Vec::new(), due, tag: 0 },
        );
        Some(Phase::Writing { bytes: tools.records.bytes(record), sent: 0 })
    }

    fn write(&mut self, tools: &mut Tools) -> io::Result<Option<Phase>> {
        if let (Phase::Writing { bytes, sent }, Some(socket)) = (&mut self.phase, &mut self.socket)
        {
            while *sent < bytes.len() {
                *sent += socket.write(&bytes[*sent..])?;
            }
        }
        self.record_return(tools, Ok(Reply::Saved { redirects: 0 }));
        Ok(Some(self.begin_read(tools)))
    }

    fn begin_read(&mut self, tools: &mut Tools) -> Phase {
        self.record_call(tools, Request::Read { from: SOCKET, max: READ_BYTES as u32 });
        Phase::Reading
    }

    fn read(&mut self, tools: &mut Tools) -> io::Result<Option<Phase>> {
        let mut buffer = [0; READ_BYTES];
        let len = self.socket()?.read(&mut buffer)?;
        if len == 0 {
            self.record_return(tools, Ok(Reply::End));
            return Ok(Some(Phase::Leaving));
        }
        let (mut pieces, mut echoed) = (Vec::new(), false);
        self.parser.feed(tools.records, &buffer[..len], &mut pieces, |_| echoed = true);
        let at = self
            .record_return(tools, Ok(Reply::Data { len: len as u32, pieces, passed: Vec::new() }));
        if !echoed {
            return Ok(Some(self.begin_read(tools)));
        }
        self.first_reply.get_or_insert(at);
        self.served = self.errand.sizes.is_empty();
        let thinking = Phase::Thinking { until: at + self.errand.think, armed: false };
        Ok(Some(if self.served { Phase::Leaving } else { thinking }))
    }

    /// The call in progress has failed. Only a failure to connect is worth another door.
    fn fail(&mut self, tools: &mut Tools) -> Phase {
        let (failure, next) = match self.phase {
            Phase::Connecting => (Failure::ConnectionRefused, Phase::Choosing),
            _ => (Failure::Lost, Phase::Leaving),
        };
        self.record_return(tools, Err(failure));
        next
    }

    fn socket(&mut self) -> io::Result<&mut TcpStream> {
        self.socket.as_mut().ok_or(ErrorKind::ConnectionRefused.into())
    }

    fn record_call(&mut self, tools: &mut Tools, request: Request) {
        self.call += 1;
        let (process, call) = (self.id(), self.call);
        tools.history.record(&What::Call { process, call, request, timeout: None });
    }

    fn record_return(&self, tools: &mut Tools, result: Result<Reply, Failure>) -> Nanos {
        tools.history.record(&What::Return { process: self.id(), call: self.call, result })
    }

    fn id(&self) -> ProcessId {
        ProcessId::of(MAKER, self.token as u64)
    }
}
