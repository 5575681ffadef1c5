//! Real daemons, each on a thread and a loopback address of its own, that share only their sockets.

#![allow(dead_code)]

mod cluster;
mod control;
mod doors;
mod heap;
mod links;
mod programs;
mod streams;
