"""The bytes that a stream had read ahead when it was duplicated. They go to whichever of the two reads first."""

import dataclasses


@dataclasses.dataclass
class Pool:
    data: bytes = b""
    #: A token for each stream that may yet read them.
    readers: set[object] = dataclasses.field(default_factory=set)

    def leave(self, reader: object) -> bool:
        """Says whether that leaves bytes unused."""
        self.readers.discard(reader)
        return bool(self.data) and not self.readers
