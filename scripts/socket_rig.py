"""What `real-sockets` and `bench-sockets` share: clusters, servers and clients of an ordinary user's.

Each case runs in network and pid namespaces of its own, so that it reaches nothing else and leaves
nothing behind. DRIFTLINE names the binary; without it a release is built.
"""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time

ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
USER = 65534
PATIENCE_S = 600

# One worker process, which answers with 1 KiB on port 8000 and keeps all its files in TMPDIR.
NGINX = """cd ${TMPDIR:-.} && cat >nginx.conf <<END && exec nginx -p $PWD -c nginx.conf -e stderr
daemon off; pid nginx.pid; worker_rlimit_nofile 4096;
events { worker_connections 4000; }
http {
    access_log off; keepalive_requests 100000000;
    client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
    server { listen 8000; location / { return 200 "$(printf %01024d 0)"; } }
}
END"""


def as_user(*command, **more):
    here = os.getcwd()
    environment = {"PATH": "/usr/local/bin:/usr/bin:/usr/sbin:/bin", "HOME": here, "DRIFTLINE_DIR": f"{here}/cluster"}
    environment |= more.pop("env", {})
    return subprocess.Popen(command, env=environment, user=USER, group=USER, extra_groups=[], **more)


def output(*command):
    job = as_user(*command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    said, complaint = job.communicate()
    assert job.returncode == 0, f"{command}: {said}{complaint}"
    return said


@contextlib.contextmanager
def serving(port, *command):
    """A server outside the cluster."""
    server = as_user(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not is_open(port):
        assert server.poll() is None, f"{command} has ended"
        time.sleep(0.05)
    yield
    server.terminate()
    server.wait()


def is_open(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def wrk(address, seconds, headers):
    """Returns the requests in all and in a second, and the longest wait. Any error is a failure."""
    said = output("wrk", "-t2", "-c64", f"-d{seconds}s", "--timeout", "30s", *headers, f"http://{address}/")
    assert "Socket errors" not in said and "Non-2xx" not in said, said
    find = lambda pattern: re.search(pattern, said)[1]
    return int(find(r"(\d+) requests in")), float(find(r"Requests/sec:\s+(\S+)")), find(r"Latency\s+\S+\s+\S+\s+(\S+)")


class Cluster:
    """Its nodes are root's. Commands join through the first, which so has their doors."""

    def __init__(self, nodes):
        self.run("up", "--nodes", str(nodes), "--users", "everyone", "--detach")
        self.pids = {it["name"]: it["pid"] for it in json.loads(self.run("nodes", "--json").stdout)}

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.run("down", check=False)

    def run(self, *arguments, check=True):
        done = subprocess.run(["./driftline", "--dir", "cluster", *arguments], capture_output=True, text=True)
        assert done.returncode == 0 or not check, done.stderr
        return done

    def processes(self):
        return json.loads(self.run("ps", "--json", check=False).stdout or "[]")

    def kill(self, node):
        os.kill(self.pids[node], signal.SIGKILL)

    def start(self, *arguments, **more):
        first = {"DRIFTLINE_SOCKET": os.path.abspath("cluster/sockets/n0.clients")}
        return as_user("./driftline", "run", *arguments, env=first, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **more)

    @contextlib.contextmanager
    def serve(self, workers, port, line, *flags):
        """The service has an `address`, and the `freezes` of its moves so far, in milliseconds."""
        command = ["serve", "--verbose", "--listen", "127.0.0.1:0", "--workers", str(workers), "--port", str(port)]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        service = as_user("./driftline", *command, *flags, "--", "bash", "-c", line, **pipes)
        service.freezes, said = [], []

        def listen():
            for line in service.stderr:
                if move := re.search(r"frozen for ([\d.]+) ms", line):
                    service.freezes.append(float(move[1]))
                elif re.search(r"stays on|was lost|error|alert", line):
                    said.append(line)

        threading.Thread(target=listen, daemon=True).start()
        service.address = service.stdout.readline().strip()
        try:
            assert service.address, "the service has not started"
            yield service
        finally:
            sys.stderr.writelines(f"    {line[-200:]}" for line in dict.fromkeys(said))
            service.terminate()
            service.wait()
        assert not any("was lost" in line for line in said), "a worker was lost"


def main(cases):
    """Runs the cases that the arguments name, or all. Each has a function, and what that `need`s."""
    names = [it for it in sys.argv[1:] if not it.startswith("--")] or list(cases)
    flags = [it for it in sys.argv[1:] if it.startswith("--")]
    if "--inside" in flags:
        subprocess.run("ip link set lo up".split(), check=True)
        began = time.monotonic()
        story = cases[names[0]][0]()
        return print(f"{names[0]:16}{time.monotonic() - began:5.0f} s  {story}")
    needs = " ".join(cases[name][1] for name in names)
    subprocess.run(["bash", "-c", f". scripts/setup.sh && need {needs}", "scripts/setup.sh"], cwd=ROOT, check=True)
    if "DRIFTLINE" not in os.environ:
        subprocess.run(["cargo", "build", "--quiet", "--release", "-p", "driftline"], cwd=ROOT, check=True)
    apart = ["timeout", "--signal=KILL", str(PATIENCE_S), "unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    failed = []
    for name in names:
        with tempfile.TemporaryDirectory() as directory:
            shutil.copy(os.environ.get("DRIFTLINE", f"{ROOT}/target/release/driftline"), f"{directory}/driftline")
            os.chown(directory, USER, USER)
            os.chmod(directory, 0o755)
            script = [sys.executable, "-B", os.path.abspath(sys.argv[0]), "--inside", *flags, name]
            if subprocess.run([*apart, *script], cwd=directory).returncode != 0:
                failed.append(name)
    sys.exit(f"failed: {' '.join(failed)}" if failed else 0)
