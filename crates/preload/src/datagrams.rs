//! Telling the warden of datagrams that go, without `connect`, to an address which means another server on each machine.
//!
//! The filter sees no address, so it reports every `sendto` with one of the size of an IP address. This library gives
//! such a call a longer size, which the kernel takes too, and announces only the first datagram to each local address.

use core::sync::atomic::AtomicU64;
use core::sync::atomic::Ordering::Relaxed;

use crate::layout::DATAGRAM_DESCRIPTOR;
use crate::system;

const AF_UNIX: u16 = 1;
const AF_INET: u16 = 2;
const AF_INET6: u16 = 10;
const GETSOCKOPT: usize = system::number(55, 209);
const SOL_SOCKET: usize = 1;
const SO_TYPE: usize = 3;
const SOCK_DGRAM: u32 = 2;
const IP_SIZES: [u32; 2] = [16, 28];
const PADDED_BYTES: usize = 32;

/// A `struct mmsghdr`, which begins with a `struct msghdr`.
#[repr(C)]
struct Message {
    address: *const u8,
    size: u32,
    _rest: [usize; 6],
}

/// Bits for the ports that have been announced.
static PORTS: [AtomicU64; 1 << 10] = [const { AtomicU64::new(0) }; 1 << 10];
/// A hash of the last Unix address at which a server has taken a datagram.
static REACHED: AtomicU64 = AtomicU64::new(0);

/// The port, if the address is a loopback one or has only zeros.
fn local_port(family: u16, address: &[u8]) -> Option<usize> {
    let is_local = |v4: &[u8]| v4[0] == 127 || v4 == [0; 4];
    let is_it = match family {
        AF_INET => is_local(address.get(4..8)?),
        AF_INET6 => match u128::from_be_bytes(address.get(8..24)?.try_into().ok()?) {
            v6 if v6 >> 32 == 0xffff => is_local(&(v6 as u32).to_be_bytes()),
            v6 => v6 <= 1,
        },
        _ => false,
    };
    is_it.then_some(u16::from_be_bytes(address.get(2..4)?.try_into().ok()?).into())
}

/// Returns the hash of a Unix address that it has announced. The address must be null or have that size.
unsafe fn announce(socket: usize, address: *const u8, size: u32) -> Option<u64> {
    // SAFETY: the caller's promise.
    let bytes = unsafe { core::slice::from_raw_parts(address.as_ref()?, size as usize) };
    let family = u16::from_ne_bytes(*bytes.first_chunk()?);
    let tell = || system::tell_warden(DATAGRAM_DESCRIPTOR, [address.addr(), size as usize, socket]);
    if family == AF_UNIX {
        let mix = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        let hash = bytes.iter().fold(0, mix);
        return (REACHED.load(Relaxed) != hash).then(tell).map(|_| hash);
    }
    let port = local_port(family, bytes)?;
    let (word, bit) = (PORTS.get(port / 64)?, 1 << (port % 64));
    if word.load(Relaxed) & bit == 0 {
        tell();
        word.fetch_or(bit, Relaxed);
    }
    None
}

/// A socket for datagrams that the program connects is one on which it will send. Those that the C library connects
/// only to sort addresses do not come here. The address must be null or have that size.
pub unsafe fn announce_connect(socket: usize, address: *const u8, size: u32) {
    let (mut kind, mut length) = (0_u32, size_of::<u32>() as u32);
    let places = [(&raw mut kind).expose_provenance(), (&raw mut length).expose_provenance()];
    // SAFETY: the kernel writes those two numbers, and the rest is the caller's promise.
    unsafe {
        system::call(GETSOCKOPT, [socket, SOL_SOCKET, SO_TYPE, places[0], places[1]]);
        if kind == SOCK_DGRAM && IP_SIZES.contains(&size) {
            announce(socket, address, size);
        }
    }
}

fn remember(announced: Option<u64>, sent: isize) -> isize {
    announced.filter(|_| sent >= 0).inspect(|&hash| REACHED.store(hash, Relaxed));
    sent
}

interpose! {
    fn sendto(socket: usize, data: usize, count: usize, flags: i32, address: *const u8, size: u32) -> isize {
        let (announced, mut padded) = (announce(socket, address, size), [0_u64; PADDED_BYTES / 8]);
        let (address, size) = if !address.is_null() && IP_SIZES.contains(&size)
            && [AF_INET, AF_INET6].contains(&address.cast::<u16>().read_unaligned())
        {
            address.copy_to_nonoverlapping(padded.as_mut_ptr().cast(), size as usize);
            (padded.as_ptr().cast(), PADDED_BYTES as u32)
        } else {
            (address, size)
        };
        remember(announced, next!(sendto(socket, data, count, flags, address, size) -> isize))
    }

    fn sendmsg(socket: usize, message: *const Message, flags: i32) -> isize {
        let announced = if message.is_null() { None } else { announce(socket, (*message).address, (*message).size) };
        remember(announced, next!(sendmsg(socket, message, flags) -> isize))
    }

    fn sendmmsg(socket: usize, messages: *const Message, count: u32, flags: i32) -> i32 {
        for index in (0..count as usize).take_while(|_| !messages.is_null()) {
            announce(socket, (*messages.add(index)).address, (*messages.add(index)).size);
        }
        next!(sendmmsg(socket, messages, count, flags) -> i32)
    }
}
