//! A script played through the async library. It cannot move, and it drops the futures of its reads
//! and accepts again and again, which is promised to lose nothing.

use std::time::Duration;

use driftline_client::asynchronous::{Listener, Node, Stream};
use driftline_client::{Cause, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::cells::payload;
use crate::movable::unwrapped;
use crate::record::{self, PART};
use crate::script::{ACCEPT_TIMEOUT, Call, Got, Script};

pub fn act() -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let node = Node::connect().await?;
        node.close_on_drop();
        let given = node.inherited().pop();
        let mut script = Script::begin(node.process(), node.name(), given.is_some());
        let mut actor = match PART.role.as_str() {
            "worker" => Actor { node, stream: None, listener: given.map(Listener::from) },
            _ => Actor { node, stream: given.map(Stream::from), listener: None },
        };
        while !script.is_over() {
            let got = actor.perform(script.call(actor.node.name())).await;
            if got.as_ref().is_err_and(Error::is_unknown)
                && let Err(gone) = actor.node.nodes().await
                && gone.cause() == Cause::Disconnected
            {
                record::die_orphaned(actor.node.name(), &gone.to_string());
            }
            script.settle(actor.node.name(), got);
        }
        Ok(actor.node.exit().await?)
    })
}

struct Actor {
    node: Node,
    stream: Option<Stream>,
    listener: Option<Listener>,
}

impl Actor {
    async fn perform(&mut self, call: Call) -> Result<Got, Error> {
        let name = &PART.details.name;
        match call {
            Call::Sleep(time) => sleep(time).await,
            Call::Write { writes, through_io: true } => {
                for write in writes {
                    self.stream().write_all(&payload(write)).await.map_err(unwrapped)?;
                }
                self.stream().flush().await.map_err(unwrapped)?;
            }
            Call::Write { writes, through_io: false } => {
                for write in writes {
                    self.stream().send(payload(write)).await?;
                }
            }
            Call::Read { bytes, through_io: true } => {
                let mut data = Vec::with_capacity(bytes);
                let count = self.stream().read_buf(&mut data).await.map_err(unwrapped)?;
                return Ok(if count == 0 { Got::End } else { Got::Data(data.into()) });
            }
            Call::Read { bytes, through_io: false } => {
                let stream = &*self.stream();
                let message = impatiently(|| stream.receive(bytes)).await?;
                return Ok(message.map_or(Got::End, |it| Got::Data(it.data)));
            }
            Call::Recover => return self.stream().recover().await.map(Got::SetAside),
            Call::Shut(direction) => self.stream().half_close(direction).await?,
            Call::Release { abort } => match self.stream.take() {
                Some(stream) if abort => stream.abort().await,
                _ => {}
            },
            Call::OpenFifo(end) => self.stream = Some(self.node.open_fifo(name, end).await?),
            Call::Connect => self.stream = Some(self.node.connect_to(name, None).await?),
            Call::Join => self.listener = Some(self.node.join_listener(name).await?),
            Call::Accept => {
                let listener = self.listener.as_mut().expect("a worker has a listener");
                listener.set_timeout(Some(ACCEPT_TIMEOUT));
                // One that is dropped too, but then the next waits, so that it can time out.
                let accepted = match timeout(patience(0), listener.accept()).await {
                    Ok(accepted) => accepted,
                    Err(_) => listener.accept().await,
                };
                self.stream = Some(accepted?);
            }
        }
        Ok(Got::Nothing)
    }

    fn stream(&mut self) -> &mut Stream {
        self.stream.as_mut().expect("the script has a stream")
    }
}

/// Drops the future whenever it is not soon ready, and starts it again.
async fn impatiently<F: Future>(start: impl Fn() -> F) -> F::Output {
    let mut tries = 0;
    loop {
        match timeout(patience(tries), start()).await {
            Ok(output) => return output,
            Err(_) => tries += 1,
        }
    }
}

/// It grows, so that a call can end on a slow cluster too.
fn patience(tries: u32) -> Duration {
    Duration::from_millis(fastrand::u64(..4 << tries.min(10)))
}
