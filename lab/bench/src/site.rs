//! Where a run's nodes are: in a cluster of its own on this machine, or on a fleet of others.

use std::io;
use std::net::IpAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use driftline_cluster::ZONES;
use driftline_faults::Cluster;
use driftline_node::control::{Client, Incoming, Request, RequestId};

use crate::BenchError;
use crate::machines::{self, Fleet};
use crate::overload::{Overload, Watcher};

#[derive(Clone)]
pub enum Site {
    Here(Arc<Cluster>, Arc<Watcher>),
    Machines(Arc<Fleet>),
}

/// A control connection to one node. Nothing on it blocks.
pub enum Line {
    Here(Client),
    Far(Box<machines::Line>),
}

impl Site {
    pub fn connect(&self, node: u32) -> Result<Line, BenchError> {
        Ok(match self {
            Self::Here(cluster, _) => {
                Line::Here(Client::connect(&cluster.node(node as usize).socket)?)
            }
            Self::Machines(fleet) => Line::Far(Box::new(fleet.connect(node)?)),
        })
    }

    pub fn ip(&self, node: u32) -> IpAddr {
        match self {
            Self::Here(cluster, _) => cluster.node(node as usize).ip.into(),
            Self::Machines(fleet) => fleet.span().machines[self.zone(node) as usize].ip(),
        }
    }

    pub fn zone(&self, node: u32) -> u32 {
        match self {
            Self::Here(..) => node % ZONES as u32,
            Self::Machines(fleet) => fleet.span().machine_of(node as usize) as u32,
        }
    }

    /// Nodes with a lower number than this share their faults with a member of the arbiter.
    pub fn members(&self) -> u32 {
        match self {
            Self::Here(cluster, _) => cluster.member_nodes().end as u32,
            Self::Machines(fleet) => fleet.span().members() as u32,
        }
    }

    /// The nodes that have come back, since the last call, from a fault that was not ours.
    pub fn take_returned(&self) -> Result<Vec<u32>, BenchError> {
        match self {
            Self::Here(..) => Ok(Vec::new()),
            Self::Machines(fleet) => fleet.take_ready(),
        }
    }

    /// The overloads that have been found since the last call.
    pub fn take_overloads(&self) -> Vec<Overload> {
        match self {
            Self::Here(_, watcher) => watcher.take(),
            Self::Machines(fleet) => fleet.take_overloads(),
        }
    }

    pub fn cluster(&self) -> Option<&Cluster> {
        match self {
            Self::Here(cluster, _) => Some(cluster),
            Self::Machines(_) => None,
        }
    }
}

impl Line {
    pub fn send(&mut self, request: Request) -> RequestId {
        match self {
            Self::Here(client) => client.send(request),
            Self::Far(line) => line.send(request),
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        match self {
            Self::Here(client) => client.flush().map_err(io::Error::other),
            Self::Far(line) => line.flush(),
        }
    }

    pub fn receive(&mut self) -> io::Result<Option<Incoming>> {
        match self {
            Self::Here(client) => client.receive().map_err(io::Error::other),
            Self::Far(line) => line.receive(),
        }
    }
}

impl AsRawFd for Line {
    fn as_raw_fd(&self) -> RawFd {
        match self {
            Self::Here(client) => client.as_raw_fd(),
            Self::Far(line) => line.as_raw_fd(),
        }
    }
}
