//! What the threads of a fleet have in common.

use std::io;
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use driftline_cluster::Span;
use driftline_pki::Authority;
use rustls::ClientConfig;

use super::prober;
use super::protocol::{Key, Setup};
use super::wire::Wire;
use crate::BenchError;
use crate::clock::{MILLISECOND, Nanos, now};
use crate::overload::Overload;

pub(super) const NAP: Nanos = 50 * MILLISECOND;

/// What the fleet's threads have in common.
pub(super) struct Shared {
    pub archive: PathBuf,
    pub finishing: AtomicBool,
    pub span: Span,
    pub key: Key,
    pub tls: Arc<ClientConfig>,
    pub machines: Vec<Machine>,
    /// A machine's nodes are ready, or it has failed.
    pub news: Mutex<Vec<(usize, Result<(), String>)>>,
    pub overloads: Mutex<Vec<Overload>>,
}

#[derive(Default)]
pub(super) struct Machine {
    pub heard: AtomicU64,
    pub up: AtomicBool,
    pub lines: Mutex<Vec<TcpStream>>,
}

impl Shared {
    pub fn add_overloads(&self, overloads: Vec<Overload>) {
        let known = overloads.into_iter().filter(|it| (it.node as usize) < self.span.nodes);
        lock(&self.overloads).extend(known);
    }

    pub fn dial(&self, machine: usize) -> io::Result<Wire> {
        Wire::connect(self.span.machines[machine], &self.tls)
    }

    /// When the machine's last probe came.
    pub fn heard(&self, machine: usize) -> Nanos {
        self.machines[machine].heard.load(Ordering::Relaxed)
    }

    pub fn is_up(&self, machine: usize) -> bool {
        self.machines[machine].up.load(Ordering::Relaxed)
    }

    pub fn post(&self, machine: usize, news: Result<(), String>) {
        self.machines[machine].up.store(news.is_ok(), Ordering::Relaxed);
        lock(&self.news).push((machine, news));
    }

    /// A machine without power closes nothing, so we do, and the harness sees its nodes die.
    pub fn hang_up(&self, machine: usize) {
        self.machines[machine].up.store(false, Ordering::Relaxed);
        for line in lock(&self.machines[machine].lines).drain(..) {
            let _ = line.shutdown(Shutdown::Both);
        }
    }

    pub fn setup(
        &self,
        machine: usize,
        authority: &Authority,
        probe_port: u16,
    ) -> Result<Setup, BenchError> {
        let issue = |name: String| {
            authority.issue(&name, &[]).map(|it| [it.ca_pem, it.certificate_pem, it.key_pem])
        };
        let credentials = self.span.names(machine).map(issue).collect::<Result<_, _>>()?;
        let Span { machines, nodes } = self.span.clone();
        Ok(Setup {
            key: self.key,
            machines,
            machine,
            nodes,
            probe_port,
            credentials,
            resumed: None,
        })
    }

    pub fn answer(&self, probes: &UdpSocket) -> io::Result<()> {
        if let Some((probe, from)) = prober::receive(probes, self.key, NAP)?
            && let Some(machine) = self.machines.get(probe.from)
        {
            let time = now();
            prober::answer(probes, probe, from, time);
            machine.heard.store(time, Ordering::Relaxed);
        }
        Ok(())
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
