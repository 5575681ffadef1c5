"""The bytes that a stream had read ahead when it was duplicated. They go to whichever of the two reads first."""

import dataclasses


@dataclasses.dataclass
class Pool:
    #: The token of the stream that has read them.
    origin: object
    data: bytes = b""
    #: A token for each stream that may yet read them.
    readers: set[object] = dataclasses.field(default_factory=set)

    def may_go_whole_to(self, reader: object) -> bool:
        """As they must for a `fileno()`, which a duplicate may want only for writing."""
        return reader is self.origin or self.readers == {reader}

    def leave(self, reader: object) -> bool:
        """Says whether that leaves bytes unused."""
        self.readers.discard(reader)
        return bool(self.data) and not self.readers
