//! One sharer's hold on a listener.

use std::time::Duration;

use driftline_local::encode_timeout;
use serde::{Deserialize, Serialize};

use super::Stream;
use crate::endpoint::is_an_endpoint;
use crate::session::{Portion, Slot};
use crate::{Endpoint, Result};

#[derive(Debug, Serialize, Deserialize)]
pub struct Listener {
    pub(crate) endpoint: Endpoint,
    timeout: Option<Duration>,
}

is_an_endpoint!(Listener, endpoint, |endpoint: Endpoint| Self {
    endpoint: endpoint.writing_if(false),
    timeout: None
});

impl Listener {
    pub async fn accept(&self) -> Result<Stream> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        let reply = session
            .take(Slot::Accept, &[*descriptor, encode_timeout(self.timeout)], Portion::All)
            .await?;
        Endpoint::opened(session, reply).map(|[socket]| socket.into())
    }

    /// Ends an accept whose future was dropped, and returns the connection if it had got one. Call
    /// this before closing, or that connection is reset.
    pub async fn stop_accepting(&self) -> Result<Option<Stream>> {
        let Endpoint { session, descriptor, .. } = &self.endpoint;
        if session.holds_reply(*descriptor).await {
            self.accept().await.map(Some)
        } else {
            Ok(None)
        }
    }

    /// Zero makes `accept` non-blocking.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.timeout = timeout;
    }

    /// Another sharer of the same listener.
    pub async fn duplicate(&self) -> Result<Self> {
        self.endpoint.duplicate().await.map(Self::from)
    }

    pub async fn close(self) -> Result<()> {
        self.endpoint.close().await
    }
}
