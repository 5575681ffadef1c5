//! The kinds of frame. Each one's comment gives its numbers in brackets, and then its bytes.

/// Declares an enum whose variants go by number on the wire.
macro_rules! numbered {
    ($(#[$meta:meta])* $name:ident { $($(#[$doc:meta])* $variant:ident = $number:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $name { $($(#[$doc])* $variant = $number,)* }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            pub fn from_number(number: u64) -> Option<Self> {
                match number {
                    $($number => Some(Self::$variant),)*
                    _ => None,
                }
            }
        }
    };
}
pub(crate) use numbered;

numbered! {
    /// Those from 16 to 63 are calls. A process's calls are numbered 0, 1, 2... through all its
    /// moves, and each gets one reply. Those from 64 on come from the node.
    ///
    /// A *timeout* is in microseconds: 0 for non-blocking, all ones for none. A *direction* is 0 for
    /// reading and 1 for writing. A *framing* is 0 for bytes and 1 for messages. An *interest* is 0
    /// for readable, 1 for writable, 2 for a loss, 3 for another reader's wanting what was borrowed, 4 for
    /// a node that does not answer and 5 for the end of that.
    Kind {
        /// `[version, movable, arguments]` its `Command`. Comes first.
        Hello = 1,
        /// `[call]`. Asks that the call end now, as if its time had run out.
        Cancel = 2,
        /// `[freeze]` the state. The client then sends nothing until `Run`.
        State = 3,
        /// `[freeze]` why there is no state.
        NotSaved = 4,
        /// `[]`. The client then sends nothing until `Run`.
        Restored = 5,
        /// `[]` why not.
        NotRestored = 6,
        /// `[any number]`. The reads and writes that follow are this thread's or task's. The node then
        /// does not take one that only pauses for a part of another's deadlock.
        Thread = 7,
        /// `[descriptor]`. Its writing will be closed once the writes that the client has taken on are
        /// saved. A draining node then sends those on without waiting for their reader.
        Closing = 8,

        /// `[]`. Replies `Opened` with the reading end and the writing end.
        Pipe = 16,
        /// `[framing]`. Replies `Opened` with both.
        SocketPair = 17,
        /// `[descriptor]`. Replies `Opened`.
        Duplicate = 18,
        /// `[arguments, descriptors...]` a node's name or none, a zero byte, and a `Command`.
        /// Replies `Done` with the two halves of the child's identifier.
        Spawn = 19,
        /// `[descriptor, timeout, chained, descriptors to pass...]` the data. Replies `Done` once
        /// saved. A chained write is refused if the write before it was.
        Write = 20,
        /// `[descriptor, timeout, most bytes]`. Replies `Data` or `End`. With 1 as a fourth number, a
        /// message comes as `Message`, so a client that keeps unread bytes knows whether it may cut them.
        Read = 21,
        /// `[descriptor]`. Replies `SetAside`.
        Recover = 22,
        /// `[descriptor, direction]`. Replies `Done`.
        Shutdown = 23,
        /// `[descriptor]`. Replies `Done`.
        Close = 24,
        /// `[descriptor]`. Gives it up as if the process had died. Replies `Done`.
        Abandon = 25,
        /// `[descriptor]`. Replies `Done` with writers lost, reads set aside, and the flags reading
        /// lost, writing lost and broken. With a 1 after the descriptor, one more says whether it has messages.
        /// With a 2, a further one is the id of a node of the stream that does not answer, or 0.
        Status = 26,
        /// `[timeout, (descriptor, interest)...]`. Replies `Done` with the pairs that are ready.
        Wait = 27,
        /// `[direction]` the name. Replies `Opened`.
        OpenFifo = 28,
        /// `[]` the name. Replies `Opened`.
        BindDatagram = 29,
        /// `[framing, backlog]` the name. Replies `Opened`.
        Listen = 30,
        /// `[]` the name. Replies `Opened`.
        JoinListener = 31,
        /// `[descriptor, timeout]`. Replies `Opened`.
        Accept = 32,
        /// `[timeout]` the name. Replies `Opened`.
        Connect = 33,
        /// `[]`. Closes everything, and replies `Done`. The client need not wait for that.
        Exit = 34,
        /// `[]`. Replies `Done` with the identifier of each node of the cluster, this one first.
        Nodes = 35,
        /// `[node's identifier, descriptors...]` a kind of program that nodes offer, a zero byte,
        /// what `ps` is to show, a zero byte, and that kind's arguments. Replies as `Spawn` does.
        Launch = 36,
        /// `[descriptor]`. As `Shutdown` of reading, by a client that will never use some bytes that
        /// it has read. Other readers get `WriterLost` before their end.
        Forfeit = 37,
        /// `[descriptor, timeout, most bytes]`. As `Read`, by a client that reads ahead of its program.
        /// The bytes count as used at the descriptor's next read or close, unless they are given back.
        Borrow = 38,
        /// `[descriptor, bytes]`. The last so many that were borrowed go to the next reader. Replies
        /// `Done`, or fails with `WouldBlock` if they are the client's to keep, as it asks with zero.
        /// An empty message counts as one byte.
        GiveBack = 39,
        /// `[descriptor, offset, most bytes]`. As `Read`, by a program that has had the stream up to
        /// that offset. The bytes stay in the stream until an offset past them is asked for.
        /// A fourth number, 1, makes the stream's writes wait for a verdict of the arbiter.
        ReadAt = 40,
        /// As `Borrow`, but passed descriptors stay in the stream, and the reply is then `Withheld`.
        BorrowBytes = 41,
        /// `[descriptor]`. Replies `Data` or `Message` with a loan that was `Withheld`, whole and with its
        /// descriptors, or fails with `WouldBlock` if that is no longer the client's.
        Redeem = 42,
        /// `[]`. Sets one of the user's processes on this node aside for the client's next `Spawn` or
        /// `Launch`, until the client moves or ends. Replies `Done`, or fails with `OverQuota`.
        Reserve = 43,

        /// `[version, the two halves of the process's identifier, descriptors inherited, arriving]`
        /// the node's name. Comes first. If the process is arriving, `Restore` follows.
        Welcome = 64,
        /// `[]` the state. Answer `Restored` or `NotRestored`.
        Restore = 65,
        /// `[freeze, most bytes]`. No reply follows until `Run`. Answer `State` or `NotSaved`.
        Freeze = 66,
        /// `[]`. The move has brought the process here, or is off.
        Run = 67,
        /// `[]`. The process runs elsewhere now, and this copy must end.
        Departed = 68,
        /// `[]` why the node is hanging up.
        Goodbye = 69,

        /// `[call, results...]`.
        Done = 80,
        /// `[call, descriptors...]`.
        Opened = 81,
        /// `[call, descriptors passed...]` the data.
        Data = 82,
        /// `[call]`. The end of the stream.
        End = 83,
        /// `[call, maybe delivered]` the data.
        SetAside = 84,
        /// `[call, cause]` a message for people.
        Failed = 85,
        /// As `Data`, and the data is one whole message.
        Message = 86,
        /// `[call, is a message]` the data, which came with descriptors. See `BorrowBytes`.
        Withheld = 87,
    }
}

impl Kind {
    pub fn is_call(self) -> bool {
        (Self::Pipe as u16..Self::Welcome as u16).contains(&(self as u16))
    }
}
