//! Changes nftables sets by speaking to the kernel directly.
//!
//! A cut must land inside a move, which is over before the `nft` program has started. The layout
//! of these messages is in `linux/netfilter/nf_tables.h`.

use std::io;
use std::os::fd::OwnedFd;

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType};

const LIST_TABLE: u16 = 1;
const LIST_SET: u16 = 2;
const LIST_ELEMENTS: u16 = 3;
const LIST_ITEM: u16 = 1;
const ELEMENT_KEY: u16 = 1;
const ELEMENT_DATA: u16 = 2;
const DATA_VALUE: u16 = 1;
const NESTED: u16 = libc::NLA_F_NESTED as u16;

const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();
/// An attribute's length must fit in 16 bits.
const ELEMENTS_PER_MESSAGE: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Element {
    pub set: String,
    pub key: Vec<u8>,
    /// What the key maps to, if the set is a map.
    pub value: Option<[u8; 4]>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Change {
    Add,
    Delete,
}

pub(super) struct Netlink {
    socket: OwnedFd,
    table: &'static str,
}

impl Netlink {
    pub fn open(table: &'static str) -> io::Result<Self> {
        let protocol = Some(net::netlink::NETFILTER);
        let socket = net::socket_with(
            AddressFamily::NETLINK,
            SocketType::RAW,
            SocketFlags::CLOEXEC,
            protocol,
        )?;
        net::sockopt::set_socket_send_buffer_size(&socket, 4 << 20)?;
        Ok(Self { socket, table })
    }

    /// All of the change is in force when this returns, or none of it.
    pub fn apply(&self, change: Change, elements: &[Element]) -> io::Result<()> {
        let operation = match change {
            Change::Add => libc::NFT_MSG_NEWSETELEM,
            Change::Delete => libc::NFT_MSG_DELSETELEM,
        };
        let mut batch = message(libc::NFNL_MSG_BATCH_BEGIN, &[]);
        for of_one_set in elements.chunk_by(|a, b| a.set == b.set) {
            for chunk in of_one_set.chunks(ELEMENTS_PER_MESSAGE) {
                let items: Vec<u8> = chunk.iter().flat_map(|e| item(e, change)).collect();
                let body = [
                    attribute(LIST_TABLE, format!("{}\0", self.table).as_bytes()),
                    attribute(LIST_SET, format!("{}\0", chunk[0].set).as_bytes()),
                    attribute(LIST_ELEMENTS | NESTED, &items),
                ];
                batch.extend(message(libc::NFNL_SUBSYS_NFTABLES << 8 | operation, &body.concat()));
            }
        }
        batch.extend(message(libc::NFNL_MSG_BATCH_END, &[]));
        net::send(&self.socket, &batch, SendFlags::empty())?;
        self.take_errors()
    }

    /// The kernel handles a batch inside `send`, and answers only to report errors.
    fn take_errors(&self) -> io::Result<()> {
        let mut result = Ok(());
        let mut reply = [0; HEADER_BYTES + 4];
        while net::recv(&self.socket, &mut reply, RecvFlags::DONTWAIT).is_ok() {
            let code = i32::from_ne_bytes(*reply.last_chunk().expect("it is long enough"));
            result = result.and(Err(io::Error::from_raw_os_error(-code)));
        }
        result
    }
}

fn item(element: &Element, change: Change) -> Vec<u8> {
    let mut parts = attribute(ELEMENT_KEY | NESTED, &attribute(DATA_VALUE, &element.key));
    if let (Some(value), Change::Add) = (element.value, change) {
        parts.extend(attribute(ELEMENT_DATA | NESTED, &attribute(DATA_VALUE, &value)));
    }
    attribute(LIST_ITEM | NESTED, &parts)
}

fn message(kind: i32, attributes: &[u8]) -> Vec<u8> {
    let (family, version) = (libc::NFPROTO_IPV4 as u8, libc::NFNETLINK_V0 as u8);
    let sequence_and_port = [0; 8];
    [
        &((HEADER_BYTES + 4 + attributes.len()) as u32).to_ne_bytes()[..],
        &(kind as u16).to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port,
        &[family, version],
        &(libc::NFNL_SUBSYS_NFTABLES as u16).to_be_bytes(),
        attributes,
    ]
    .concat()
}

fn attribute(kind: u16, payload: &[u8]) -> Vec<u8> {
    let length = 4 + payload.len();
    let mut bytes = [&(length as u16).to_ne_bytes()[..], &kind.to_ne_bytes(), payload].concat();
    bytes.resize(length.next_multiple_of(4), 0);
    bytes
}
