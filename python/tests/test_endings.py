"""What peers see when a program, a thread or a wrapper ends: the table "Endings" of docs/client.md.

It needs what test_streams.py does.
"""

import contextlib
import faulthandler
import gzip
import os
import re
import select
import socket
import subprocess
import sys
import textwrap
import unittest
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import driftline
from driftline._books import Slot
from driftline._wire import Kind, Reply

PROLOGUE = """
import atexit, sys
late = []
atexit.register(lambda: [work() for work in late])
import asyncio, contextlib, csv, driftline, gc, gzip, io, os, queue, select, signal, socket, subprocess, threading, time
node, name = driftline.connect(), sys.argv[1]
def out():
    return node.open(name, "w")
def half():
    stream = out()
    stream.write(b"half")
    return stream
def failing(first):
    yield first
    raise RuntimeError
def fail_halfway():
    stream = half()
    1 / 0
def in_a_pool(work):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor() as pool:
        return pool.submit(work)
def in_a_thread(work):
    thread = threading.Thread(target=work)
    thread.start()
    thread.join()
def in_a_child(work):
    import multiprocessing
    def main():
        global node
        node = driftline.connect()
        work()
    child = multiprocessing.get_context("fork").Process(target=main)
    child.start()
    child.join()
def in_a_fork(work):
    if not os.fork():
        with contextlib.suppress(OSError): work()
        os._exit(0)
    os.wait()
def detached():
    return socket.socket(fileno=out().detach())
def linger():
    os.read(0, 1)
    os._exit(0)
"""
DEBUGGER = "sys.settrace(lambda *_: None); threading.settrace(sys.gettrace())\n"
#: As a tool in C leaves it: an object that is no function.
PROFILER = "import functools; sys.settrace(functools.partial(lambda *_: None))\n"
STRICT = "node.require_close()\n"

#: Each writes "all", and must then be seen to close.
CLEAN = {
    "the end of the program": "s = out(); s.write_ahead(b'all')",
    "sys.exit()": "s = out(); s.write_ahead(b'all'); sys.exit()",
    "SystemExit(0)": "s = out(); s.write_ahead(b'all'); raise SystemExit(0)",
    "sys.exit(0) in a with": "with out() as s: s.write(b'all'); sys.exit(0)",
    "unflushed text": "f = out().makefile('w'); f.write('all')",
    "unflushed text and sys.exit(0)": "f = out().makefile('w'); f.write('all'); sys.exit(0)",
    "unflushed text and Node.close": "f = out().makefile('w'); f.write('all'); node.close(); linger()",
    "unflushed text that is frozen": "f = out().makefile('w'); f.write('all'); gc.freeze()",
    "unflushed wrappers": "f = io.TextIOWrapper(io.BufferedWriter(out())); f.write('all')",
    "an unflushed file on fileno": "s = out(); f = open(s.fileno(), 'w', closefd=False); f.write('all')",
    "an earlier function of atexit": "s = out(); late.append(lambda: s.write(b'all'))",
    "a drop and a call": "out().write(b'all'); node.sleep(0); linger()",
    "a drop with writes ahead": "out().write_ahead(b'all'); node.sleep(0); linger()",
    "a dropped wrapper": "out().makefile('w').write('all'); node.sleep(0); linger()",
    "a collected wrapper": """
        cycle = [out().makefile('w'), node.pipe()[1].makefile('w')]
        cycle[0].write('all'); cycle.append(cycle); del cycle
        gc.collect(); node.sleep(0); linger()""",
    "a drop in a thread": "in_a_thread(lambda: out().write(b'all')); linger()",
    "a drop in a thread that then waits in a handler": """
        def work():
            out().write(b'all')
            try: queue.SimpleQueue().get_nowait()
            except queue.Empty: linger()
        in_a_thread(work)""",
    "a drop in a thread whose successor fails": """
        in_a_thread(lambda: out().write(b'all'))
        for _ in range(20): in_a_thread(lambda: 1 / 0)
        linger()""",
    "a drop in a child of multiprocessing": "in_a_child(lambda: out().write_ahead(b'all')); linger()",
    "a wrapper as the standard output": "sys.stdout = io.TextIOWrapper(out()); print(end='all'); sys.exit(0)",
    "a daemon thread that reads through a decompressor": """
        source, sink = node.pipe()
        threading.Thread(target=gzip.open(source).read, args=(1,), daemon=True).start()
        while not source._holds_something(): node.sleep(0.01)
        s = out(); s.write(b'all')""",
    "a daemon thread that writes to the program itself": """
        source, sink = node.pipe()
        sink.write(bytes(4 << 20))
        threading.Thread(target=sink.write, args=(bytes(4 << 20),), daemon=True).start()
        while not node._session._link.books.lanes[sink._descriptor].has_output(): node.sleep(0.01)
        s = out(); s.write(b'all')""",
    "a close in a handler": """
        s = out()
        try: 1 / 0
        except ZeroDivisionError: s.write(b'all'); s.close()
        linger()""",
    "a program that lives in a handler": """
        try: 1 / 0
        except ZeroDivisionError: out().write(b'all'); node.sleep(0); linger()""",
    "another stream's broken pipe": """
        source, sink = node.pipe(); source.close(); sink.write_ahead(b'unwanted')
        s = out(); s.write(b'all')""",
    "a drop, and an exception in the same line": """
        with contextlib.suppress(Exception): out().write(b'all'); 1 / 0
        node.sleep(0); linger()""",
    "a drop in a generator that ends": """
        def work(): s = out(); yield s.write(b'all')
        for _ in work(): pass
        node.sleep(0); linger()""",
    "a drop after an exception was dealt with": """
        def work():
            s = out()
            try: s.writelines(failing(b'a'))
            except RuntimeError: return s.write(b'll')
        work()
        assert not sys.gettrace(); node.sleep(0); linger()""",
    "a pool's job": "in_a_pool(lambda: out().write(b'all')); linger()",
    "a write after a pool's job has failed": "s = out(); in_a_pool(lambda: s.writelines(failing(b'a'))); s.write(b'll')",
    "a child": "with out() as s: subprocess.Popen('printf all; exec >&-; sleep 0.1', shell=True, stdout=s)\nlinger()",
    "a cancelled task that wrote to a stream of the program's": """
        async def beat(): s.write(b'all'); await asyncio.sleep(60)
        async def main(): asyncio.create_task(beat()); await asyncio.sleep(0)
        s = out(); asyncio.run(main())""",
    "sys.exit(0) in a thread": "def work(): s = out(); s.write(b'all'); sys.exit(0)\nin_a_thread(work)",
    "sys.exit(0) in a child of multiprocessing": "def work(): s = out(); s.write(b'all'); sys.exit(0)\nin_a_child(work)",
    "a drop after a read has run out of time": """
        def work():
            s, (source, sink) = out(), node.pipe()
            source.settimeout(0)
            with contextlib.suppress(BlockingIOError): source.recv(1)
            s.write(b'all')
        gc.disable(); work(); node.sleep(0); linger()""",
    "a child of asyncio": """
        async def main():
            with out() as s: child = await asyncio.create_subprocess_shell('printf all', stdout=s)
            assert await child.wait() == 0
        asyncio.run(main())""",
    "a close after a child's status": "with out() as s: subprocess.run('printf all; exit 1', shell=True, stdout=s); s.close()",
    "a wrapper's close after a child's status": """
        f = io.TextIOWrapper(out()); subprocess.run('printf all; exit 1', shell=True, stdout=f); f.close()""",
    "a close after a child could not start": """
        s = out(); s.write(b'all')
        with contextlib.suppress(FileNotFoundError): subprocess.run('/no/such/program', stdout=s)
        s.close()""",
    "a drop that follows a handler": """
        def work():
            s = out(); s.write(b'all')
            try: 1 / 0
            except ZeroDivisionError: pass
            s = None
        work(); node.sleep(0); linger()""",
    "a finalizer that fails at another file": """
        class Scratch:
            def __del__(self, remove=os.remove): remove('/no/such/file')
        scratch, f = Scratch(), out().makefile('w'); f.write('all')""",
    "a write after a child has failed": "s = out(); subprocess.run('printf a; exit 1', shell=True, stdout=s); s.write(b'll')",
    "sys.exit(0) in a function": "def main(): s = out(); s.write(b'all'); sys.exit(0)\nmain()",
    "sys.exit(0) in a loop over a temporary": """
        def written(): s = out(); s.write(b'all'); return s
        for _ in iter([written()]): sys.exit(0)""",
    "a drop at an instruction that has failed before": """
        def put(stream): stream.write(b'all')
        def work(kept=[]):
            for streams in [None], [out()]:
                try: list(map(put, [streams.pop()]))
                except AttributeError as error: kept.append(error)
        work(); node.sleep(0); linger()""",
    "a kept SystemExit(0)": """
        def work(): s = out(); s.write(b'all'); sys.exit(0)
        try: work()
        except SystemExit as exit: kept = exit
        del kept; node.sleep(0); linger()""",
    "a kept exception that does not hold the stream": """
        def work(): s.write(b'all'); raise EOFError
        s = out()
        try: work()
        except EOFError as error: kept = error
        del s; node.sleep(0); linger()""",
    "a failed job that had the stream in reach": """
        def probe(stream): raise TimeoutError
        s = out(); job = in_a_pool(lambda s=s: probe(s)); s.write(b'all'); del s""",
    "a failed task that had the stream in reach": """
        async def probe(stream): raise TimeoutError
        async def main():
            s = out(); results = await asyncio.gather(probe(s), return_exceptions=True); s.write(b'all')
            return results
        kept = asyncio.run(main())""",
    "a generator that is closed": """
        def sink():
            s = out()
            try:
                while True: s.write((yield))
            finally: os.getpid()
        it = sink(); next(it); it.send(b'all'); it.close(); node.sleep(0); linger()""",
    "a second attempt, with the first one's error at hand": """
        def attempt(count): 1 / count; out().write(b'all')
        def main():
            for count in range(2):
                try: attempt(count)
                except ZeroDivisionError as error: last, trace = error, error.__traceback__
            node.sleep(0); linger()
        main()""",
    "a drop between collections": "sys.setprofile(lambda *_: gc.collect(0)); out().write(b'all'); node.sleep(0); linger()",
    "a drop that cuts into a thread's first use of the library": """
        def collect(frame, *_):
            if frame.f_globals.get('__name__') == 'driftline._endings': gc.collect()
        def work():
            kept.clear(); sys.setprofile(collect); node.pipe(); sys.setprofile(None); node.sleep(0)
        gc.disable(); cycle = [out()]; cycle[0].write(b'all'); cycle.append(cycle)
        kept = [cycle]; del cycle
        in_a_thread(work); linger()""",
    "a detached socket's with": "with detached() as s: s.send(b'all')\nlinger()",
    "a detached socket's close in a handler": """
        s = detached()
        try: 1 / 0
        except ZeroDivisionError: s.send(b'all'); s.close(); linger()""",
    "a detached file's with": "with open(out().detach(), 'wb') as f: f.write(b'all')\nlinger()",
    "a detached file's with, and the end": "with open(out().detach(), 'wb') as f: f.write(b'all')",
    "a detached file in a pool's job": "in_a_pool(lambda: open(out().detach(), 'wb').write(b'all')); linger()",
    "a detached file that a thread closes after sys.exit(0)": """
        def work(f):
            threading.main_thread().join(); f.write(b'all'); f.close(); linger()
        def main(): threading.Thread(target=work, args=[os.fdopen(out().detach(), 'wb')]).start(); sys.exit(0)
        main()""",
    "a detached file's with, and then a handler": """
        def work():
            with open(out().detach(), 'wb') as f: f.write(b'all')
            with threading.Lock():
                try: queue.SimpleQueue().get_nowait()
                except queue.Empty: linger()
        work()""",
    "a detached file's close in a handler": """
        f = os.fdopen(out().detach(), 'wb')
        try: 1 / 0
        except ZeroDivisionError: f.write(b'all'); f.close(); linger()""",
    "a detached file in a child of multiprocessing": """
        def work():
            with open(out().detach(), 'wb') as f: f.write(b'all')
        in_a_child(work); linger()""",
    "a child that is gone at once, while SIGCHLD is ignored": """
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        start = subprocess.Popen._execute_child
        def slowly(process, *arguments):
            start(process, *arguments)
            with contextlib.suppress(ChildProcessError): os.wait()
        subprocess.Popen._execute_child = slowly
        with out() as s: subprocess.run(['printf', 'all'], stdout=s)
        linger()""",
    "a child whose parent has no stdin or stdout, while SIGCHLD is ignored": """
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        with out() as s:
            s.fileno(); kept = os.dup(0); os.close(0); os.close(1)
            subprocess.run(['printf', 'all'], stdout=s)
        os.read(kept, 1); os._exit(0)""",
    "a close after a wait by hand": """
        s = out(); child = subprocess.Popen('printf all', shell=True, stdout=s); os.wait(); s.close(); linger()""",
    "a fork that leaves the stream alone": "s = out(); s.write(b'all'); in_a_fork(os.getpid); s.close()",
    "a write after a fork's has failed": "s = out(); in_a_fork(lambda: s.write(b'none')); s.write(b'all')",
    "a movable program's drop": """
        class Program(driftline.Movable):
            def __init__(self, node): node.open(name, 'w').write(b'all')
            def step(self, node): linger()
        driftline.run(Program)""",
}
if tuple(map(int, re.findall(r"\d+", os.uname().release)[:2])) < (6, 15):
    # The status of such a child is then unknown, which counts as a failure.
    CLEAN = {name: it for name, it in CLEAN.items() if "SIGCHLD is ignored" not in name}

#: Each writes "half", and must then be seen to be lost.
LOST = {
    "an exception": "s = half(); 1 / 0",
    "a signal": "s = half(); os.kill(os.getpid(), signal.SIGTERM); linger()",
    "Ctrl-C": "s = half(); raise KeyboardInterrupt",
    "sys.exit(1)": "s = half(); sys.exit(1)",
    "SystemExit with a message": "s = half(); raise SystemExit('fatal')",
    "sys.exit(1) in a function": "def main(): s = half(); sys.exit(1)\nmain()",
    "sys.exit(1) with unflushed text": "f = out().makefile('w'); f.write('half'); sys.exit(1)",
    "sys.exit(1) with a fileno": "s = out(); os.write(s.fileno(), b'half'); sys.exit(1)",
    "sys.exit(1) in a with": "with half(): sys.exit(1)",
    "sys.exit(1) in the node's with": "with node: s = half(); sys.exit(1)",
    "a drop and an exception": "half(); time.sleep(0.3); 1 / 0",
    "a temporary": "out().writelines(failing(b'half'))",
    "a temporary, and a call on the way out": "try: out().writelines(failing(b'half'))\nfinally: node.sleep(0.3)",
    "a temporary wrapper": "out().makefile('w').writelines(failing('half'))",
    "two temporary wrappers": "csv.writer(io.TextIOWrapper(half())), node.pipe()[1].makefile('w'), 1 / 0",
    "a makefile's with": "with contextlib.suppress(Exception), half().makefile('w'): 1 / 0\nlinger()",
    "a wrapper's with": "with contextlib.suppress(Exception), io.TextIOWrapper(half()): 1 / 0\nlinger()",
    "closing": "with contextlib.suppress(Exception), contextlib.closing(half()): 1 / 0\nlinger()",
    "a thread's exception": "def work(): s = half(); 1 / 0\nin_a_thread(work); linger()",
    "a thread's temporary": "in_a_thread(lambda: out().writelines(failing(b'half')))",
    "a thread's temporary, and a slow handler": """
        def work():
            try: out().writelines(failing(b'half'))
            finally: time.sleep(0.5)
        in_a_thread(work); linger()""",
    "a thread's exception, with the program's own hook": """
        threading.excepthook = lambda _: None
        def work(): s = half(); 1 / 0
        in_a_thread(work); linger()""",
    "a wrapper's with, for a stream that was made in a handler": """
        try: 1 / 0
        except ZeroDivisionError: s = half()
        with io.TextIOWrapper(s): 1 / 0""",
    "a caught exception": "try: fail_halfway()\nexcept ZeroDivisionError: node.sleep(0)\nnode.sleep(0); linger()",
    "a caught exception with a name": "try: fail_halfway()\nexcept ZeroDivisionError as error: pass\nnode.sleep(0); linger()",
    "a suppressed exception": "with contextlib.suppress(Exception): fail_halfway()",
    "a pool's job": "in_a_pool(fail_halfway); node.sleep(0); linger()",
    "a pool's job whose future is kept": "future = in_a_pool(fail_halfway)",
    "a pool's job that was given the stream": "s = out(); in_a_pool(lambda: s.writelines(failing(b'half'))); del s",
    "a task whose exception is collected": """
        async def produce(): fail_halfway()
        async def main(): await asyncio.gather(produce(), return_exceptions=True)
        asyncio.run(main())""",
    "a task that is cancelled": """
        async def produce(): s = half(); await asyncio.sleep(60)
        async def main(): asyncio.create_task(produce()); await asyncio.sleep(0)
        asyncio.run(main())""",
    "a thread that was given the stream": "s = out(); in_a_thread(lambda: s.writelines(failing(b'half')))",
    "a daemon thread's with": """
        written = threading.Event()
        def work():
            with half(): written.set(); threading.Event().wait()
        threading.Thread(target=work, daemon=True).start(); written.wait()""",
    "a child that is killed": "with out() as s: subprocess.Popen('printf half; kill -9 $$', shell=True, stdout=s)\nlinger()",
    "a child that closes and then fails": """
        with out() as s: subprocess.Popen('printf half; exec >&-; sleep 0.1; exit 1', shell=True, stdout=s)
        linger()""",
    "a close after a child was killed": "s = out(); subprocess.run('printf half; kill -9 $$', shell=True, stdout=s); s.close()",
    "a close after a shell's command was killed": """
        s = out(); subprocess.run("printf half; sh -c 'kill -9 $$'; exit $?", shell=True, stdout=s); s.close()""",
    "a child that fails in a wrapper's with": """
        with io.TextIOWrapper(out()) as f: subprocess.run('printf half; exit 1', shell=True, stdout=f)""",
    "a child that fails in closing": """
        with contextlib.closing(out()) as s: subprocess.run('printf half; exit 1', shell=True, stdout=s)""",
    "a child that fails, and the exit": "s = out(); subprocess.run('printf half; exit 1', shell=True, stdout=s)",
    "a child of multiprocessing": "in_a_child(lambda: out().writelines(failing(b'half'))); linger()",
    "an asyncio task": """
        async def produce(): s = half(); await asyncio.sleep(60)
        async def main(): asyncio.create_task(produce()); await asyncio.sleep(0); 1 / 0
        asyncio.run(main())""",
    "a detached socket's with": "with contextlib.suppress(Exception), detached() as s: s.send(b'half'); 1 / 0\nlinger()",
    "a detached file's with": """
        late.append(lambda: time.sleep(0.5))
        with open(out().detach(), 'wb') as f: f.write(b'half'); 1 / 0""",
    "a detached file's with in a thread": """
        def work():
            with open(out().detach(), 'wb') as f: f.write(b'half'); 1 / 0
        in_a_thread(work); linger()""",
    "a detached file's with, and a handler that waits": """
        try:
            with open(out().detach(), 'wb') as f:
                f.write(b'half'); 1 / 0
        except ZeroDivisionError: linger()""",
    "a detached file's with in a function, and a handler that waits": """
        def wrapped(): return open(out().detach(), 'wb')
        def work():
            with wrapped() as f:
                f.write(b'half'); 1 / 0
        try: work()
        except ZeroDivisionError: linger()""",
    "a detached file's with in a helper, and a slow finally": """
        def report(f):
            with f: f.write(b'half'); 1 / 0
        f = open(out().detach(), 'wb')
        try: report(f)
        finally: time.sleep(0.6)""",
    "sys.exit(1) in a helper's with, while a thread runs on": """
        def report(f):
            with f: f.write(b'half'); sys.exit(1)
        threading.Timer(0.6, os.getpid).start()
        f = open(out().detach(), 'wb')
        report(f)""",
    "a detached temporary, and a handler that waits": """
        try: open(out().detach(), 'wb').writelines(failing(b'half'))
        except RuntimeError: linger()""",
    "a detached file's with, and a crash while a thread runs on": """
        threading.Thread(target=linger).start()
        with open(out().detach(), 'wb') as f: f.write(b'half'); 1 / 0""",
    "sys.exit(1) in a detached file's with, while a thread runs on": """
        def main():
            threading.Timer(0.6, os.getpid).start()
            with open(out().detach(), 'wb') as f: f.write(b'half'); sys.exit(1)
        sys.exit(main())""",
    "a detached file's with in a child of multiprocessing": """
        def work():
            with open(half().detach(), 'wb'): 1 / 0
        in_a_child(work); linger()""",
    "a killed child of asyncio, whose loop is busy": """
        async def main():
            with out() as s: await asyncio.create_subprocess_shell('printf half; sleep 0.2; kill -9 $$', stdout=s)
            time.sleep(3)
        asyncio.run(main())""",
    "a killed child, while SIGCHLD is ignored": """
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        with out() as s: subprocess.run('printf half; kill -9 $$', shell=True, stdout=s)
        linger()""",
    "a failed child that is reaped by hand": """
        with out() as s: child = subprocess.Popen('printf half; exit 1', shell=True, stdout=s); os.wait()
        linger()""",
    "a fork's write": "s = half(); in_a_fork(lambda: s.write(b'rest')); s.close(); linger()",
    "a fork's write, and the exit": "s = half(); in_a_fork(lambda: s.write(b'rest'))",
    "a transport's abort": """
        async def main():
            transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, sock=half())
            transport.abort(); await asyncio.sleep(0.1)
        asyncio.run(main())""",
    "Ctrl-C while the interpreter waits for a thread": """
        def work():
            while threading.main_thread().is_alive(): time.sleep(0.01)
            while True: signal.pthread_kill(threading.main_thread().ident, signal.SIGINT); time.sleep(60)
        s = half(); threading.Thread(target=work).start()""",
    "a movable program's step": """
        class Program(driftline.Movable):
            def __init__(self, node): pass
            def step(self, node): node.open(name, 'w').writelines(failing(b'half'))
        driftline.run(Program)""",
}

#: So must these, in which the exception is still in flight as it drops the stream.
DROPPED_IN_FLIGHT = {
    "a caught exception's other temporary": "try: print(half(), 1 / 0)\nexcept ZeroDivisionError: pass",
    "a temporary, caught by the caller": """
        def work(): print(half(), node.pipe(), 1 / 0)
        with contextlib.suppress(Exception): work()""",
    "a temporary wrapper, caught": "with contextlib.suppress(Exception): out().makefile('w').writelines(failing('half'))",
}

SIP = ["dd", "bs=4", "count=1", "status=none", "of=/dev/null"]


class Endings(unittest.TestCase):
    def setUp(self):
        faulthandler.dump_traceback_later(100, exit=True)
        self.node, self.pool = driftline.connect(name="n1"), ThreadPoolExecutor(4)
        self.addCleanup(self.pool.shutdown)
        self.addCleanup(self.node.abort)

    def start(self, program, name, **options):
        command = [sys.executable, "-c", PROLOGUE + textwrap.dedent(program), name]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, **options)

    def drain(self, stream):
        data = b""
        stream.settimeout(20)
        try:
            while more := stream.recv(1 << 20):
                data += more
        except OSError as error:
            return data, type(error)
        return data, None

    def outcome(self, name, program):
        with self.node.open(name) as source, self.start(program, name) as child:
            outcome = self.drain(source)
            if outcome[1] is TimeoutError:
                child.kill()
            return outcome

    def assert_all(self, programs, expected):
        outcomes = zip(programs, self.pool.map(self.outcome, programs, programs.values()))
        self.assertEqual({name: it for name, it in outcomes if it != expected}, {})

    def test_an_end_in_good_order_is_a_close_after_all_that_was_written(self):
        self.assert_all(CLEAN, (b"all", None))

    def test_so_it_is_under_a_debugger(self):
        traced = {f"{name}, traced": DEBUGGER + textwrap.dedent(it) for name, it in CLEAN.items() if "gettrace" not in it}
        self.assert_all(traced, (b"all", None))

    def test_every_other_end_is_a_loss(self):
        self.assert_all(LOST, (b"half", driftline.WriterLost))

    @unittest.skipIf(sys.version_info < (3, 11), "it shows a finalizer no exception in flight")
    def test_a_stream_that_a_caught_exception_has_dropped_is_lost(self):
        program = "with contextlib.suppress(Exception): out().writelines(failing(b'half'))\nnode.sleep(0); linger()"
        self.assert_all({self.id(): program, **DROPPED_IN_FLIGHT}, (b"half", driftline.WriterLost))

    @unittest.skipIf(sys.version_info < (3, 11), "it shows a finalizer no exception in flight")
    def test_a_stream_that_a_caught_exception_has_dropped_under_a_debugger_is_lost(self):
        traced = {f"{name}, under a debugger": DEBUGGER + textwrap.dedent(it) for name, it in DROPPED_IN_FLIGHT.items()}
        self.assert_all(traced, (b"half", driftline.WriterLost))

    def test_with_require_close_so_it_is_under_a_tracer_that_cannot_be_put_back(self):
        traced = {f"{name}, profiled": STRICT + PROFILER + textwrap.dedent(it) for name, it in DROPPED_IN_FLIGHT.items()}
        self.assert_all(traced, (b"half", driftline.WriterLost))

    def test_a_debugger_is_told_of_the_same_events_whether_or_not_a_stream_is_dropped(self):
        def events(make):
            def work():
                with contextlib.suppress(ZeroDivisionError):
                    print(make(), 1 / 0)
                make()
                inner(make())

            def inner(_):
                pass

            def trace(frame, event, _):
                if frame.f_code in (work.__code__, inner.__code__):
                    seen.append((event, frame.f_lineno))
                return trace

            seen, earlier = [], sys.gettrace()
            sys.settrace(trace)
            work()
            seen.append(sys.gettrace() is trace)
            sys.settrace(earlier)
            return seen

        self.assertEqual(events(self.node.pipe), events(object))

    def test_with_require_close_a_stream_that_nobody_closes_is_lost(self):
        programs = {
            "dropped": "half(); linger()",
            "open at the end": "s = out(); s.write_ahead(b'half')",
            "open at sys.exit(0)": "s = half(); sys.exit(0)",
            "open with a descriptor": "s = out(); os.write(s.fileno(), b'half')",
            **self.storing("failing"),
        }
        self.assert_all({f"{name}, strict": STRICT + it for name, it in programs.items()}, (b"half", driftline.WriterLost))

    def test_with_require_close_every_kind_of_close_is_clean(self):
        programs = {
            "close": "s = out(); s.write_ahead(b'all'); s.close()",
            "with": "with out() as s: s.write(b'all')",
            "a file's with": "with io.TextIOWrapper(out()) as f: f.write('all')",
            "makefile": "with out() as s, s.makefile('w') as f: f.write('all')",
            "the node's close": "s = out(); s.write_ahead(b'all'); node.close()",
            "a close that does not wait": "s = out(); s.fileno(); s.setblocking(False); s.send(b'all'); s.close()",
        }
        self.assert_all({f"{name}, strict": STRICT + it for name, it in programs.items()}, (b"all", None))

    def test_a_call_that_has_dealt_with_an_exception_and_stored_it_loses_no_stream(self):
        self.assert_all(self.storing("coping"), (b"half", None))

    def storing(self, work):
        prologue = """
            kept = []
            def keep(work):
                try: work()
                except ZeroDivisionError as error: kept.append(error)
            def failing(): s = half(); 1 / 0
            def coping(): s = half(); keep(lambda: 1 / 0)
            def wrapped(work): f = out().makefile('w'); f.write('half'); f.flush(); work()
            async def awaiting(work): s = half(); await asyncio.sleep(0); work()
            async def keep_awaiting(work):
                try: await awaiting(work)
                except ZeroDivisionError as error: kept.append(error)
            step = lambda: 1 / 0
            """
        prologue += "step = lambda: keep(lambda: 1 / 0)\n" if work == "coping" else "\n"
        ways = {
            "let go": f"keep({work}); kept.clear(); node.sleep(0); linger()",
            "after other drops and calls": f"keep({work}); node.pipe(); node.sleep(0); kept.clear(); node.sleep(0); linger()",
            "collected": f"keep({work}); kept[0].cycle = kept[0]; kept.clear(); gc.collect(); node.sleep(0); linger()",
            "kept until the exit": f"keep({work})",
            "in a thread": f"in_a_thread(lambda: keep({work})); kept.clear(); node.sleep(0); linger()",
            "with a wrapper": "keep(lambda: wrapped(step)); kept.clear(); node.sleep(0); linger()",
            "in a coroutine": "asyncio.run(keep_awaiting(step)); kept.clear(); node.sleep(0); linger()",
        }
        return {f"{work}, {way}": textwrap.dedent(prologue) + it for way, it in ways.items()}

    def test_a_child_that_was_given_only_the_number_and_fails_loses_the_stream(self):
        ways = {
            "the number": "with out() as s: run(stdout=s.fileno())",
            "a dropped stream's number": "run(stdout=out().fileno())",
            "a duplicate": "with out() as s: run(stdout=(copy := os.dup(s.fileno()))); os.close(copy)",
            "a file": "with out() as s, open(s.fileno(), 'w', closefd=False) as f: run(stdout=f)",
            "a detached socket": "with socket.socket(fileno=out().detach()) as s: run(stdout=s)",
            "pass_fds": "with out() as s: run(f'exec >&{s.fileno()}', pass_fds=[s.fileno()])",
            "an iterator": "with out() as s: run(f'exec >&{s.fileno()}', pass_fds=iter([s.fileno()]))",
        }
        for output, status, error in ("half", 1, driftline.WriterLost), ("all", 0, None):
            run = f"def run(first=':', **it): subprocess.run(['bash', '-c', first + '; printf {output}; exit {status}'], **it)\n"
            self.assert_all({f"{way} {status}": run + it for way, it in ways.items()}, (output.encode(), error))

    def test_a_child_that_fails_loses_the_stream_whose_fileno_it_has(self):
        program = "with out() as s: subprocess.run('printf half; exit 1', shell=True, stdout=s)"
        self.assertEqual(self.outcome(self.id(), program), (b"half", driftline.WriterLost))

    def test_what_a_finalizer_writes_at_the_exit_arrives_or_the_stream_is_lost(self):
        program = """
            class Report:
                def __init__(self): self.stream = half()
                def __del__(self): self.stream.write(b' and the rest')
            report = Report()"""
        honest = [(b"half and the rest", None), (b"half", driftline.WriterLost)]
        self.assertIn(self.outcome(self.id(), program), honest)

    def test_a_finalizer_at_the_exit_can_write_and_its_failure_is_a_loss(self):
        def reporting(last_words, ending="", owner="sys.modules[__name__]"):
            return f"""
                class Report:
                    def __del__(self):
                        {last_words}
                {owner}.report = it = Report()
                it.stream, it.write = half(), os.write
                {ending}
                del it"""

        rest = "self.stream.write(b' and the rest')"
        whole = {
            "a write": reporting(rest),
            "a close": reporting(f"with self.stream: {rest}"),
            "a shutdown": reporting(f"{rest}; self.stream.shutdown(1)"),
            "sys.exit(0)": reporting(rest, "sys.exit(0)"),
            "an object of an early module": reporting(rest, owner="sys.modules['struct']"),
            "a wrapper": reporting("self.text.write(' and the rest')", "it.text = it.stream.makefile('w')"),
            "after fileno": reporting(rest, "it.stream.fileno()"),
        }
        self.assert_all(whole, (b"half and the rest", None))
        cut = {
            "an abort": reporting("self.stream.abort()"),
            "a with": reporting("with self.stream: 1 / 0"),
            "a crash": reporting("os._exit(0)"),
            "a read": reporting(f"self.source.recv(1); {rest}", "it.source = node.pipe()[0]"),
            "the descriptor": reporting("self.write(self.number, b' and the rest')", "it.number = it.stream.fileno()"),
            "a wrapper that is finalized first": reporting("self.text.close(); self.text.write('rest')", "it.text = it.stream.makefile('w')"),
            "a compressor": reporting("self.file.write('rest')", "it.file = gzip.open(it.stream, 'wt')"),
        }
        outcomes = zip(cut, self.pool.map(self.outcome, cut, cut.values()))
        self.assertEqual({name: it for name, it in outcomes if it[1] is not driftline.WriterLost}, {})

    def test_a_compressor_is_finished_at_the_exit(self):
        data, error = self.outcome("compressed", "f = gzip.open(out(), 'wt'); f.write('all')")
        self.assertEqual((gzip.decompress(data), error), (b"all", None))

    def test_text_that_a_failed_write_has_swallowed_makes_the_close_a_loss(self):
        source, sink = self.node.pipe()
        sink.write(bytes(4 << 20))
        sink.settimeout(0)
        text = sink.makefile("w")
        sink.close()
        text.write("never sent")
        self.assertRaises(BlockingIOError, text.close)
        self.assertEqual(self.drain(source)[1], driftline.WriterLost)

    def test_a_child_takes_no_cut_input_for_its_end(self):
        program = """
            stream = node.connect(name)
            subprocess.Popen(["sh", "-c", "cat >/dev/null; echo $?"], stdin=stream)
            stream.shutdown(socket.SHUT_WR)
            os.read(0, 1)"""
        with self.node.listen(self.id()) as listener, self.start(program, self.id(), stdout=subprocess.PIPE) as client:
            server, _ = listener.accept()
            self.assertEqual(server.read(), b"")
            server.write(b"half")
            self.assertEqual(client.communicate()[0], b"1\n")

    def test_a_connection_that_was_never_taken_is_reset(self):
        program = "listener = node.listen(name); listener.fileno(); print(flush=True); os.read(0, 1)"
        with self.start(program, self.id(), stdout=subprocess.PIPE) as server:
            server.stdout.readline()
            connection = self.node.connect(self.id())
        self.assertEqual(self.drain(connection), (b"", driftline.WriterLost))

    def test_a_connection_that_is_left_to_a_fork_is_reset(self) -> None:
        program = """
            listener = node.listen(name); print(flush=True)
            connection, _ = listener.accept(); connection.getpeername()
            if not os.fork(): linger()
            connection.close(); linger()"""
        with self.start(program, self.id(), stdout=subprocess.PIPE) as server:
            server.stdout.readline()
            self.assertEqual(self.drain(self.node.connect(self.id())), (b"", driftline.WriterLost))

    @unittest.expectedFailure
    def test_so_is_a_pipe_that_is_closed_before_a_fork_writes_to_it(self) -> None:
        program = """
            s = half()
            if not os.fork(): os.read(0, 1); s.write(b'rest')
            s.close(); linger()"""
        self.assertEqual(self.outcome(self.id(), program), (b"half", driftline.WriterLost))

    @unittest.expectedFailure
    def test_a_caught_exception_that_has_closed_a_file_on_a_detached_descriptor_loses_its_stream(self) -> None:
        program = "with contextlib.suppress(Exception), open(half().detach(), 'wb'): 1 / 0\nlinger()"
        self.assertEqual(self.outcome(self.id(), program), (b"half", driftline.WriterLost))

    @unittest.expectedFailure
    def test_a_detached_file_that_is_closed_just_before_sys_exit_ends_while_a_thread_runs_on(self) -> None:
        program = """
            def main():
                threading.Thread(target=linger).start()
                with open(out().detach(), 'wb') as f: f.write(b'all')
                sys.exit(0)
            main()"""
        self.ends_at_once(program)

    @unittest.expectedFailure
    def test_so_does_one_whose_function_has_returned_to_sys_exit(self) -> None:
        self.ends_at_once("""
            def main():
                threading.Thread(target=linger).start()
                with open(out().detach(), 'wb') as f: f.write(b'all')
            sys.exit(main())""")

    @unittest.expectedFailure
    def test_so_does_one_whose_thread_then_handles_an_exception_from_another_with(self) -> None:
        self.ends_at_once("""
            with open(out().detach(), 'wb') as f: f.write(b'all')
            try: queue.Queue().get_nowait()
            except queue.Empty: linger()""")

    def ends_at_once(self, program: str) -> None:
        # On a busy machine the end can be judged before what follows it, but not every time.
        for _ in range(10):
            with self.node.open(self.id()) as source, self.start(program, self.id()):
                self.assertEqual(source.recv(3), b"all")
                source.settimeout(2)
                self.assertEqual(source.recv(1), b"")

    @unittest.expectedFailure
    def test_fileno_takes_no_connection_from_other_sharers(self):
        with self.node.listen(self.id()) as selecting, selecting.dup() as accepting:
            connecting = self.pool.submit(self.node.connect, self.id())
            select.select([selecting], [], [])
            accepting.settimeout(1)
            accepting.accept()
            connecting.result()

    def test_what_a_sharer_read_ahead_and_never_used_is_not_hidden_behind_a_clean_end(self):
        def sip_detached(stream):
            with socket.socket(fileno=stream.detach()) as detached:
                detached.recv(4)

        ways = {
            "fileno": (lambda it: select.select([it], [], []) and it.recv(4), (b"two\n", None)),
            "a child": (lambda it: subprocess.run(SIP, stdin=it), (b"two\n", None)),
            "a socket of its own": (sip_detached, (b"", driftline.WriterLost)),
            "readline": (lambda it: it.readline(), (b"", driftline.WriterLost)),
            "fileno and a shutdown": (lambda it: os.read(it.fileno(), 4) and it.shutdown(socket.SHUT_RD), (b"two\n", None)),
            "all of it": (lambda it: select.select([it], [], []) and it.read(8), (b"", None)),
        }
        for way, (read, outcome) in ways.items():
            with self.subTest(way):
                staying, sink = self.node.pipe()
                with sink, staying.dup() as leaving:
                    sink.write(b"one\ntwo\n")
                    read(leaving)
                self.assertEqual(self.drain(staying), outcome)

    def test_fileno_takes_no_bytes_from_other_sharers(self):
        reading, sink = self.node.pipe()
        with reading.dup() as selecting:
            with sink:
                sink.write(b"one\ntwo\n")
            select.select([selecting], [], [])
            self.assertEqual(self.drain(reading), (b"one\ntwo\n", None))

    def test_sharers_with_and_without_fileno_get_each_record_once_and_in_order(self):
        def records(read):
            return list(map(int, iter(lambda: read(8), b"")))

        def slowly(size):
            self.node.sleep(0.02)
            return os.read(slow.fileno(), size)

        plain, sink = self.node.pipe()
        fast, slow, idle = plain.dup(), plain.dup(), plain.dup()
        idle.fileno()
        readers = [self.pool.submit(records, it) for it in (plain.read, fast.read, slowly) if fast.fileno()]
        with sink:
            for first in range(0, 3000, 30):
                sink.write(b"".join(b"%8d" % it for it in range(first, first + 30)))
        # If this process has stood still for seconds, the idle one may have been overtaken, and keeps its bytes.
        wait(readers, 10)
        shares = [records(idle.read), *(it.result() for it in readers)]
        self.assertEqual(shares, list(map(sorted, shares)))
        self.assertEqual(sorted(sum(shares, [])), list(range(3000)))

    def test_a_stream_is_passed_on_only_with_all_that_its_fileno_has_not_handed_out(self):
        (source, sink), (near, far) = self.node.pipe(), self.node.socketpair()
        sink.write(b"one")
        select.select([source], [], [])
        self.assertRaisesRegex(OSError, "nobody has read", near.send, b"!", passing=[source])
        self.assertEqual(source.recv(9), b"one")
        near.send(b"!", passing=[source])
        with sink:
            sink.write(b"two")
        select.select([source], [], [])
        self.assertEqual(self.drain(far.receive()[1][0]), (b"two", None))

    def test_a_sharer_that_dies_with_borrowed_bytes_is_not_hidden_behind_a_clean_end(self):
        program = "s = node.open(name); select.select([s], [], []); os._exit(0)"
        with self.node.open(self.id()) as staying, self.node.open(self.id(), "w") as sink:
            sink.write(b"never read")
            with self.start(program, self.id()) as child:
                child.wait()
            sink.close()
            self.assertEqual(self.drain(staying), (b"", driftline.WriterLost))
            self.assertEqual(staying.recover(), (b"never read", True))

    def test_the_bytes_of_an_interrupted_recovery_leave_no_clean_end(self) -> None:
        for ending in "close", "abort", "shutdown":
            source, sink = self.node.pipe()
            other = source.dup()
            sink.close()
            # Only the loss of a node sets bytes aside without telling the others anyway. This is the answer that would wait.
            slot = Slot(Kind.RECOVER, 0)
            slot.fill(Reply(Kind.SET_ASIDE, (1,), b"fetched"))
            self.node._session._link.books.lane(source._descriptor).slots[Kind.RECOVER, 0] = slot
            getattr(source, ending)(*[socket.SHUT_RD] * (ending == "shutdown"))
            self.assertEqual(self.drain(other), (b"", driftline.WriterLost), ending)

    def test_a_borrower_that_loses_its_node_as_it_gives_back_does_not_use_the_bytes_too(self):
        # It hangs up once the other sharer has the bytes, and has not heard that they went back.
        program = """
            from driftline._books import Books
            s, make = node.open(name), Books.make
            def unanswered(books, kind, *arguments, **options):
                call = make(books, kind, *arguments, **options)
                if kind.name == 'GIVE_BACK': books.on_reply = lambda *_: None
                return call
            Books.make = unanswered
            select.select([s], [], []); print(flush=True); os.read(0, 1)
            del node._session._link.books.on_reply; node.abort()
            with contextlib.suppress(ConnectionResetError): os.write(1, os.read(s.fileno(), 9))"""
        with self.node.open(self.id()) as staying, self.node.open(self.id(), "w") as sink:
            sink.write(b"once")
            with self.start(program, self.id(), stdout=subprocess.PIPE) as child:
                child.stdout.readline()
                self.assertEqual(staying.recv(9), b"once")
                self.assertEqual((child.communicate()[0], child.returncode), (b"", 0))

    def test_a_shutdown_does_not_hide_what_a_sharer_never_used(self):
        staying, sink = self.node.pipe()
        with sink, staying.dup() as leaving:
            sink.write(b"one\ntwo\n")
            leaving.readline()
            leaving.shutdown(socket.SHUT_RD)
        self.assertEqual(self.drain(staying), (b"", driftline.WriterLost))

    def test_a_write_ahead_stays_whole_after_fileno(self):
        near, far = self.node.socketpair(messages=True)
        near.fileno()
        self.pool.submit(lambda: (near.write_ahead(bytes(2 << 20)), near.shutdown(socket.SHUT_WR)))
        self.assertEqual([len(data) for data, _ in iter(far.receive, None)], [2 << 20])

    def test_a_long_write_that_runs_out_of_time_says_what_it_delivered(self):
        source, sink = self.node.pipe()
        sink.settimeout(1)
        with self.assertRaises(driftline.WriteUnknown) as raised:
            sink.write(bytes(9 << 20))
        sink.close()
        self.assertEqual(len(source.read()), raised.exception.characters_written)

    def test_so_do_many_lines(self) -> None:
        for wrap in lambda it: it, lambda it: it.makefile("wb"):
            source, sink = self.node.pipe()
            sink.settimeout(1)
            with sink, wrap(sink) as file, self.assertRaises(driftline.WriteUnknown) as raised:
                file.writelines([bytes(100_000)] * 100)
            self.assertEqual(len(source.read()), raised.exception.characters_written)

    def test_so_does_one_that_is_refused_for_any_other_reason_that_may_pass(self) -> None:
        _source, sink = self.node.pipe()
        for name in "ARBITER_UNAVAILABLE", "CUT_OFF", "OVER_QUOTA":
            outcomes = [4 << 20, driftline._errors.failure(driftline.Cause[name], "try again")]
            with mock.patch.object(sink, "send", side_effect=outcomes), self.assertRaises(driftline.WriteUnknown) as raised:
                sink.sendall(bytes(9 << 20))
            self.assertEqual(raised.exception.characters_written, 4 << 20)


if __name__ == "__main__":
    unittest.main()
