"""Rounds that break a promise outside the limits, and that the rules must not let through.

Each is written twice: as the promises require it, and broken. Run `python3 -m unittest audit.strictness`, with
`python/` on the path. No cluster is needed.
"""

import contextlib
import unittest

from . import rules
from .machines import EVERYONE, MEMBERS
from .model import Round
from .service import WORKERS


class Script:
    """Writes a round's record by hand. An actor stays on its node, and has one hold of its own name."""

    def __init__(self):
        self.t, self.events, self.nodes, self.steps, self.written = 100.0, [], {}, {}, 0
        self.dead = set()
        self.add("service", homes=["n10", "n11"], served=[], status=None)
        for worker in range(WORKERS):
            self.add("said", name="serve", line=f"worker {worker} (`cat`) started on n9")

    def add(self, event, **fields):
        self.t += 1e-4
        self.events.append({"t": self.t, "event": event, **fields})

    def end(self, name, node, writes=False, **traits):
        self.nodes[name], self.steps[name] = node, 0
        self.add("born", actor=name, node=node)
        self.add("hold", hold=name, stream="pipe", actor=name, writes=writes, **traits)
        return name

    def begin(self, actor, op, **fields):
        self.steps[actor] += 1
        where = {"actor": actor, "step": self.steps[actor], "node": self.nodes[actor]}
        self.add("begin", op=op, **where, **{"hold": actor} | fields)
        return where

    def call(self, actor, op, outcome, result=None, **fields):
        self.add("end", outcome=outcome, **self.begin(actor, op, **fields), **result or {})

    def copies(self, holder, standby):
        for node, role in ((holder, "Holder"), (standby, "Standby")):
            self.add("role", node=node, role=role, of="inbox", took=True)
        self.t += 60

    def write(self, actor, count):
        writes = [[1, self.written + at, 4] for at in range(count)]
        self.written += count
        for write in writes:
            self.call(actor, "write", "OK", writes=[write])
        return [[lane, number, 0, cells] for lane, number, cells in writes]

    def read(self, actor, runs):
        self.call(actor, "read", "OK", {"runs": runs}, cells=4096)

    @contextlib.contextmanager
    def fault(self, dead=(), paused=(), isolated=()):
        rest = [it for it in EVERYONE if it not in isolated]
        drops = [(isolated, rest), (rest, isolated)] if isolated else []
        self.dead.update(name for name, node in self.nodes.items() if node in dead)
        began = self.t = self.t + 1e-3
        yield
        times = {"began": began - 1e-5, "struck": began, "healing": self.t}
        self.add("fault", dead=list(dead), paused=list(paused), drops=drops, **times)

    def suffer(self, seconds, **fault):
        with self.fault(**fault):
            self.t += seconds

    def refuse_move_for_want_of_a_verdict(self, has_closed=False, has_bytes=True, is_over=False):
        """The standby died so long before the move that only a wait for a verdict can excuse this."""
        writer, reader, mover = self.end("w", "n0", True), self.end("a", "n1"), self.end("b", "n2")
        runs = self.write(writer, 2)
        self.read(reader, runs[:1] if has_bytes else runs)
        self.copies("n1", "n3")
        if has_closed:
            self.call(mover, "close", "OK")
        refusal = {"actor": mover, "source": "n2", "target": "n4", "outcome": "Refused", "why": "NoVerdict"}
        with self.fault(dead=["n3", *MEMBERS]):
            self.t += 20
            if not is_over:
                self.add("move", began=self.t, **refusal)
        if is_over:
            self.t += 20
            self.add("move", began=self.t, **refusal)

    def overtake(self, writer, other, refused):
        """A read is cut off with the first write on its way, which is returned, and `other` reads the second."""
        self.copies("n1", "n3")
        read = self.begin(refused, "read", cells=4096)
        runs = self.write(writer, 2)
        with self.fault(isolated=[self.nodes[refused]]):
            self.t += 4.5
            self.add("end", outcome="CUT_OFF", **read)
            self.read(other, runs[1:])
            self.t += 2
        self.t += 2
        return runs[:1]

    def overtake_a_sharer_that_is_cut_off(self, gets_its_bytes):
        """Returns the writer, the sharer that stayed in touch, and the bytes that it has read past."""
        writer, other, refused = self.end("w", "n0", True), self.end("a", "n1"), self.end("b", "n2")
        kept = self.overtake(writer, other, refused)
        if gets_its_bytes:
            self.read(refused, kept)
        self.call(refused, "read", "LOST", cells=4096)
        return writer, other, kept

    def findings(self):
        self.add("stop")
        for name in self.nodes.keys() - self.dead:
            self.add("done", actor=name)
        self.add("over", crashed=[], whole=True, daemons={})
        return [it for it in rules.check(Round(self.events)) if not it.limit and not it.known]


def cut_off_after_a_move(s, delivered):
    writer, reader = s.end("w", "n0", True, named=True), s.end("r", "n1", named=True)
    s.copies("n1", "n3")
    s.read(reader, s.write(writer, 3)[delivered])
    s.add("move", actor="r", source="n1", target="n2", began=s.t, outcome="Completed", why=None)
    s.nodes["r"] = "n2"
    s.suffer(6, isolated=["n2"])
    s.call(reader, "read", "LOST", cells=4096)


def lose_a_writer_to_a_move(s: Script, arbiter: list[str], delay: float = -0.1, is_sealed: bool = True) -> None:
    """A partition parts the reader from the target of a move that begins `delay` after it. The writer is on its side."""
    writer, reader = s.end("w", "n0", True), s.end("r", "n1")
    s.read(reader, s.write(writer, 2))
    s.t += 1
    began = s.t + delay
    with s.fault(isolated=["n0", "n1", *arbiter]):
        write = s.begin(writer, "write", writes=[[1, 2, 4]])
        s.t += 4.4
        s.add("end", outcome="UNKNOWN", **write)
        if not is_sealed:
            s.call(reader, "sleep", "OK", hold=None)
        s.t += 2
    s.add("move", actor=reader, source="n1", target="n2", began=began, outcome="Refused", why="TargetSilent")
    s.call(reader, "read", "WRITER_LOST", cells=4096)


def caught(write):
    def test(self):
        sound, broken = Script(), Script()
        write(sound, False)
        write(broken, True)
        self.assertEqual(sound.findings(), [], "the sound round is accused")
        self.assertTrue(broken.findings(), "the broken round was let through")

    return test


class Strictness(unittest.TestCase):
    @caught
    def test_a_gap_is_charged_to_a_sharer_that_asks_and_dies_a_minute_later(s, bug):
        writer, survivor, victim = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.read(survivor, s.write(writer, 1000)[999 if bug else 0 :])
        s.t += 60
        s.begin(victim, "read", cells=4096)
        s.suffer(6, dead=["n2"])
        s.call(writer, "close", "OK")
        s.call(survivor, "read", "END", cells=4096)

    @caught
    def test_a_fifos_reader_skips_bytes_with_no_fault_and_dies_a_minute_later(s, bug):
        writer, reader = s.end("w", "n0", True, named=True), s.end("r", "n1", named=True)
        s.read(reader, s.write(writer, 1000)[999 if bug else 0 :])
        s.t += 60
        s.suffer(6, dead=["n1"])

    @caught
    def test_a_fifos_only_reader_loses_its_bytes_to_one_pause_of_its_own_node(s, bug):
        writer, reader = s.end("w", "n0", True, named=True), s.end("r", "n1", named=True)
        runs = s.write(writer, 1000)
        s.suffer(1.6, paused=["n1"])
        s.call(reader, "read", "LOST", cells=4096) if bug else s.read(reader, runs)

    @caught
    def test_a_write_waits_for_a_standby_that_is_cut_off_though_its_holder_has_the_arbiter(s, bug):
        writer, reader, _ = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        with s.fault(isolated=["n3"]):
            write = s.begin(writer, "write", writes=[[1, 0, 4]])
            s.t += 9 if bug else 1
            s.add("end", outcome="OK", **write)
        s.read(reader, [[1, 0, 0, 4]])

    @caught
    def test_a_reader_beside_its_holder_waits_for_a_verdict_that_it_does_not_need(s, bug):
        writer, reader = s.end("w", "n0", True, named=True), s.end("r", "n1", named=True)
        s.copies("n1", "n3")
        runs = s.write(writer, 1)
        with s.fault(isolated=["n1"]):
            read = s.begin(reader, "read", cells=4096)
            s.t += 9 if bug else 1
            s.add("end", outcome="OK", runs=runs, **read)
            s.t += 1

    @caught
    def test_a_shared_stream_with_no_saved_bytes_to_keep_waits_for_a_verdict(s, bug):
        writer, reader, other = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        runs = s.write(writer, 2)
        s.read(reader, runs if bug else runs[:1])
        s.copies("n1", "n3")
        with s.fault(isolated=["n3"], dead=MEMBERS):
            s.t += 9
            s.call(other, "read", "ARBITER_UNAVAILABLE", cells=4096)

    @caught
    def test_a_stream_that_waits_for_a_verdict_keeps_a_new_read_waiting(s, bug):
        writer, _, reader = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        runs = s.write(writer, 1)
        with s.fault(isolated=["n3"], dead=MEMBERS):
            s.t += 6 if bug else 1
            read = s.begin(reader, "read", cells=4096)
            s.t += 9
        s.add("end", outcome="OK", runs=runs, **read)

    @caught
    def test_a_stream_that_waits_for_a_verdict_lets_polls_time_out(s, bug):
        writer, _, reader = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        runs = s.write(writer, 1)
        with s.fault(isolated=["n3"], dead=MEMBERS):
            for poll in range(40):
                s.call(reader, "read", "TIMED_OUT" if bug or poll < 16 else "ARBITER_UNAVAILABLE", cells=4096)
                s.t += 0.3
        s.read(reader, runs)

    @caught
    def test_a_stream_that_waits_for_a_verdict_refuses_reads_and_keeps_a_new_write_waiting(s, bug):
        writer, _, reader = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        runs = s.write(writer, 1)
        with s.fault(isolated=["n3"], dead=MEMBERS):
            for poll in range(40):
                if poll == (20 if bug else 2):
                    write = s.begin(writer, "write", writes=[[1, 1, 4]])
                s.t += 0.3
                s.call(reader, "read", "ARBITER_UNAVAILABLE" if poll > 14 else "TIMED_OUT", cells=4096)
        s.add("end", outcome="OK", **write)
        s.read(reader, [*runs, [1, 1, 0, 4]])

    @caught
    def test_a_sharer_that_was_cut_off_reads_on_and_gets_no_saved_bytes(s, bug):
        writer, readers = s.end("w", "n0", True), [s.end("a", "n1"), s.end("b", "n1")]
        s.copies("n2", "n3")
        runs = s.write(writer, 3)
        with s.fault(isolated=["n1"]):
            s.t += 4.5
            for reader in readers:
                s.call(reader, "read", "CUT_OFF", cells=4)
            s.t += 4
        s.t += 2
        for run in [] if bug else runs:
            s.read(readers[0], [run])
        s.call(readers[0], "read", "LOST", cells=4)

    @caught
    def test_a_sharer_gets_more_overtaken_bytes_than_its_refused_read_had_asked_for(s, bug):
        writer, away, other = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n2", "n3")
        *early, last = s.write(writer, 3)
        with s.fault(isolated=["n1"]):
            read = s.begin(away, "read", cells=sum(run[3] for run in early) - bug)
            s.t += 4.5
            s.add("end", outcome="CUT_OFF", **read)
            s.read(other, [last])
        s.t += 2
        for run in early:
            s.read(away, [run])
        s.call(away, "read", "LOST", cells=4)

    @caught
    def test_a_sharer_that_was_cut_off_reads_on_and_never_gets_what_another_has_read_past(s, bug):
        s.overtake_a_sharer_that_is_cut_off(gets_its_bytes=not bug)

    @caught
    def test_an_end_is_clean_before_a_sharer_that_was_cut_off_has_its_bytes(s, bug):
        writer, other, refused = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        kept = s.overtake(writer, other, refused)
        s.call(writer, "close", "OK")
        s.call(other, "read", "END" if bug else "WRITER_LOST", cells=4096)
        s.read(refused, kept)

    @caught
    def test_an_end_shows_a_loss_for_a_sharer_that_died_long_after_its_last_read(s, bug):
        writer, other, victim = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        s.read(victim, s.write(writer, 1))
        s.t += 3 * bug
        s.suffer(6, dead=["n2"])
        s.call(writer, "close", "OK")
        s.call(other, "read", "WRITER_LOST", cells=4096)

    @caught
    def test_bytes_are_said_to_be_skipped_though_only_a_writer_has_died(s, bug):
        writer, other, victim = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n1", "n3")
        s.read(victim, s.write(writer, 1))
        s.suffer(6, dead=["n0" if bug else "n2"])
        if not bug:
            s.call(writer, "close", "OK")
        s.call(other, "read", "SKIPPED", cells=4096)

    @caught
    def test_the_bytes_of_a_refused_read_go_to_a_sharer_on_another_node(s, bug):
        taker = s.end("c", "n4" if bug else "n2")
        s.read(taker, s.overtake(s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")))

    @caught
    def test_those_bytes_are_left_to_a_recovery_after_the_end(s, bug):
        writer, other, passed = s.overtake_a_sharer_that_is_cut_off(gets_its_bytes=not bug)
        s.call(writer, "close", "OK")
        s.call(other, "read", "END", cells=4096)
        if bug:
            s.call(other, "recover", "OK", {"runs": passed, "maybe": True})

    @caught
    def test_a_sharer_gets_overtaken_bytes_that_were_written_long_after_its_refusal(s, bug):
        writer, away, other = s.end("w", "n0", True), s.end("a", "n1"), s.end("b", "n2")
        s.copies("n2", "n3")
        early = None if bug else s.write(writer, 1)
        with s.fault(isolated=["n1"]):
            read = s.begin(away, "read", cells=4)
            s.t += 4.5
            s.add("end", outcome="CUT_OFF", **read)
        s.t += 60
        early = early or s.write(writer, 1)
        s.read(other, s.write(writer, 1))
        s.read(away, early)

    @caught
    def test_a_mailboxs_poll_hangs_after_the_death_of_its_last_sender(s, bug):
        _, reader = s.end("w", "n0", True), s.end("r", "n1", messages=True)
        with s.fault(dead=["n0"]):
            s.t += 6
            poll = s.begin(reader, "read", cells=0)
            s.t += 5.1 if bug else 0.6
            s.add("end", outcome="TIMED_OUT", **poll)

    @caught
    def test_a_read_that_begins_when_a_loss_is_due_is_slow_to_fail(s, bug):
        _, reader = s.end("w", "n0", True), s.end("r", "n1")
        with s.fault(dead=["n0"]):
            s.t += 6
            read = s.begin(reader, "read", cells=4096)
            s.t += 0.6 if bug else 0.4
            s.add("end", outcome="WRITER_LOST", **read)

    @caught
    def test_a_gap_is_put_down_to_a_fault_that_struck_just_after_a_move(s, bug):
        cut_off_after_a_move(s, slice(1 if bug else 0, 3))

    @caught
    def test_the_last_bytes_are_lost_to_a_fault_that_struck_just_after_a_move(s, bug):
        cut_off_after_a_move(s, slice(0, 2 if bug else 3))

    @caught
    def test_a_pause_that_the_stream_outlived_by_a_minute_excuses_a_lost_writer(s, bug):
        writer, reader = s.end("w", "n0", True), s.end("r", "n1")
        s.suffer(1.6, paused=["n1"])
        s.t += 60
        s.read(reader, s.write(writer, 10))
        s.call(writer, "close", "OK")
        s.call(reader, "read", "WRITER_LOST" if bug else "END", cells=4096)

    @caught
    def test_a_clean_end_comes_while_a_writer_that_has_yet_to_write_is_open(s, bug):
        writer, reader = s.end("w", "n0", True), s.end("r", "n1")
        if not bug:
            s.call(writer, "close", "OK")
        s.call(reader, "read", "END", cells=4096)

    @caught
    def test_a_reader_that_polls_is_turned_away_from_saved_bytes_for_a_minute(s, bug):
        writer, reader = s.end("w", "n0", True), s.end("r", "n1")
        runs = s.write(writer, 1)
        for _ in range(200 if bug else 0):
            s.call(reader, "read", "TIMED_OUT", cells=4096)
            s.t += 0.3
        s.read(reader, runs)

    @caught
    def test_a_reader_that_polls_hears_nothing_of_its_writers_death_for_a_minute(s, bug):
        _, reader = s.end("w", "n0", True), s.end("r", "n1")
        with s.fault(dead=["n0"]):
            for _ in range(200 if bug else 14):
                s.call(reader, "read", "TIMED_OUT", cells=4096)
                s.t += 0.3
            s.call(reader, "read", "WRITER_LOST", cells=4096)

    @caught
    def test_serve_refuses_clients_for_good_after_one_short_pause_of_its_node(s, bug):
        s.suffer(1.6, paused=["n10"])
        s.t += 60
        echo = {"outcome": "ECONNREFUSED", "got": 0} if bug else {"outcome": "END", "got": 8}
        visit = {"name": "n11.1", "door": "n11", "last": True, "began": s.t, "sent": 8, "same": True}
        s.add("visit", wait=[s.t, s.t], **visit, **echo)

    @caught
    def test_a_move_to_a_node_that_restarted_a_minute_ago_fails_in_its_restore(s, bug):
        s.end("r", "n1")
        s.suffer(6, dead=["n2"])
        s.t += 60
        result = (
            {"outcome": "Refused", "why": "RestoreFailed"} if bug else {"outcome": "Completed", "why": None}
        )
        s.add("move", actor="r", source="n1", target="n2", began=s.t, **result)

    @caught
    def test_a_move_across_a_partition_loses_a_writer_though_its_source_had_the_arbiter(s, bug):
        lose_a_writer_to_a_move(s, arbiter=MEMBERS if bug else [])

    @caught
    def test_a_move_that_had_not_been_sealed_loses_a_writer(s, bug):
        lose_a_writer_to_a_move(s, arbiter=[], is_sealed=not bug)

    @unittest.expectedFailure
    def test_a_move_whose_seal_is_not_on_record_loses_a_writer(self) -> None:
        """A blind spot: a process that ends no call passes for sealed, though it may be idle or wrongly frozen."""
        s = Script()
        lose_a_writer_to_a_move(s, arbiter=[])
        self.assertTrue(s.findings(), "the broken round was let through")

    @caught
    def test_a_move_that_began_in_the_partition_loses_a_writer(s, bug):
        lose_a_writer_to_a_move(s, arbiter=[], delay=1 if bug else -0.1)

    @caught
    def test_a_move_is_refused_for_the_verdict_of_a_stream_that_its_process_has_closed(s, bug):
        s.refuse_move_for_want_of_a_verdict(has_closed=bug)

    @caught
    def test_a_move_is_refused_for_the_verdict_of_a_stream_with_no_saved_bytes(s, bug):
        s.refuse_move_for_want_of_a_verdict(has_bytes=not bug)

    @caught
    def test_a_move_is_refused_for_a_verdict_long_after_the_arbiter_is_back(s, bug):
        s.refuse_move_for_want_of_a_verdict(is_over=bug)

    def test_a_new_name_that_waits_for_a_lease_is_reported_and_only_that_is_known(self) -> None:
        for seconds, is_kept, is_known in (6, False, True), (6, True, False), (14, False, False):
            s = Script()
            opener = s.end("r", "n1")
            s.add("role", node="n2", role="Name", of="fifo", took=is_kept)
            s.suffer(1, dead=MEMBERS)
            s.t += seconds
            s.call(opener, "open", "ARBITER_UNAVAILABLE", name="fifo", hold=None)
            self.assertEqual(not s.findings(), is_known)
            self.assertTrue(rules.check(Round(s.events)))
