//! What `lab/audit/` needs of Rust. It judges nothing, and knows nothing of the project's checker.
//!
//! ```text
//! driftline-audit act PART                     play a part, as `lab/audit/actor.py` does in Python
//! driftline-audit ask SOCKET SECONDS REQUEST   one control request and its reply, both in JSON
//! ```

#![forbid(unsafe_code)]

mod cells;
mod movable;
mod record;
mod script;
mod under_tokio;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail};
use driftline_node::control::{Client, ClientError};
use serde_json::json;

use crate::record::PART;

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match &Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["act", _] if PART.library == "tokio" => under_tokio::act(),
        ["act", _] => movable::act(),
        ["ask", socket, seconds, request] => ask(Path::new(socket), seconds.parse()?, request),
        _ => bail!("this is a part of scripts/audit; run that"),
    }
}

fn ask(socket: &Path, seconds: u64, request: &str) -> Result<()> {
    let (request, timeout) = (serde_json::from_str(request)?, Duration::from_secs(seconds));
    let answer = match Client::connect(socket).and_then(|mut node| node.call(request, timeout)) {
        Ok(reply) => json!({ "reply": reply }),
        Err(ClientError::Refused(why)) => json!({ "refused": why.to_string() }),
        Err(late @ ClientError::TimedOut { .. }) => json!({ "late": late.to_string() }),
        Err(gone) => json!({ "gone": gone.to_string() }),
    };
    println!("{answer}");
    Ok(())
}
