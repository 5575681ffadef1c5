//! A daemon's `/metrics`, `/livez` and `/readyz`. Without an address for them, none of this runs.
//!
//! It asks its daemon as any client would, so the daemon's loop knows nothing of HTTP, and an answer
//! proves that the loop turns.

pub mod arbiter;
mod exposition;
pub mod node;

use std::net::SocketAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Result;
use hyper::StatusCode;

use self::exposition::Exposition;
use crate::web::{self, Answer};

/// However many call, the daemon is asked no more often than this.
const FRESH_FOR: Duration = Duration::from_millis(100);

#[derive(clap::Args, Clone, PartialEq, Eq)]
#[group(id = "monitor")]
pub struct Options {
    /// Serve /metrics, /livez and /readyz here, by plain HTTP and to anyone who can reach it
    // It lets Prometheus and health checks watch the daemon; neither that gain nor its cost was
    // measured. Off, since the port asks nobody who they are. Turn it on wherever the cluster is
    // monitored, at an address that only the monitors reach. See `journal/seeing.md`.
    #[arg(long, env = "DRIFTLINE_METRICS", value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
}

/// What one look at a daemon found. An error says why it is not.
pub struct Reading {
    live: Result<(), String>,
    ready: Result<(), String>,
    metrics: Exposition,
}

impl Options {
    pub fn start(&self, look: impl FnMut() -> Reading + Send + 'static) -> Result<()> {
        let Some(address) = self.metrics else { return Ok(()) };
        let state = Mutex::new((look, None::<(Instant, Reading)>));
        let address = web::start(address, move |path| {
            let (look, last) = &mut *state.lock().unwrap_or_else(PoisonError::into_inner);
            last.take_if(|(taken, _)| taken.elapsed() > FRESH_FOR);
            let (_, reading) = last.get_or_insert_with(|| {
                let reading = look();
                (Instant::now(), reading)
            });
            reading.answer(path)
        })?;
        tracing::info!(%address, "serving metrics");
        Ok(())
    }
}

impl Reading {
    fn answer(&self, path: &str) -> Answer {
        match (path, &self.live, &self.ready) {
            ("/livez" | "/readyz" | "/metrics", Err(why), _) | ("/readyz", _, Err(why)) => {
                Answer::text(StatusCode::SERVICE_UNAVAILABLE, why)
            }
            ("/livez" | "/readyz", ..) => Answer::text(StatusCode::OK, "ok"),
            ("/metrics", ..) => {
                let mut metrics = self.metrics.clone();
                metrics.one("ready", "Whether /readyz succeeds.", u8::from(self.ready.is_ok()));
                let version = [(env!("CARGO_PKG_VERSION"), 1)];
                metrics.family("build_info", "The release that runs.", "version", version);
                Answer {
                    status: StatusCode::OK,
                    content_type: exposition::CONTENT_TYPE,
                    body: metrics.text,
                }
            }
            _ => Answer::text(StatusCode::NOT_FOUND, "there are /metrics, /livez and /readyz"),
        }
    }
}
