"""The text files of `makefile`.

A `TextIOWrapper` forgets the start of a line if it fails to get the rest, as after a timeout or a `CutOff`.
This one keeps all that it has taken until one line returns it, as `_endpoints` explains.
"""

import codecs
import io
import math
import re
from typing import NamedTuple


class _Decoded(NamedTuple):
    text: str = ""
    #: How much of it the program has had.
    start: int = 0
    #: The decoder's, which may hold a part of a character.
    state: tuple | None = None
    is_at_end: bool = False


def has_unread(text: dict) -> bool:
    """Whether the `Text` with these `vars` has taken bytes that the program has not had."""
    decoded, start, state, _ = text["_decoded"]
    return start < len(decoded) or bool(text["_undecoded"]) or bool(state and state[0])


class Text(io.TextIOWrapper):
    def __init__(self, view, encoding, errors, newline):
        super().__init__(view, encoding, errors, newline)
        #: `_undecoded` is what the view has given, and `None` once that has been decoded.
        self._decoded, self._undecoded = _Decoded(), None
        self._start_decoding(newline)
        view.on_wrapped(vars(self))

    @property
    def newlines(self):
        return getattr(self._decoder, "newlines", None)

    def reconfigure(self, **settings):
        is_recoding = "newline" in settings or settings.get("encoding") or settings.get("errors")
        if is_recoding and self._decoded.state is not None:
            raise io.UnsupportedOperation("the encoding and the newline cannot be changed after the first read")
        super().reconfigure(**settings)
        if is_recoding:
            self._start_decoding(settings.get("newline", self._newline))

    def read(self, size=-1):
        return self._read(size)

    def readline(self, size=-1):
        return self._read(size, 0)

    def readlines(self, hint=-1):
        # To a file, a hint of zero is no hint.
        return self._read(None, hint if hint and hint > 0 else math.inf, self._lines.findall)

    def __next__(self):
        if line := self._read(None, 0):
            return line
        raise StopIteration

    def _start_decoding(self, newline):
        self._newline, self._decoder = newline, codecs.getincrementaldecoder(self.encoding)(self.errors)
        if not newline:
            self._decoder = io.IncrementalNewlineDecoder(self._decoder, translate=newline is None)
        self._first_state = self._decoder.getstate()
        ending = {None: "\n", "": "\r\n|\r|\n"}.get(newline, newline)
        self._ending, self._lines = re.compile(ending), re.compile(f".*?(?:{ending})|.+", re.DOTALL)

    def _read(self, size, line_after=math.inf, shape=str):
        """Up to `size` characters, or to the end of the line that has more than `line_after` of them."""
        self.flush()
        limit, searched, extended = math.inf if size is None or size < 0 else size, 0, None
        while True:
            text, start, state, is_at_end = decoded = self._decoded
            searched = searched if decoded is extended else 0
            end = min(len(text), start + limit)
            # An ending may have two characters, of which only the first has been looked at.
            ending = self._ending.search(text, min(start + max(searched - 1, line_after - 1, 0), end), end)
            while ending and ending.end() - start <= line_after:
                ending = self._ending.search(text, ending.end(), end)
            if ending or end - start == limit or is_at_end:
                end = ending.end() if ending else end
                result, rest = shape(text[start:end]), _Decoded(text, end, state, is_at_end and end < len(text))
                if self._decoded is decoded: self._decoded = rest; return result  # fmt: skip
                continue
            if self._undecoded is None and line_after == limit == math.inf:
                self._undecoded = self.buffer.read()
            elif self._undecoded is None:
                self._undecoded = self.buffer.read1(max(self._CHUNK_SIZE, end - start))
            searched = end - start if self._decoded is decoded else 0
            extended = self._decode()

    def _decode(self):
        """Returns the new state, or `None` if a handler or another thread has got there first."""
        earlier, data = self._decoded, self._undecoded
        if data is None:
            return None
        text, start, state, _ = earlier
        self._decoder.setstate(state or self._first_state)
        try:
            more = self._decoder.decode(data, not data)
        except UnicodeError:
            self._undecoded = None
            raise
        decoded = _Decoded(text[start:] + more, 0, self._decoder.getstate(), not data)
        if self._decoded is earlier and self._undecoded is data: self._decoded, self._undecoded = decoded, None; return decoded  # fmt: skip
