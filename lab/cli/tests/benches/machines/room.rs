//! Machines made of namespaces: each has a network of its own, a cable to one switch, and a clock
//! that is hours off. The bench runs on the switch. None of it needs root.

use std::fs;
use std::process::{Child, Command, Stdio};

use crate::benched::Turn;
use crate::sandbox::{Sandbox, eventually, text};

const PORT: u16 = 7500;
const SWITCH: &str = "10.9.0.254";

/// The sandbox ends every process in it.
pub struct Room {
    pub sandbox: Sandbox,
    switch: Child,
    /// What holds each machine's network, and its agent.
    machines: Vec<(Child, Child)>,
    boots: u64,
    _turn: Turn,
}

impl Room {
    pub fn new(machines: usize) -> Self {
        let (_turn, sandbox) = (Turn::await_free_cores(), Sandbox::new());
        sandbox.ok("certs --out pki bench");
        let switch = hold(shell(&sandbox, None, "exec unshare --map-root-user --net sleep 1h"));
        let mut room = Self { sandbox, switch, machines: Vec::new(), boots: 0, _turn };
        room.on_switch(&format!(
            "ip link set lo up; ip link add switch up type bridge; ip addr add {SWITCH}/24 dev switch"
        ));
        for machine in 0..machines {
            let network = hold(room.command(&room.switch, "exec unshare --net sleep 1h"));
            room.on_switch(&format!(
                "ip link add cable{machine} up master switch type veth peer name eth0 netns {}",
                network.id()
            ));
            let ip = Self::ip(machine);
            let up =
                format!("ip link set lo up; ip link set eth0 up; ip addr add {ip}/24 dev eth0");
            succeed(room.command(&network, &up));
            let agent = room.start_agent(&network, machine);
            room.machines.push((network, agent));
        }
        room
    }

    pub fn bench(&self, arguments: &str) -> Command {
        let machines = (0..self.machines.len()).map(|it| format!("{}:{PORT}", Self::ip(it)));
        let machines = machines.collect::<Vec<_>>().join(",");
        let script = format!("exec \"$0\" bench workload.toml --machines {machines} {arguments}");
        self.command(&self.switch, &script)
    }

    /// Its cable goes first, so that nothing is closed in good order.
    pub fn cut_power(&mut self, machine: usize) {
        self.on_switch(&format!("ip link set cable{machine} down"));
        let (_, agent) = &mut self.machines[machine];
        agent.kill().and_then(|()| agent.wait()).unwrap();
    }

    pub fn wipe_disk(&self, machine: usize) {
        let dir = self.sandbox.path().join(format!("m{machine}"));
        eventually("the disk is empty", || fs::remove_dir_all(&dir).is_ok());
    }

    pub fn restore_power(&mut self, machine: usize) {
        let (network, _) = self.machines.remove(machine);
        let agent = self.start_agent(&network, machine);
        self.machines.insert(machine, (network, agent));
        self.on_switch(&format!("ip link set cable{machine} up"));
    }

    pub fn partition(&self, machine: usize) {
        let rules = format!(
            "nft 'add table ip cut
            add chain ip cut in {{ type filter hook input priority 0; }}
            add chain ip cut out {{ type filter hook postrouting priority 0; }}
            add rule ip cut in iif eth0 ip saddr != {SWITCH} drop
            add rule ip cut out oif eth0 ip daddr != {SWITCH} drop'"
        );
        succeed(self.command(&self.machines[machine].0, &rules));
    }

    pub fn heal(&self, machine: usize) {
        succeed(self.command(&self.machines[machine].0, "nft delete table ip cut"));
    }

    fn ip(machine: usize) -> String {
        format!("10.9.0.{}", machine + 1)
    }

    /// Each start's clock is an hour further ahead.
    fn start_agent(&mut self, network: &Child, machine: usize) -> Child {
        self.boots += 1;
        let (ahead_s, log) = (3_600 * self.boots, format!("boot{}.log", self.boots));
        let script = format!(
            "exec unshare --time --monotonic {ahead_s} --kill-child \
             \"$0\" machine --listen 0.0.0.0:{PORT} --pki pki --dir m{machine} 2>{log}"
        );
        let agent = self.command(network, &script).spawn().unwrap();
        let said = || fs::read_to_string(self.sandbox.path().join(&log)).unwrap_or_default();
        eventually("the agent speaks", || said().ends_with('\n'));
        assert!(said().contains("waiting"), "{}", said());
        agent
    }

    fn on_switch(&self, script: &str) {
        succeed(self.command(&self.switch, script));
    }

    fn command(&self, network: &Child, script: &str) -> Command {
        shell(&self.sandbox, Some(network), script)
    }
}

/// `$0` is the binary.
fn shell(sandbox: &Sandbox, network: Option<&Child>, script: &str) -> Command {
    let mut command = Command::new("nsenter");
    if let Some(holder) = network {
        command.args(["--user", "--net", "--preserve-credentials", "-t", &holder.id().to_string()]);
    }
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap());
    command.args(["sh", "-ec", script, crate::sandbox::BINARY]);
    command.current_dir(sandbox.path()).env("TMPDIR", sandbox.path()).env("PATH", path);
    command.stdin(Stdio::null());
    command
}

/// Returns once the command has made its namespaces, and sleeps in them.
fn hold(mut command: Command) -> Child {
    let mut holder = command.spawn().unwrap();
    eventually("the namespace is made", || {
        assert_eq!(holder.try_wait().unwrap(), None, "user namespaces must be allowed");
        fs::read(format!("/proc/{}/comm", holder.id())).unwrap() == b"sleep\n"
    });
    holder
}

#[track_caller]
fn succeed(mut command: Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", text(&output.stderr));
}
