//! Bringing an edition of a service to a node's copy.
//!
//! It says what runs as the user, so it travels as a process: the node then judges that user, and notes through which
//! nodes it came. A courier gets no answer. Whoever sees that a copy still lacks an edition sends another.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driftline_core::{CallError, CallId, NodeId, Reply, Request};
use driftline_node::program::{Context, Launch, Program};
use driftline_node::users::{REASON_CHARS_MAX, visible};
use serde::{Deserialize, Serialize};

use super::leader::ServiceInfo;
use super::{COURIER_KIND, Edition, Key, Services, encode};

const RESEND_AFTER: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Parcel {
    name: String,
    /// The identifier of the service.
    service: u64,
    edition: Edition,
}

pub(super) struct Courier(Rc<Services>, Option<Parcel>);

/// A controller's part.
pub(super) struct Sender {
    again_at: Instant,
}

/// The arguments of a courier with a new edition of the service that has this identifier.
pub fn delivery(name: &str, service: u64, edition: &Edition) -> Bytes {
    encode(&Parcel { name: name.to_owned(), service, edition: edition.clone() })
}

impl Courier {
    pub fn launch(services: Rc<Services>, arguments: &Bytes) -> Result<Box<dyn Program>, String> {
        let mut parcel: Parcel = driftline_codec::decode(arguments)
            .map_err(|error| format!("its parcel is malformed: {error}"))?;
        parcel.edition.check()?;
        // Administrators see it on their terminals.
        parcel.edition.title = visible(&parcel.edition.title, REASON_CHARS_MAX);
        Ok(Box::new(Self(services, Some(parcel))))
    }
}

impl Program for Courier {
    fn start(&mut self, cx: &mut Context) {
        if let Some(Parcel { name, service, edition }) = self.1.take() {
            let key = Key { owner: cx.owner.uid, name };
            self.0.replicas.borrow_mut().take_edition(&key, service, edition, cx.came_through);
        }
        cx.call(Request::Exit);
    }

    fn completed(&mut self, _: &mut Context, _: CallId, _: Result<Reply, CallError>) {}
}

impl Sender {
    pub fn new() -> Self {
        Self { again_at: Instant::now() }
    }

    /// `needs` has each node with the number of an edition that it lacks.
    pub fn pump(&mut self, cx: &mut Context, info: &ServiceInfo, needs: &[(NodeId, u64)]) {
        if needs.is_empty() || Instant::now() < self.again_at {
            return;
        }
        for &(node, number) in needs {
            let Some(edition) = info.edition(number) else { continue };
            let parcel = delivery(&info.key.name, info.definition.desired.id, &edition);
            let title = format!("update of {}", info.key.name);
            cx.spawn(Vec::new(), Launch::offered(COURIER_KIND, title, parcel), Some(node));
            self.again_at = Instant::now() + RESEND_AFTER;
        }
    }
}
