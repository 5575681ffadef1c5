//! The system calls for *runs* of datagrams: those of one size, for one peer, that pass through the
//! kernel as one piece.

use std::io;
use std::mem::{MaybeUninit, zeroed};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};

use socket2::{SockAddr, SockFilter, SockRef};

use super::{check, header, set_option, vector};

/// This many runs of datagrams are sent in one call.
const BATCH: usize = 8;

/// A control message that holds one number of this type.
#[repr(C)]
#[derive(Clone, Copy)]
struct Control<T> {
    header: libc::cmsghdr,
    value: T,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Received {
    pub bytes: usize,
    /// Of each datagram in it but the last, which may be shorter.
    pub datagram_bytes: usize,
}

/// Without privilege, the kernel lowers them to `net.core.rmem_max` and `wmem_max`.
pub(crate) fn enlarge_buffers(socket: &(impl AsFd + AsRawFd), bytes: usize) -> io::Result<()> {
    let force = |name| set_option(socket, libc::SOL_SOCKET, name, bytes as libc::c_int);
    force(libc::SO_RCVBUFFORCE).or_else(|_| SockRef::from(socket).set_recv_buffer_size(bytes))?;
    force(libc::SO_SNDBUFFORCE).or_else(|_| SockRef::from(socket).set_send_buffer_size(bytes))
}

pub(crate) fn accept_runs(socket: &impl AsRawFd) -> io::Result<()> {
    set_option(socket, libc::SOL_UDP, libc::UDP_GRO, 1)
}

/// Has `program` say which of the sockets that share a port gets each datagram.
pub(crate) fn steer(socket: &impl AsRawFd, program: &[SockFilter]) -> io::Result<()> {
    let filter = program.as_ptr().cast_mut().cast();
    let program = libc::sock_fprog { len: program.len() as u16, filter };
    let (pointer, length) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
    let (socket, name) = (socket.as_raw_fd(), libc::SO_ATTACH_REUSEPORT_CBPF);
    // SAFETY: `SockFilter` is a `sock_filter`, and the kernel copies the program.
    check(unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, name, pointer, length) }).map(drop)
}

/// Sends as many as it can in one call, and says how many. An error belongs to the first.
pub(crate) fn send_runs<'a>(
    socket: &impl AsRawFd,
    runs: impl Iterator<Item = (SocketAddr, &'a [u8])>,
    datagram_bytes: usize,
) -> io::Result<usize> {
    // SAFETY: it holds only integers.
    let mut control: Control<u16> = unsafe { zeroed() };
    control.header.cmsg_len = size_of::<libc::cmsghdr>() + size_of::<u16>();
    (control.header.cmsg_level, control.header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
    control.value = datagram_bytes as u16;
    // Most calls send one, and are not to pay for filling in the rest.
    let mut parts = [const { MaybeUninit::<(SockAddr, libc::iovec)>::uninit() }; BATCH];
    let mut headers = [MaybeUninit::<libc::mmsghdr>::uninit(); BATCH];
    let mut count = 0;
    for ((part, slot), (to, bytes)) in parts.iter_mut().zip(&mut headers).zip(runs) {
        let (address, vector) =
            part.write((to.into(), vector(bytes.as_ptr().cast_mut(), bytes.len())));
        let message = &mut slot.write(header(vector)).msg_hdr;
        (message.msg_name, message.msg_namelen) =
            (address.as_ptr().cast_mut().cast(), address.len());
        if bytes.len() > datagram_bytes {
            (message.msg_control, message.msg_controllen) =
                ((&raw mut control).cast(), size_of_val(&control));
        }
        count += 1;
    }
    // SAFETY: the first `count` headers are filled in. They point into `parts`, `control` and `runs`,
    // which outlive the call, and which the kernel only reads.
    check(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr().cast(), count, 0) })
}

/// Fills as many equal parts of `buffer` as there are runs waiting, and says how many.
pub(crate) fn receive_runs<const N: usize>(
    socket: &impl AsRawFd,
    buffer: &mut [u8],
    runs: &mut [Received; N],
) -> io::Result<usize> {
    let (start, part_bytes) = (buffer.as_mut_ptr(), buffer.len() / N);
    let mut vectors: [_; N] =
        std::array::from_fn(|index| vector(start.wrapping_add(index * part_bytes), part_bytes));
    // SAFETY: they hold only integers.
    let mut controls: [Control<libc::c_int>; N] = unsafe { zeroed() };
    let mut headers = vectors.each_mut().map(header);
    for (libc::mmsghdr { msg_hdr: message, .. }, control) in headers.iter_mut().zip(&mut controls) {
        (message.msg_controllen, message.msg_control) =
            (size_of_val(control), (&raw mut *control).cast());
    }
    // SAFETY: the headers point into `vectors` and `controls`, and the vectors into `buffer`.
    let count = check(unsafe {
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), N as _, 0, std::ptr::null_mut())
    })?;
    for ((run, header), control) in runs.iter_mut().zip(&headers[..count]).zip(&controls) {
        let bytes = header.msg_len as usize;
        let is_run = control.header.cmsg_type == libc::UDP_GRO && control.value > 0;
        *run =
            Received { bytes, datagram_bytes: if is_run { control.value as usize } else { bytes } };
    }
    Ok(count)
}
