//! Why a call can fail, and the nearest thing to that in POSIX.

use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::kind::numbered;

numbered! {
    /// A call that failed has had no effect, unless its cause is `Unknown`.
    #[derive(Serialize, Deserialize)]
    Cause {
        BadDescriptor = 1,
        /// The descriptor has calls in progress.
        Busy = 2,
        TooLarge = 3,
        Invalid = 4,
        WouldBlock = 5,
        TimedOut = 6,
        Cancelled = 7,
        /// An earlier write in flight was refused, so this one was too.
        EarlierRefused = 8,
        /// Worth retrying.
        Overloaded = 9,
        TooManyDescriptors = 10,
        /// The last reader closed the stream in good order.
        BrokenPipe = 11,
        /// The other end was lost. Final for this descriptor and direction.
        Lost = 12,
        /// The write was delivered whole or not at all, and nobody can say which.
        Unknown = 13,
        /// Comes once, after every saved byte, and before the end of the stream. It also stands for
        /// bytes that another reader left with unused, or has not confirmed. The message says which.
        WriterLost = 14,
        NameInUse = 15,
        NoSuchName = 16,
        WrongKind = 17,
        ConnectionRefused = 18,
        /// Worth retrying.
        BacklogFull = 19,
        /// Worth retrying.
        ArbiterUnavailable = 20,
        NoSuchNode = 21,
        /// The process has no node any more. Final for all its descriptors.
        Disconnected = 22,
        /// The name is another user's, and not shared so.
        Denied = 23,
        /// The user holds all the streams or processes that this node allows.
        OverQuota = 24,
        /// The nodes that keep a shared stream are out of reach. Its writers are lost to this reader,
        /// but a later try may still get the bytes that were saved before.
        CutOff = 25,
    }
}

impl Cause {
    pub fn errno(self) -> i32 {
        let errno = match self {
            Self::BadDescriptor => Errno::BADF,
            Self::Busy => Errno::BUSY,
            Self::TooLarge => Errno::MSGSIZE,
            Self::Invalid => Errno::INVAL,
            Self::WouldBlock | Self::BacklogFull => Errno::AGAIN,
            Self::TimedOut => Errno::TIMEDOUT,
            Self::Cancelled | Self::EarlierRefused => Errno::CANCELED,
            Self::Overloaded => Errno::NOBUFS,
            Self::TooManyDescriptors => Errno::MFILE,
            Self::BrokenPipe => Errno::PIPE,
            Self::Lost | Self::WriterLost | Self::Unknown => Errno::CONNRESET,
            Self::NameInUse => Errno::ADDRINUSE,
            Self::NoSuchName => Errno::NOENT,
            Self::WrongKind => Errno::PROTOTYPE,
            Self::ConnectionRefused => Errno::CONNREFUSED,
            Self::ArbiterUnavailable => Errno::NETDOWN,
            Self::NoSuchNode => Errno::HOSTUNREACH,
            Self::Disconnected => Errno::CONNABORTED,
            Self::Denied => Errno::ACCESS,
            Self::OverQuota => Errno::DQUOT,
            Self::CutOff => Errno::NETUNREACH,
        };
        errno.raw_os_error()
    }
}
