//! What each of a client's calls does with the name in it.

use driftline_core::{Direction, Request};

use crate::users::{Owner, Use, Users};

/// Puts the name as the core is to have it, if the user may use it so.
pub(super) fn resolve(users: &Users, user: &Owner, request: &mut Request) -> Result<(), String> {
    let (name, wanted) = match request {
        Request::Connect { name } | Request::OpenFifo { name, end: Direction::Write } => {
            (name, Use::Send)
        }
        Request::JoinListener { name } | Request::OpenFifo { name, end: Direction::Read } => {
            (name, Use::Receive)
        }
        Request::Listen { name, .. } | Request::BindDatagram { name } => (name, Use::Make),
        _ => return Ok(()),
    };
    let named = users.resolve(user, name, wanted)?;
    *name = named.name;
    if let (Request::OpenFifo { name, end }, false) = (&*request, named.may_make) {
        *request = Request::JoinFifo { name: name.clone(), end: *end };
    }
    Ok(())
}
