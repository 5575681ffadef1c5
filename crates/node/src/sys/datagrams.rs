//! Sends and receives many datagrams in one system call.

use std::io::{self, IoSlice};
use std::mem::{MaybeUninit, zeroed};
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::ptr;
use std::time::{Duration, SystemTime};

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use socket2::SockAddr;

use super::{check, set_option};

/// A datagram that has been put into a buffer.
#[derive(Clone, Copy)]
pub(crate) struct Received {
    pub bytes: usize,
    pub from: SocketAddr,
    /// How long it lay in the socket.
    pub age: Duration,
}

/// What the kernel says of a datagram. It is small, since each line of a cold stack misses the cache.
#[repr(C)]
struct Label {
    kind: libc::cmsghdr,
    arrived: libc::timespec,
    from: Sender,
    vector: libc::iovec,
}

#[repr(C)]
union Sender {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

/// Sends as many as it can in one call, and says how many. An error belongs to the first.
pub(crate) fn send_datagrams<'a, const N: usize>(
    socket: &impl AsRawFd,
    datagrams: impl Iterator<Item = (&'a SockAddr, &'a [u8])>,
) -> io::Result<usize> {
    let mut vectors = [vector(ptr::null_mut(), 0); N];
    let mut headers = vectors.each_mut().map(header);
    let mut count = 0;
    for ((header, vector_), (address, bytes)) in headers.iter_mut().zip(&mut vectors).zip(datagrams)
    {
        *vector_ = vector(bytes.as_ptr().cast_mut(), bytes.len());
        header.msg_hdr.msg_iov = vector_;
        header.msg_hdr.msg_name = address.as_ptr().cast_mut().cast();
        header.msg_hdr.msg_namelen = address.len();
        count += 1;
    }
    // SAFETY: the headers point into `vectors` and `datagrams`, which outlive the call, and which
    // the kernel only reads.
    check(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), count, 0) })
}

/// Has the kernel, or the card, cut `run` into datagrams of so many bytes.
pub(crate) fn send_run(
    socket: &impl AsRawFd,
    to: SocketAddr,
    run: &[u8],
    datagram_bytes: u16,
) -> io::Result<usize> {
    let (cut, to) = (ControlMessage::UdpGsoSegments(&datagram_bytes), SockaddrStorage::from(to));
    Ok(sendmsg(socket.as_raw_fd(), &[IoSlice::new(run)], &[cut], MsgFlags::empty(), Some(&to))?)
}

/// Has the kernel note when each datagram arrives.
pub(crate) fn stamp_arrivals(socket: &impl AsRawFd) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)
}

/// Fills as many buffers as there are datagrams waiting, in one call. Longer ones are cut short.
pub(crate) fn receive_datagrams<const N: usize>(
    socket: &impl AsRawFd,
    buffers: [&mut [u8]; N],
    mut take: impl FnMut(Received),
) -> io::Result<usize> {
    // SAFETY: a label holds only integers and a pointer, which may be null.
    let mut labels: [Label; N] = unsafe { zeroed() };
    let mut headers = [const { MaybeUninit::<libc::mmsghdr>::uninit() }; N];
    for ((place, label), buffer) in headers.iter_mut().zip(&mut labels).zip(buffers) {
        label.vector = vector(buffer.as_mut_ptr(), buffer.len());
        let header = &mut place.write(header(&mut label.vector)).msg_hdr;
        header.msg_name = (&raw mut label.from).cast();
        header.msg_namelen = size_of::<Sender>() as _;
        header.msg_control = ptr::from_mut(label).cast();
        header.msg_controllen = std::mem::offset_of!(Label, from) as _;
    }
    // SAFETY: every header has been written. They point into `labels`, and those into `buffers`; all outlive the call.
    let count = check(unsafe {
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), N as _, 0, ptr::null_mut())
    })?;
    // The kernel stamps datagrams by the wall clock.
    let date = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    for (header, Label { kind, arrived, from, .. }) in headers.iter().zip(&labels).take(count) {
        // SAFETY: as above.
        let bytes = unsafe { header.assume_init_ref() }.msg_len as usize;
        let age = match kind.cmsg_type {
            libc::SCM_TIMESTAMPNS => {
                date.saturating_sub(Duration::new(arrived.tv_sec as u64, arrived.tv_nsec as u32))
            }
            _ => Duration::ZERO,
        };
        take(Received { bytes, from: from.address(), age });
    }
    Ok(count)
}

impl Sender {
    fn address(&self) -> SocketAddr {
        // SAFETY: both hold only integers, and all of their bytes have been written.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        match v4.sin_family.into() {
            libc::AF_INET => nix::sys::socket::SockaddrIn::from(v4).into(),
            _ => nix::sys::socket::SockaddrIn6::from(v6).into(),
        }
    }
}

fn vector(start: *mut u8, length: usize) -> libc::iovec {
    libc::iovec { iov_base: start.cast(), iov_len: length }
}

fn header(vector: &mut libc::iovec) -> libc::mmsghdr {
    // SAFETY: `mmsghdr` holds only integers and pointers, which may be null.
    let mut header: libc::mmsghdr = unsafe { zeroed() };
    header.msg_hdr.msg_iov = vector;
    header.msg_hdr.msg_iovlen = 1;
    header
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    #[test]
    fn a_run_comes_as_datagrams_that_name_their_sender_in_either_family() {
        for address in ["127.0.0.1:0", "[::1]:0"] {
            let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind(address).unwrap());
            stamp_arrivals(&receiver).unwrap();
            send_run(&sender, receiver.local_addr().unwrap(), b"abcde", 3).unwrap();
            let (mut buffers, mut seen) = ([[0; 4]; 2], Vec::new());
            let both = buffers.each_mut().map(|it| &mut it[..]);
            receive_datagrams(&receiver, both, |it| seen.push((it.bytes, it.from))).unwrap();
            let from = sender.local_addr().unwrap();
            assert_eq!((seen, buffers), (vec![(3, from), (2, from)], [*b"abc\0", *b"de\0\0"]));
        }
    }
}
