//! The bare path: application, relay, TLS, relay, application, with a connection for each stream.
//!
//! The second relay acknowledges a record as soon as it has it. Nothing is kept, numbered or moved.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::{Bytes, BytesMut};
use driftline_pki::{Authority, CredentialPaths, Credentials, server_name};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Servers;
use crate::job::{Job, Reader, Writer};
use crate::process::Process;

const NAME: &str = "relay";
const BUFFER_BYTES: usize = 64 << 10;

pub struct Relays {
    processes: [Process; 2],
    directory: PathBuf,
}

pub fn start(directory: &Path) -> Result<Relays> {
    let paths = CredentialPaths::in_directory(directory, NAME);
    Authority::generate()?.issue(NAME, &[])?.save(&paths)?;
    let path = directory.display().to_string();
    let mut far = Process::of_ourselves(&["relay", &path])?;
    let mut near = Process::of_ourselves(&["relay", &path, &far.line()?])?;
    near.line()?;
    Ok(Relays { processes: [near, far], directory: directory.to_owned() })
}

impl Servers for Relays {
    fn pids(&self) -> Vec<u32> {
        self.processes.iter().map(Process::pid).collect()
    }

    fn open(&self, name: &str) -> Result<[String; 2]> {
        Ok([NAME, name].map(|socket| self.directory.join(socket).display().to_string()))
    }
}

/// The near relay dials `to`. The far one has nowhere to dial, and listens.
pub async fn relay(directory: &Path, to: Option<String>) -> Result<()> {
    let credentials = Credentials::load(&CredentialPaths::in_directory(directory, NAME))?;
    let Some(to) = to else {
        let acceptor = TlsAcceptor::from(Arc::new(credentials.server_config()?));
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        println!("{}", listener.local_addr()?);
        loop {
            let (socket, _) = listener.accept().await?;
            socket.set_nodelay(true)?;
            tokio::spawn(deliver(acceptor.accept(socket).await?, directory.to_owned()));
        }
    };
    let connector = TlsConnector::from(Arc::new(credentials.client_config()?));
    let listener = UnixListener::bind(directory.join(NAME))?;
    println!();
    loop {
        let (mut application, _) = listener.accept().await?;
        let socket = TcpStream::connect(&to).await?;
        socket.set_nodelay(true)?;
        let mut link = connector.connect(server_name(NAME)?, socket).await?;
        tokio::spawn(async move {
            tokio::io::copy_bidirectional_with_sizes(&mut application, &mut link, BUFFER_BYTES, 64)
                .await
        });
    }
}

/// A stream starts with its name's length, its name, and the size of its records.
async fn deliver(link: impl AsyncRead + AsyncWrite + Unpin, directory: PathBuf) -> Result<()> {
    let mut link = BufReader::new(link);
    let mut name = vec![0; link.read_u8().await?.into()];
    link.read_exact(&mut name).await?;
    let mut application = UnixStream::connect(directory.join(String::from_utf8(name)?)).await?;
    let mut record = vec![0; link.read_u32().await? as usize];
    loop {
        link.read_exact(&mut record).await?;
        link.write_u64(0).await?;
        link.flush().await?;
        application.write_all(&record).await?;
    }
}

pub struct Receiver {
    listener: UnixListener,
    stream: Option<UnixStream>,
    buffer: BytesMut,
}

pub async fn writers(job: &Job) -> Result<Vec<UnixStream>> {
    let mut writers = Vec::new();
    for (name, relay) in &job.streams {
        let mut stream = UnixStream::connect(relay).await?;
        let size = (job.case.size as u32).to_be_bytes();
        stream.write_all(&[&[name.len() as u8], name.as_bytes(), &size].concat()).await?;
        writers.push(stream);
    }
    Ok(writers)
}

pub fn readers(job: &Job) -> Result<Vec<Receiver>> {
    let listen = |(_, path): &(String, String)| {
        Ok(Receiver { listener: UnixListener::bind(path)?, stream: None, buffer: BytesMut::new() })
    };
    job.streams.iter().map(listen).collect()
}

impl Writer for UnixStream {
    async fn write(&mut self, record: Bytes) -> Result<()> {
        self.write_all(&record).await?;
        // Room to spare, so that the read is short and tokio knows not to try another.
        ensure!(self.read(&mut [0; 16]).await? == 8, "the relay did not acknowledge");
        Ok(())
    }
}

impl Reader for Receiver {
    async fn read(&mut self) -> Result<Bytes> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            unopened => unopened.insert(self.listener.accept().await?.0),
        };
        self.buffer.reserve(4 * BUFFER_BYTES);
        ensure!(stream.read_buf(&mut self.buffer).await? > 0, "the stream ended early");
        Ok(self.buffer.split().freeze())
    }
}
