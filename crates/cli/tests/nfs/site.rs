//! Two nodes that each have a mount of one export, and so a cache of their own, as two machines have.

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{PermissionsExt, chown};
use std::process::{Child, ChildStdout, Command, Stdio};

use tempfile::TempDir;

use crate::sandbox::{Sandbox, eventually};

/// The user reaches the export only by a supplementary group, and the server takes root for nobody.
const AS_USER: [&str; 4] = ["setpriv", "--reuid=2000", "--regid=2000", "--groups=3000"];
const GROUP: u32 = 3000;

/// The first test starts the server. To that all mounts are one client, so it would never recall a delegation. It is to give none.
const SERVE: &str = "
test -d /kit || exit; test -d /nfs && exit
export PATH=/kit/usr/sbin:$PATH LD_LIBRARY_PATH=/kit/usr/lib/x86_64-linux-gnu:/kit/lib/x86_64-linux-gnu
echo user:x:2000:2000::/: | cat /etc/passwd - >/run/passwd && mount --bind /run/passwd /etc/passwd &&
echo project:x:3000:user | cat /etc/group - >/run/group && mount --bind /run/group /etc/group &&
mkdir /srv /nfs && mount -t tmpfs -o mode=755 none /srv && mount -t nfsd none /proc/fs/nfsd &&
echo 0 >/proc/sys/fs/leases-enable && touch /var/lib/nfs/etab && exportfs -i -o rw,fsid=0,no_subtree_check 127.0.0.1:/srv &&
rpc.mountd -N 3 && rpc.nfsd -N 3 --grace-time 10";
/// By default, attributes are trusted for 60 s only once a file has long been unchanged. The first 3 s would
/// run out during a move.
const MOUNT: &str = r#"mount -i -t nfs4 -o vers=4.2,addr=127.0.0.1,clientaddr=127.0.0.1,nosharecache,actimeo=60 \
"127.0.0.1:/$0" /nfs && exec "$@""#;
const PRELUDE: &str = "import mmap, os, sys\ndef pause(): print('ready', flush=True); input()\n";

pub struct Site {
    nodes: Vec<(&'static str, Killed)>,
    sandbox: Sandbox,
    _export: TempDir,
}

/// A Python program that works in the export, and waits at each `pause()`.
pub struct Stage<'a> {
    sandbox: &'a Sandbox,
    run: Child,
    output: BufReader<ChildStdout>,
}

/// A process that is killed when this is dropped.
pub struct Killed(Child);

impl Site {
    pub fn new() -> Self {
        let status = Command::new("flock").args(["--close", "/run", "sh", "-c", SERVE]).status();
        assert!(status.unwrap().success(), "these tests run only under scripts/test-in-vm");
        let (sandbox, export) = (Sandbox::new(), TempDir::new_in("/srv").unwrap());
        chown(&export, None, Some(GROUP)).unwrap();
        fs::set_permissions(&export, Permissions::from_mode(0o770)).unwrap();
        fs::set_permissions(sandbox.path(), Permissions::from_mode(0o755)).unwrap();
        // Its one node shares everything, so it only lends its arbiter and hosts the commands.
        sandbox.ok("up --detach --nodes 1 --users everyone");
        sandbox.ok("cordon n0");
        sandbox.ok("certs --out cluster/pki a b");
        let nodes = ["a", "b"].map(|name| (name, start_node(&sandbox, &export, name))).into();
        Self { nodes, sandbox, _export: export }
    }

    pub fn start(&self, code: &str) -> Stage<'_> {
        self.sandbox.write("case.py", &format!("{PRELUDE}{code}"));
        let line = format!("exec /usr/bin/python3 {}/case.py", self.sandbox.path().display());
        let mut command = self.as_user_on("a", r#"exec "$@""#);
        wrap(&mut command, self.sandbox.command("run").arg(line));
        let mut run = command.spawn().unwrap();
        let output = BufReader::new(run.stdout.take().unwrap());
        Stage { sandbox: &self.sandbox, run, output }
    }

    /// Runs a script on the machine of `a`, where `build` is a make whose recipes run on `b`.
    #[track_caller]
    pub fn build_on_a(&self, script: &str) {
        let model = self.sandbox.command("");
        let build = r#"shell=$1; build() { make -s SHELL="$shell" </dev/null; }"#;
        let mut shell = self.as_user_on("a", &format!("set -e; {build}\n{script}"));
        wrap(&mut shell, &model);
        shell.env("DRIFTLINE_SOCKET", self.sandbox.path().join("cluster/sockets/a.clients"));
        assert!(shell.status().unwrap().success());
    }

    /// A shell on that node's machine, which stays once it has run the script.
    pub fn keep_running_on(&self, node: &str, script: &str) -> Killed {
        let mut shell =
            self.as_user_on(node, &format!("{script} && echo ready && read _")).spawn().unwrap();
        await_ready(&mut BufReader::new(shell.stdout.as_mut().unwrap()));
        Killed(shell)
    }

    fn as_user_on(&self, node: &str, script: &str) -> Command {
        let (_, Killed(node)) = self.nodes.iter().find(|it| it.0 == node).unwrap();
        let mut command = Command::new("nsenter");
        command.arg(format!("--mount=/proc/{}/ns/mnt", node.id())).args(AS_USER);
        command.args(["sh", "-c", &format!("cd /nfs && {script}"), "sh"]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command
    }
}

impl Stage<'_> {
    /// At its next pause, unless it is there already.
    #[track_caller]
    pub fn move_to(&mut self, node: &str) {
        let (id, place) = self.await_pause();
        if place != node {
            self.sandbox.ok(&format!("move {id} --to {node}"));
        }
        self.go_on();
    }

    #[track_caller]
    pub fn stay_away_from(&mut self, node: &str, reason: &str) {
        let (id, _) = self.await_pause();
        self.sandbox.fails(&format!("move {id} --to {node}"), 1, &[reason]);
        self.go_on();
    }

    #[track_caller]
    pub fn finish(mut self) {
        assert!(self.run.wait().unwrap().success());
    }

    /// Returns its id and its node.
    fn await_pause(&mut self) -> (String, String) {
        await_ready(&mut self.output);
        let all = self.sandbox.list("ps");
        let it = all.iter().find(|it| it["command"].as_str().unwrap().starts_with("exec")).unwrap();
        ["id", "node"].map(|field| it[field].as_str().unwrap().to_owned()).into()
    }

    fn go_on(&mut self) {
        self.run.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
    }
}

impl Drop for Killed {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

fn start_node(sandbox: &Sandbox, export: &TempDir, name: &str) -> Killed {
    let arbiter = sandbox.json("status")["arbiter"][0]["address"].as_str().unwrap().to_owned();
    let node = sandbox.command(&format!(
        "node --name {name} --listen 127.0.0.1:0 --arbiter {arbiter} --users everyone \
         --shared-paths /nfs,/tmp --same-paths /usr,/etc,/kit,/mnt --cacert cluster/pki/ca.pem \
         --cert cluster/pki/{name}.pem --key cluster/pki/{name}.key"
    ));
    let mut command = Command::new("unshare");
    command.args(["--mount", "sh", "-c", MOUNT]).arg(export.path().file_name().unwrap());
    wrap(&mut command, &node);
    let node = Killed(command.current_dir(sandbox.path()).stderr(Stdio::null()).spawn().unwrap());
    eventually("the node to join", || {
        sandbox.list("nodes").iter().any(|node| node["name"] == name && node["state"] == "up")
    });
    node
}

fn wrap(outer: &mut Command, inner: &Command) {
    outer.arg(inner.get_program()).args(inner.get_args());
    outer.envs(inner.get_envs().map(|(name, value)| (name, value.unwrap())));
}

#[track_caller]
fn await_ready(output: &mut impl BufRead) {
    let mut line = String::new();
    output.read_line(&mut line).unwrap();
    assert_eq!(line, "ready\n");
}
