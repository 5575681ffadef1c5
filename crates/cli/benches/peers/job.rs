//! What a client is to do, and what each system provides for that.

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Case, System};

#[derive(Serialize, Deserialize)]
pub struct Job {
    pub system: System,
    pub case: Case,
    /// Each one's name, and where to connect.
    pub streams: Vec<(String, String)>,
}

pub trait Writer: Send + 'static {
    /// Returns once the record is saved, unless the case is pipelined.
    fn write(&mut self, record: Bytes) -> impl Future<Output = Result<()>> + Send;
}

pub trait Reader: Send + 'static {
    /// The next bytes of the stream, which need not end with a record.
    fn read(&mut self) -> impl Future<Output = Result<Bytes>> + Send;
}
