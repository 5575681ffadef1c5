"""The one thread that owns every connection's state.

Python runs a signal handler between any two steps of the main thread, and a finalizer at any
allocation. Either may raise, or call this library again. So the program's threads hold no lock of the
library's and change nothing that is shared: they post a task to this thread, and wait for its result.
No signal handler runs here, and the garbage collector is kept away while a task runs.
"""

import _thread
import collections
import gc
import math
import os
import select
import signal
import socket
import threading
import time
import traceback
import weakref

#: The collector's threshold while a task runs. It is out of reach, and no program would choose it.
_PAUSED = 10_000_019
_BUFFER_BYTES = 256 << 10
_INPUT = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET
_END = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR

_current = None
#: Held while tasks run, so that a child is never forked from the middle of one.
_working = threading.RLock()


def current():
    global _current
    with _working:
        if _current is None:
            _current = Pump()
        return _current


def on_thread_failed():
    if pump := _current:
        pump.post(lambda: [link.on_thread_failed() for link in list(pump.links)])


class Pump:
    """Only `post`, `is_here` and `is_absent` are for other threads."""

    def __init__(self):
        self._tasks = collections.deque()
        self._soon = {}
        self._timers = {}
        self._watchers = {}
        self._epoll = select.epoll()
        self._bell = os.eventfd(0, os.EFD_CLOEXEC | os.EFD_NONBLOCK)
        self._epoll.register(self._bell, select.EPOLLIN | select.EPOLLET)
        self._thread = None
        #: The collector's threshold, as the program last set it.
        self._threshold = gc.get_threshold()[0]
        self.is_working = False
        #: Whether this is a forked child's copy, which has no thread.
        self.is_absent = False
        #: The sockets of which a forked child must keep no copy, or their closing would go unnoticed.
        self.private = weakref.WeakSet()
        #: The links that are up.
        self.links = set()
        #: The descriptors of watched sockets whose peers send no more.
        self.ended = set()
        #: Room for one read, which any task may use.
        self.buffer = memoryview(bytearray(_BUFFER_BYTES))
        _thread.start_new_thread(self._run, ())

    def post(self, task, *arguments):
        """Safe at any moment, on any thread."""
        if not self.is_absent:
            self._tasks.append((task, arguments))
            os.eventfd_write(self._bell, 1)

    def is_here(self):
        return self._thread == threading.get_ident()

    def soon(self, task):
        """Runs `task` once the present one has ended, and once however often this is called."""
        self._soon[task] = None

    def set_timer(self, task, deadline):
        """Each task has one timer, which a deadline of `None` clears, even if it is due."""
        if deadline is None:
            self._timers.pop(task, None)
        else:
            self._timers[task] = deadline

    def watch(self, end, task):
        """Runs `task` whenever more can be read from a socket or written to it, or it has ended."""
        self.private.add(end)
        self._watchers[end.fileno()] = task
        self._epoll.register(end, _INPUT | select.EPOLLOUT)

    def watch_for_room(self, end: socket.socket, is_wanted: bool) -> None:
        self._epoll.modify(end, _INPUT | (select.EPOLLOUT if is_wanted else 0))

    def close(self, end):
        self.ended.discard(end.fileno())
        if self._watchers.pop(end.fileno(), None):
            self._epoll.unregister(end)
        end.close()

    def turn(self, patience):
        """Waits for news, does what it calls for, and returns how long the next turn may wait."""
        # Nothing here allocates until the collector is off. A finalizer that ran on this thread could
        # wait for a lock of the program's, whose holder waits for this thread.
        events = self._epoll.poll(patience, 256)
        _working.acquire()
        # A program that saves the threshold during a turn puts ours back later, and means its own.
        if (threshold := gc.get_threshold()[0]) != _PAUSED:
            self._threshold = threshold
        gc.set_threshold(_PAUSED)
        self.is_working = True
        try:
            return self._work(events)
        except Exception as error:
            traceback.print_exc()
            for link in list(self.links):
                link.hang_up(f"the library has failed: {error!r}")
            return 0
        finally:
            self.is_working = False
            # The program may have chosen another meanwhile.
            if gc.get_threshold()[0] == _PAUSED:
                gc.set_threshold(self._threshold)
            _working.release()

    def _run(self):
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        self._thread = threading.get_ident()
        patience = -1
        while True:
            patience = self.turn(patience)

    def _work(self, events):
        for descriptor, news in events:
            if task := self._watchers.get(descriptor):
                if news & _END:
                    self.ended.add(descriptor)
                task()
        for _ in range(len(self._tasks)):
            task, arguments = self._tasks.popleft()
            task(*arguments)
        now = time.monotonic()
        for task in [task for task, deadline in self._timers.items() if deadline <= now]:
            # An earlier one may have cleared it, or put it off.
            if self._timers.get(task, math.inf) <= now:
                del self._timers[task]
                task()
        soon, self._soon = self._soon, {}
        for task in soon:
            task()
        if self._soon or self._tasks:
            return 0
        return min(max(0, min(self._timers.values()) - time.monotonic()), 3600) if self._timers else -1

    def _leave_behind(self):
        self.is_absent = True
        self._epoll.close()
        os.close(self._bell)
        for end in list(self.private):
            end.close()


def _in_child():
    global _current
    _working._at_fork_reinit()
    pump, _current = _current, None
    if pump:
        pump._leave_behind()


os.register_at_fork(before=_working.acquire, after_in_parent=_working.release, after_in_child=_in_child)
