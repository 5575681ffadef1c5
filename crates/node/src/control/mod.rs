//! The node's side of the control API: the server, and who may ask what. The messages are in
//! `driftline_api::control`.

mod rights;
mod server;

pub(crate) use driftline_api::control::*;
pub(crate) use rights::Right;
pub(crate) use server::{Asker, Departing, Notice, Server};
