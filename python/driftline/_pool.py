"""The bytes that a stream had read ahead when it was duplicated. They go to whichever of the two reads first."""

import dataclasses


@dataclasses.dataclass
class Pool:
    #: The token of the stream that has read them.
    origin: object
    data: bytes = b""
    #: A token for each stream that may yet read them.
    readers: set[object] = dataclasses.field(default_factory=set)
    #: The bridge that shows them meanwhile, for as long as it may have some, and the token of its stream.
    borrower: object = None
    lent_to: object = None

    def is_open_to(self, reader: object) -> bool:
        """A stream that has been dropped may still be read by a finalizer."""
        return reader is not self.lent_to and (reader in self.readers or not self.readers)

    def lend(self, bridge: object, reader: object) -> bytes:
        """Only to one, whose stream then finds them in its descriptor."""
        if self.lent_to or not self.data or reader not in self.readers:
            return b""
        self.borrower, self.lent_to, self.data, data = bridge, reader, b"", self.data
        self.readers.discard(reader)
        return data

    def may_go_whole_to(self, reader: object) -> bool:
        """For a `fileno()`. Any other reader only borrows them, as it may want that only for writing."""
        return reader is self.origin or self.readers == {reader}

    def leave(self, reader: object) -> bool:
        """Says whether that leaves bytes unused."""
        self.readers.discard(reader)
        return bool(self.data) and not self.readers
