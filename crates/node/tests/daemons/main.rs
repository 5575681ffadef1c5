//! Real daemons, each on a thread and a loopback address of its own, that share only their sockets.

mod cluster;
mod control;
mod crowds;
mod doors;
mod drains;
mod heap;
mod links;
mod overload;
mod peers;
mod programs;
mod streams;
