//! The programs that tests start, besides the examples.

use std::io::{self, Read};
use std::ops::ControlFlow;
use std::{env, fs, process, thread};

use driftline_client::{Direction, Listener, Movable, Node, Stream, asynchronous};
use serde::{Deserialize, Serialize};

pub fn run(role: &str) -> io::Result<()> {
    match role {
        "relay" => driftline_client::run::<Relay>().inspect_err(|_| {
            env::var("TROUBLE").into_iter().for_each(|it| drop(fs::write(it + ".handled", "")));
        }),
        "server" => driftline_client::run::<Server>(),
        "large writer" => driftline_client::run::<LargeWriter>(),
        "scatterer" => driftline_client::run::<Scatterer>(),
        "tokio scatterer" => scatter_on_tokio(),
        "leaver" => driftline_client::run::<Leaver>(),
        "strict" => driftline_client::run::<Strict>(),
        "latecomer" => driftline_client::run::<Latecomer>(),
        "settler" => driftline_client::run::<Settler>(),
        "parrot" => driftline_client::run::<crate::stdio::Parrot>(),
        "tokio parrot" => crate::stdio::tokio_parrot(),
        "forgetful" => forgetful(),
        "preoccupied" => preoccupied(),
        "by name" => {
            println!("{}", Node::connect_named("n2")?.name());
            Ok(())
        }
        "forker" => forker(),
        "greeter" => {
            let parent = Stream::from(Node::connect()?.inherited().remove(0));
            parent.send(b"hello")?;
            Ok(parent.close()?)
        }
        "lingerer" => {
            let words = Node::connect()?.open_fifo("last words", Direction::Write)?;
            words.send(b"saved")?;
            println!("saved");
            loop {
                thread::park();
            }
        }
        _ => panic!("no such role: {role}"),
    }
}

/// Its child returns from `main`, and so drops its copies of the node and the stream.
#[allow(unsafe_code)]
fn forker() -> io::Result<()> {
    let to = Node::connect()?.open_fifo("forked", Direction::Write)?;
    to.send(b"before, ")?;
    // SAFETY: this program has one thread.
    let child = unsafe { libc::fork() };
    if child != 0 {
        // SAFETY: the status may be null.
        unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) };
        to.send(b"after")?;
        to.close()?;
    }
    Ok(())
}

/// Says on its stream how many requests to move it has seen. It declines the first, and answers the
/// second with a state that lacks the stream.
#[tokio::main(flavor = "current_thread")]
async fn forgetful() -> io::Result<()> {
    let (node, _) = asynchronous::Node::connect_movable::<()>().await?;
    let to = asynchronous::Stream::from(node.inherited().remove(0));
    // To wait for these to be saved would refuse the move for another reason.
    to.write_ahead("0").await?;
    drop(node.move_requested().await);
    to.write_ahead("1").await?;
    node.move_requested().await.hand_over(&());
    to.send("2").await?;
    Ok(node.exit().await?)
}

/// Awaits one call in place of a request to move, and another while it holds such a request.
#[tokio::main(flavor = "current_thread")]
async fn preoccupied() -> io::Result<()> {
    let (node, _) = asynchronous::Node::connect_movable::<()>().await?;
    let peer = asynchronous::Stream::from(node.inherited().remove(0));
    peer.write_ahead("0").await?;
    peer.receive(1).await?;
    peer.write_ahead("1").await?;
    let request = node.move_requested().await;
    peer.send("2").await?;
    request.hand_over(&peer);
    Ok(node.exit().await?)
}

/// Changes its directory and its umask as it starts, and answers each byte with what they are.
#[derive(Serialize, Deserialize)]
struct Settler(Stream);

fn keep_files_private() -> u32 {
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077)).as_raw_mode()
}

impl Movable for Settler {
    type Outcome = bool;

    fn start(node: &Node) -> io::Result<Self> {
        env::set_current_dir("/usr")?;
        keep_files_private();
        Ok(Self(node.inherited().remove(0).into()))
    }

    fn step(&self, _: &Node) -> io::Result<bool> {
        let is_asked = self.0.receive(1)?.is_some();
        if is_asked {
            let answer = format!("{} {:o}", env::current_dir()?.display(), keep_files_private());
            self.0.send(answer.as_bytes())?;
        }
        Ok(is_asked)
    }

    fn apply(&mut self, goes_on: bool) -> ControlFlow<()> {
        if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    }
}

/// Starts a child, and takes its inherited stream only once the FIFO "go" has a byte.
#[derive(Serialize, Deserialize)]
struct Latecomer(Stream);

impl Movable for Latecomer {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        node.close_on_drop();
        Ok(Self(node.open_fifo("go", Direction::Read)?))
    }

    fn step(&self, node: &Node) -> io::Result<()> {
        node.spawn(&process::Command::new("true"), Vec::new(), None)?;
        node.open_fifo("ready", Direction::Write)?.send(b"!")?;
        (&self.0).read_exact(&mut [0])?;
        Ok(node.inherited().into_iter().try_for_each(|it| Stream::from(it).send(b"hello"))?)
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        ControlFlow::Break(())
    }
}

/// Copies its input to its output in records, and at the end says how many bytes that was. The file
/// `$TROUBLE` says what is to go wrong.
#[derive(Serialize, Deserialize)]
struct Relay {
    from: Stream,
    to: Stream,
    copied: u64,
    ballast: Vec<u8>,
}

pub const RECORD_BYTES: u64 = 50_000;

fn trouble() -> String {
    env::var("TROUBLE").ok().and_then(|path| fs::read_to_string(path).ok()).unwrap_or_default()
}

impl Movable for Relay {
    type Outcome = u64;

    fn start(node: &Node) -> io::Result<Self> {
        let [from, to] = node.inherited().try_into().unwrap();
        let ballast = vec![7; env::var("BALLAST").map_or(0, |bytes| bytes.parse().unwrap())];
        Ok(Self { from: from.into(), to: to.into(), copied: 0, ballast })
    }

    fn step(&self, _: &Node) -> io::Result<u64> {
        if trouble() == "diverge" {
            self.to.status()?;
        }
        let mut record = Vec::new();
        (&self.from).take(RECORD_BYTES).read_to_end(&mut record)?;
        let (ahead, saved) = record.split_at(record.len() / 2);
        self.to.write_ahead(ahead.to_vec())?;
        self.to.send(saved)?;
        if record.is_empty() {
            self.to.send(self.copied.to_string().as_bytes())?;
        }
        Ok(record.len() as u64)
    }

    fn apply(&mut self, copied: u64) -> ControlFlow<()> {
        self.copied += copied;
        if copied == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    fn save(&self) -> io::Result<Vec<u8>> {
        match &*trouble() {
            "save fails" => Err(io::Error::other("no ink")),
            "save panics" => panic!("no paper"),
            "save is slow" => {
                thread::sleep(std::time::Duration::from_secs(12));
                Ok(Vec::new())
            }
            _ => serde_json::to_vec(self).map_err(io::Error::other),
        }
    }

    fn restore(saved: &[u8]) -> io::Result<Self> {
        let restored = serde_json::from_slice(saved)?;
        match &*trouble() {
            "restore fails" => Err(io::Error::other("no glasses")),
            "restore dies" => process::exit(3),
            "restore waits" => {
                let waiting = format!("{} waits", process::id());
                fs::write(env::var("TROUBLE").unwrap(), &waiting)?;
                while trouble() == waiting {
                    thread::sleep(std::time::Duration::from_millis(5));
                }
                Ok(restored)
            }
            _ => Ok(restored),
        }
    }
}

/// Makes one write of the largest size, and ends.
#[derive(Serialize, Deserialize)]
struct LargeWriter(Stream);

impl Movable for LargeWriter {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        let [to] = node.inherited().try_into().unwrap();
        Ok(Self(to.into()))
    }

    fn step(&self, _: &Node) -> io::Result<()> {
        Ok(self.0.send(&crate::rig::pattern(driftline_local::DATA_BYTES_MAX))?)
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        ControlFlow::Break(())
    }
}

pub const SCATTERED: usize = 50_000;

/// Once a file is there, writes ahead to all its streams in turn, and never has to wait for one.
#[derive(Serialize, Deserialize)]
struct Scatterer(Vec<Stream>);

impl Movable for Scatterer {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        let all = Vec::from_iter(node.inherited().into_iter().map(Stream::from));
        all[0].send(b"!")?;
        Ok(Self(all))
    }

    fn step(&self, _: &Node) -> io::Result<()> {
        while !fs::exists(env::var("GO").unwrap())? {
            thread::sleep(std::time::Duration::from_millis(5));
        }
        for (index, stream) in self.0.iter().cycle().take(SCATTERED).enumerate() {
            stream.write_ahead("x")?;
            // A full socket would make it wait.
            if index % 50 == 0 {
                thread::sleep(std::time::Duration::from_millis(1));
            }
        }
        Ok(self.0.iter().try_for_each(Stream::saved)?)
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        ControlFlow::Break(())
    }
}

/// As `Scatterer`. Its one thread hears of no move until a write has to wait.
#[tokio::main(flavor = "current_thread")]
async fn scatter_on_tokio() -> io::Result<()> {
    type State = (Vec<asynchronous::Stream>, usize);
    async fn work((all, count): &mut State) -> io::Result<()> {
        while !fs::exists(env::var("GO").unwrap())? {
            thread::sleep(std::time::Duration::from_millis(5));
        }
        while *count < SCATTERED {
            all[*count % all.len()].write_ahead("x").await?;
            *count += 1;
        }
        for stream in all {
            stream.saved().await?;
        }
        Ok(())
    }
    let (node, arrived) = asynchronous::Node::connect_movable::<State>().await?;
    let mut state = match arrived {
        Some(state) => state,
        None => {
            let all = Vec::from_iter(node.inherited().into_iter().map(asynchronous::Stream::from));
            all[0].send("!").await?;
            (all, 0)
        }
    };
    loop {
        tokio::select! {
            done = work(&mut state) => break done?,
            request = node.move_requested() => request.hand_over(&state),
        }
    }
    Ok(node.exit().await?)
}

/// Requires closes. Once it has read a byte it drops one stream, and ends with the other in its state.
#[derive(Serialize, Deserialize)]
struct Strict {
    kept: Stream,
    dropped: Option<Stream>,
}

impl Movable for Strict {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        node.require_close();
        let [kept, dropped] = node.inherited().try_into().unwrap();
        Ok(Self { kept: kept.into(), dropped: Some(dropped.into()) })
    }

    fn step(&self, _: &Node) -> io::Result<()> {
        self.kept.send(b">")?;
        (&self.kept).read_exact(&mut [0])
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        self.dropped = None;
        ControlFlow::Break(())
    }
}

/// Answers each connection's one byte with that byte, a serial number, the user that it runs as, and
/// whether it has neither the log nor the session of its node.
#[derive(Serialize, Deserialize)]
struct Server {
    listener: Listener,
    served: u32,
}

impl Movable for Server {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        // It waits in its start too.
        node.open_fifo("go", Direction::Read)?.receive(1)?;
        Ok(Self { listener: node.join_listener("service")?, served: 0 })
    }

    fn step(&self, _: &Node) -> io::Result<()> {
        let mut connection = self.listener.accept()?;
        connection.send(b">")?;
        let mut asked = [0];
        connection.read_exact(&mut asked)?;
        let (uid, gid) = (rustix::process::getuid().as_raw(), rustix::process::getgid().as_raw());
        let log = fs::read_link("/proc/self/fd/2")?;
        let is_kept_apart = log.to_string_lossy().starts_with("pipe:")
            && rustix::process::getsid(None)? == rustix::process::getpid();
        let answer = format!("{} {} {uid}:{gid} {is_kept_apart}", asked[0], self.served);
        connection.send(answer.as_bytes())?;
        Ok(connection.close()?)
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        self.served += 1;
        ControlFlow::Continue(())
    }
}

/// Fills its output's window, writes a little more ahead, and ends.
#[derive(Serialize, Deserialize)]
struct Leaver(Stream);

impl Movable for Leaver {
    type Outcome = ();

    fn start(node: &Node) -> io::Result<Self> {
        let output = Stream::from(node.inherited().remove(0));
        output.send(&vec![0; 300_000])?;
        Ok(Self(output))
    }

    fn step(&self, _: &Node) -> io::Result<()> {
        Ok(self.0.write_ahead("last words")?)
    }

    fn apply(&mut self, (): ()) -> ControlFlow<()> {
        ControlFlow::Break(())
    }
}
