"""A cluster started as the README starts one on real machines, and the means to harm it.

The caller is in a network namespace and a process namespace of its own, so the packet filter
touches nobody else, and nothing outlives the audit.
"""

import contextlib
import ctypes
import itertools
import os
import shutil
import signal
import subprocess

import driftline

from .control import Control
from .record import now, wait_until

NODES = [f"n{index}" for index in range(12)]
MEMBERS = [f"a{index}" for index in range(3)]
EVERYONE = NODES + MEMBERS
#: Lets every user in, with the least quota that a node accepts.
QUOTAS = ["--users=everyone", "--quota-memory=16MiB"]
#: Links shrink their packets to about 1,100 bytes when larger ones vanish, so a higher limit would cut nothing.
_LARGE = "ip length > 1000"
#: Which packets a cut drops: all, or what a wrong firewall, a wrong MTU or a bad cable would.
_PACKETS = {
    None: [""],
    # The datagrams of links have the first bit of their payload set, and large ones test a path for them.
    "links": ["ip protocol tcp", "meta l4proto udp @th,64,8 >= 0x80", _LARGE],
    "udp": ["ip protocol udp"],
    "large": [_LARGE],
    "some": ["numgen random mod 100 < 30"],
    "few": ["numgen random mod 100 < 5"],
}
#: On x86-64, which CRIU needs anyway.
_SETRESUID = 117


def ip(name):
    return f"127.9.{1 if name in NODES else 2}.{int(name[1:]) + 1}"


def zone(node):
    return f"z{NODES.index(node) % 4}"


class Machines:
    def __init__(self, binary, directory, user):
        #: Whose the cast is.
        self.user = user
        self.binary, self._directory = binary, directory
        self.helper = f"{binary}-audit"
        self._running, self._flags = {}, sorted(QUOTAS) if user else []
        #: The name of every daemon that was ever started, by its pid.
        self.daemons = {}
        self._stopped, self._cuts = {}, itertools.count()
        # A node refuses a directory in which every user may write, and under --user the umask is 0.
        os.makedirs(directory, 0o755)
        os.makedirs(f"{directory}/logs")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        _nft("add table ip audit")
        certs = [binary, "certs", "--out", f"{directory}/pki", "arbiter", *NODES]
        subprocess.run(certs, check=True, capture_output=True)
        self.start()

    @property
    def directory(self) -> str:
        return self._directory

    def control(self, node):
        return Control(self.helper, f"{self._directory}/sockets/{node}")

    def client_socket(self, node):
        return f"{self._directory}/sockets/{node}.clients"

    def log(self, name):
        return f"{self._directory}/logs/{name}"

    def join(self, node):
        """A connection of the cast's user."""
        # Unlike the C library's, the kernel's own `setresuid` changes only this thread.
        become = lambda uid: ctypes.CDLL(None).syscall(_SETRESUID, -1, uid, -1)
        become(self.user)
        try:
            return driftline.connect(self.client_socket(node))
        finally:
            become(0)

    def view_of(self, nodes):
        """A cluster's directory as a machine with just these nodes would have it."""
        view = f"{self._directory}/view"
        shutil.rmtree(view, ignore_errors=True)
        os.makedirs(view, 0o755)
        os.makedirs(f"{view}/sockets", 0o755)
        for name in (node + suffix for node in nodes for suffix in ("", ".clients")):
            os.symlink(f"{self._directory}/sockets/{name}", f"{view}/sockets/{name}")
        return view

    def command(self, *words):
        """The exit status of a `driftline` command, and what it said."""
        done = subprocess.run([self.binary, *words, "--dir", self._directory], capture_output=True, text=True)
        return done.returncode, done.stderr + done.stdout

    def set_flags(self, flags):
        """Restarts the nodes, if they have others."""
        flags = sorted({*flags, *(QUOTAS if self.user else ())})
        if flags != self._flags:
            self._flags = flags
            self.kill(NODES)
            self.start()

    def await_roster(self, seconds):
        """Each node's id, once all agree on all of them; or `None`."""

        def agree():
            with contextlib.suppress(OSError):
                first, *rest = (self.control(node).roster() for node in NODES)
                return len(first) == len(NODES) and all(roster == first for roster in rest)

        return self.control(NODES[0]).roster() if wait_until(agree, seconds, 0.1) else None

    def crashed(self):
        """Those that have ended though nobody killed them."""
        gone = [name for name, process in self._running.items() if process.poll() is not None]
        return [name for name in gone if self._running.pop(name)]

    def start(self, names=EVERYONE, *, empty_disks=False):
        """Starts those that are not running."""
        for name in names:
            if name not in self._running:
                if empty_disks:
                    shutil.rmtree(f"{self._directory}/{name}", ignore_errors=True)
                with open(self.log(name), "a") as log:
                    self._running[name] = subprocess.Popen(
                        self._command(name), stdout=log, stderr=log, process_group=0, umask=0o022
                    )
                self.daemons[self._running[name].pid] = name

    def kill(self, names):
        self._signal(names, signal.SIGKILL)
        for name in names:
            if process := self._running.pop(name, None):
                process.wait()

    def terminate(self, names, seconds):
        """Zero if each has ended in good order on SIGTERM, in time."""
        self._signal(names, signal.SIGTERM)
        statuses = lambda: [self._running[name].poll() for name in names]
        return int(not wait_until(lambda: None not in statuses(), seconds) or any(statuses()))

    def stop(self, names):
        self._signal(names, signal.SIGSTOP)

    def pause(self, names):
        """Returns once they have stopped."""
        self.stop(names)
        self._stopped = dict.fromkeys(names, now()) | self._stopped
        wait_until(lambda: all(self._state(name) in "TZ" for name in names), 5, 0.0005)

    def resume(self, names):
        """Returns since when each had been paused."""
        self._signal(names, signal.SIGCONT)
        return {name: self._stopped.pop(name) for name in names if name in self._stopped}

    def await_idle(self, node):
        wait_until(lambda: self._state(node) == "S", 0.2, 0.0005)

    @contextlib.contextmanager
    def counting_full_packets(self, source, target):
        """Yields a function that says how many the source has sent to the target since it was last called."""
        chain = self._add_chain("input", [])
        match = f"ip saddr {ip(source)} ip daddr {ip(target)} meta length > 1400"
        _nft(f"add counter ip audit {chain}; add rule ip audit {chain} {match} counter name {chain}")

        def take():
            words = subprocess.check_output(["nft", f"reset counter ip audit {chain}"], text=True).split()
            return int(words[words.index("bytes") + 1]) // 1400

        yield take
        self.heal(chain)

    def drop(self, pairs, only=None):
        """Drops packets from the first to the second of each pair of lists, all at once. Returns what to `heal`."""
        rules = [
            f"ip saddr {_group(one)} ip daddr {_group(other)} {packets} drop"
            for one, other in pairs
            for packets in _PACKETS[only]
        ]
        return self._add_chain("input", rules)

    def heal(self, chain):
        _nft(f"flush chain ip audit {chain}; delete chain ip audit {chain}")

    @contextlib.contextmanager
    def ethernet(self):
        """Packets have the size that they would have on a wire, and not loopback's 64 KiB."""
        _run("ip link set lo mtu 1500 gso_max_segs 1")
        yield
        _run("ip link set lo mtu 65536 gso_max_segs 65535")

    @contextlib.contextmanager
    def uplinks(self, megabits):
        """All that a node sends to the others shares one queue of this rate, which holds a quarter of a second."""
        _run("tc qdisc add dev lo root handle 1: htb")
        rules = []
        for number, node in enumerate(NODES, start=1):
            _run(f"tc class add dev lo parent 1: classid 1:{number} htb rate {megabits}mbit quantum 1514")
            _run(f"tc qdisc add dev lo parent 1:{number} bfifo limit {megabits * 31_250}")
            rules.append(f'ip saddr {ip(node)} ip daddr {_group(EVERYONE)} meta priority set "1:{number}"')
        chain = self._add_chain("output", rules)
        yield
        self.heal(chain)
        _run("tc qdisc del dev lo root")

    def _add_chain(self, hook, rules):
        chain = f"chain{next(self._cuts)}"
        head = f"add chain ip audit {chain} {{ type filter hook {hook} priority 0; }}"
        _nft("; ".join([head, *(f"add rule ip audit {chain} {it}" for it in rules)]))
        return chain

    def seconds_kept_waiting(self):
        """How long each node has wanted a processor and had none, since it started."""
        waited = {}
        for name, process in list(self._running.items()):
            with contextlib.suppress(OSError), open(f"/proc/{process.pid}/schedstat") as figures:
                waited[name] = int(figures.read().split()[1]) / 1e9
        return waited

    def _state(self, name):
        with contextlib.suppress(KeyError, OSError), open(f"/proc/{self._running[name].pid}/stat") as figures:
            return figures.read().rpartition(")")[2].split()[0]
        return "Z"

    def _signal(self, names, number):
        for name in names:
            with contextlib.suppress(KeyError, ProcessLookupError):
                os.killpg(self._running[name].pid, number)

    def _command(self, name):
        members, pki = ",".join(f"{ip(it)}:7401" for it in MEMBERS), f"{self._directory}/pki"
        if name in MEMBERS:
            role = ["arbiter", "--listen", f"{ip(name)}:7401", "--members", members]
            role += ["--data-dir", f"{self._directory}/{name}"]
        else:
            role = ["node", "--name", name, "--zone", zone(name), "--listen", f"{ip(name)}:7400"]
            role += ["--arbiter", members, "--dir", self._directory, "--allow-root", *self._flags]
            role += ["--shared-paths=/", "--log=info,driftline::placement=debug"]
        own = f"{pki}/{name if name in NODES else 'arbiter'}"
        keys = ["--cacert", f"{pki}/ca.pem", "--cert", f"{own}.pem", "--key", f"{own}.key"]
        return [self.binary, *role, *keys]


def _group(names):
    return "{ " + ", ".join(map(ip, names)) + " }"


def _run(command):
    subprocess.run(command.split(), check=True)


def _nft(commands):
    subprocess.run(["nft", commands], check=True)
