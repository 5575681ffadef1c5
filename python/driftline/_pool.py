"""The bytes that a stream had read ahead when it was duplicated. They go to whichever of the two reads first."""

import dataclasses


@dataclasses.dataclass
class Pool:
    #: The stream had no other reader then, so one that it is passed to would count on these bytes.
    was_private: bool
    data: bytes = b""
    #: A token for each stream that may yet read them.
    readers: set[object] = dataclasses.field(default_factory=set)

    def leave(self, reader: object) -> bool:
        """Says whether that leaves bytes unused."""
        self.readers.discard(reader)
        return bool(self.data) and not self.readers
