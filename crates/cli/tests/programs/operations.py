"""`operations.py NAME` gives a system call to stdin or stdout, and prints what came of it."""

import asyncio
import ctypes
import errno
import mmap
import os
import select
import shutil
import sys


def say(*words):
    os.write(1, " ".join(map(str, words)).encode() + b"\n")


def attempt(call, *arguments):
    try:
        call(*arguments)
        return "done"
    except OSError as error:
        return errno.errorcode[error.errno]


def polled(descriptor, events, milliseconds=None):
    poll = select.poll()
    poll.register(descriptor, events)
    return sum(ready for _, ready in poll.poll(milliseconds))


def positions():
    for descriptor in 0, 1:
        for whence in os.SEEK_SET, os.SEEK_CUR, os.SEEK_END, os.SEEK_DATA, os.SEEK_HOLE:
            say(attempt(os.lseek, descriptor, 0, whence))
    say(attempt(os.pread, 0, 9, 0), attempt(os.pwrite, 1, b"lost", 0))
    say(attempt(os.pwritev, 1, [b"lost"], 7), attempt(os.pwritev, 1, [b"kept", b"\n"], -1))


def sizes():
    for size in 0, 1, 1 << 30:
        say(attempt(os.ftruncate, 1, size), attempt(os.truncate, "/dev/stdout", size))
    say(attempt(os.posix_fallocate, 1, 0, 1 << 20))


def directions():
    say(attempt(os.read, 1, 1), attempt(os.write, 0, b"lost"), os.isatty(0), os.isatty(1))
    say(os.write(1, b""), os.read(0, 0))


def reopening():
    for path in "/dev/stdout", "/proc/self/fd/1":
        for flags in 0, os.O_TRUNC, os.O_APPEND, os.O_CREAT | os.O_TRUNC, os.O_SYNC, os.O_NONBLOCK:
            os.write(os.open(path, os.O_WRONLY | flags), b"%d\n" % flags)
    say(os.read(os.open("/dev/stdin", os.O_RDONLY), 6), os.read(0, 6))


def mapping():
    """A mapping is refused, or else kills the process that touches it."""
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_long
    for descriptor, protection in (0, mmap.PROT_READ), (1, mmap.PROT_WRITE):
        for sharing in mmap.MAP_SHARED, mmap.MAP_PRIVATE:
            if not os.fork():
                address = libc.mmap(None, 4096, protection, sharing, descriptor, ctypes.c_long(0))
                os._exit(address == -1 or not ctypes.string_at(address, 1))
            say(os.wait()[1] != 0)
    say(os.read(0, 6))


def transfer(call, source):
    """As careful programs do: a refusal sends them back to `read`, but zero means the end."""
    try:
        while call(source):
            pass
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.EXDEV, errno.ESPIPE):
            raise
        shutil.copyfileobj(open(source, "rb"), sys.stdout.buffer)


def splice_through_a_pipe(source):
    reader, writer = os.pipe()
    left = count = os.splice(source, writer, 1 << 16)
    while left:
        left -= os.splice(reader, 1, left)
    return count


def sendfile(path=None):
    transfer(lambda it: os.sendfile(1, it, None, 1 << 30), os.open(path, 0) if path else 0)


def copy_file_range(path=None):
    transfer(lambda it: os.copy_file_range(it, 1, 1 << 30), os.open(path, 0) if path else 0)


def splice(path=None):
    transfer(splice_through_a_pipe, os.open(path, 0) if path else 0)


def vectors():
    parts = [bytearray(3), bytearray(5)]
    say(os.readv(0, parts), parts, os.writev(1, [b"%d\n" % it for it in range(1000)]))


def event_loop():
    async def copy():
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
        say(len(await reader.read()))

    asyncio.run(copy())


def edges():
    """Reads with edge-triggered `epoll`, and takes a short read to mean that it must wait."""
    os.set_blocking(0, False)
    watch, total = select.epoll(), 0
    watch.register(0, select.EPOLLIN | select.EPOLLET)
    while True:
        (_, events), = watch.poll()
        try:
            while (count := len(os.read(0, 7001))) == 7001 or count and events & select.EPOLLHUP:
                total += count
        except BlockingIOError:
            continue
        if not count:
            return say(total)
        total += count


def idle_input():
    os.set_blocking(0, False)
    say(attempt(os.read, 0, 9), polled(0, select.POLLIN, 200))
    say(polled(0, select.POLLIN), os.read(0, 9), attempt(os.read, 0, 9))
    polled(0, select.POLLIN)
    say(os.read(0, 9), polled(0, select.POLLIN) == select.POLLHUP)


def full_output():
    """Fills its output, says on stderr how far it got, and then writes as much again."""
    os.set_blocking(1, False)
    block, total = bytes(4096), 0
    while polled(1, select.POLLOUT, 1000):
        total += 4096 * (attempt(os.write, 1, block) == "done")
    print("full", attempt(os.write, 1, block), 2 * total, file=sys.stderr, flush=True)
    while total:
        polled(1, select.POLLOUT)
        total -= 4096 * (attempt(os.write, 1, block) == "done")


def broken_output():
    say("one line")
    print(polled(1, 0) == select.POLLERR, attempt(os.write, 1, b"lost"), file=sys.stderr)


globals()[sys.argv[1]](*sys.argv[2:])
