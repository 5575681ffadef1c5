//! `driftline page`.

use std::net::SocketAddr;

use anyhow::Result;
use driftline_cluster::ClusterDir;
use hyper::StatusCode;
use serde_json::{Value, json};

use crate::picture::{processes, status, streams};
use crate::web::{self, Answer};
use crate::{output, survey};

const STREAMS_SHOWN: usize = 500;

/// Serve a read-only status page, from the cluster down to each stream
///
/// It shows what you may see, so its address has a secret in it. To view it from another machine,
/// forward the port with `ssh -L`.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline page
  driftline page --listen 127.0.0.1:8080")]
pub struct Args {
    /// Where to serve it
    #[arg(long, default_value = "127.0.0.1:0", value_name = "IP:PORT")]
    listen: SocketAddr,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        survey::members(dir, &[])?;
        let (dir, secret) = (dir.clone(), format!("/{:032x}/", rand::random::<u128>()));
        let root = secret.clone();
        let address = web::start(self.listen, move |path| answer(&dir, path.strip_prefix(&root)))?;
        output::line(format_args!("http://{address}{secret}"))?;
        loop {
            std::thread::park();
        }
    }
}

fn answer(dir: &ClusterDir, path: Option<&str>) -> Answer {
    let found = |content_type, body| Answer { status: StatusCode::OK, content_type, body };
    let picture = match path.map(|path| (path, path.strip_prefix("nodes/"))) {
        Some(("", _)) => {
            return found("text/html; charset=utf-8", include_str!("page.html").into());
        }
        Some(("cluster", _)) => {
            status::take(dir).map(|(status, nodes)| json!({ "status": status, "nodes": nodes }))
        }
        Some((_, Some(name))) => node(dir, name),
        _ => {
            return Answer::text(
                StatusCode::NOT_FOUND,
                "use the address that `driftline page` printed",
            );
        }
    };
    match picture {
        Ok(picture) => found("application/json", picture.to_string()),
        Err(error) => Answer::text(StatusCode::BAD_GATEWAY, format_args!("{error:#}")),
    }
}

fn node(dir: &ClusterDir, name: &str) -> Result<Value> {
    let processes = processes::take(dir, &[name.to_owned()])?;
    let mut streams = streams::take(dir, Some(name))?;
    let streams_in_all = streams.len();
    streams.truncate(STREAMS_SHOWN);
    Ok(json!({ "processes": processes, "streams": streams, "streams_in_all": streams_in_all }))
}
