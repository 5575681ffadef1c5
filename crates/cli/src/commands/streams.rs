//! `driftline streams`.

use anyhow::Result;
use driftline_cluster::ClusterDir;

use crate::options::Listing;
use crate::picture::streams::{self, Stream};

/// List the streams: their ends, the bytes that wait in them, and why any is blocked
///
/// A pipe is one stream, and a socket two. RECV-Q is saved and not yet read. SEND-Q is what writers
/// still keep: writes in flight, and the second copy of unread ones. COPIES are the nodes that keep
/// its unread bytes, the holder of its queue first. The fullest come first. An end that is shown
/// as socket:ID@NODE is the real socket of a connection that a stage made on NODE, and depends on it.
#[derive(clap::Args)]
#[command(after_help = "Why a stream is BLOCKED:
  slow-reader     its reader is not keeping up; look at what that process writes to
  no-reader       nobody has it open for reading on the holder's node
  over-budget     a node that it touches has spent its --budget or --shared-budget
  no-second-copy  no other node has taken a copy yet
  attaching       an end is moving or out of touch; within 5 s it goes on or fails
  holder-silent   the node that holds it did not answer

Examples:
  driftline streams --blocked
  driftline streams --process 9f3a60c1-12 --json")]
pub struct Args {
    /// Only the stream with this id or name
    stream: Option<String>,
    /// Only those whose writers have to wait
    #[arg(long)]
    blocked: bool,
    /// Only those with an end or their queue on this node; much quicker on a large cluster
    #[arg(long)]
    node: Option<String>,
    /// Only those of which this process has an end
    #[arg(long, value_name = "ID")]
    process: Option<String>,
    #[command(flatten)]
    listing: Listing,
}

impl Args {
    pub fn run(self, dir: &ClusterDir) -> Result<()> {
        let mut streams = streams::take(dir, self.node.as_deref())?;
        streams.retain(|stream| self.wants(stream));
        self.listing.print(&streams)
    }

    fn wants(&self, stream: &Stream) -> bool {
        let is_called =
            |text: &String| stream.id.answers_to(text) || stream.name.as_ref() == Some(text);
        let is_of =
            |id: &String| stream.ends().filter_map(|end| end.process).any(|it| it.answers_to(id));
        (!self.blocked || stream.blocked.is_some())
            && self.stream.as_ref().is_none_or(is_called)
            && self.process.as_ref().is_none_or(is_of)
    }
}
