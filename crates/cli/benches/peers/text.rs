//! A TCP connection that speaks lines and counted payloads, as both brokers do.

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::net::TcpStream;

const BUFFER_BYTES: usize = 128 << 10;

pub struct Text(BufStream<TcpStream>);

impl Text {
    pub async fn connect(address: &str) -> Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        Ok(Self(BufStream::with_capacity(BUFFER_BYTES, BUFFER_BYTES, socket)))
    }

    /// Queues it, with a line's end. It is sent before the next line is read.
    pub async fn put(&mut self, bytes: impl AsRef<[u8]>) -> Result<()> {
        self.0.write_all(bytes.as_ref()).await?;
        Ok(self.0.write_all(b"\r\n").await?)
    }

    pub async fn line(&mut self) -> Result<String> {
        self.0.flush().await?;
        let mut line = String::new();
        ensure!(self.0.read_line(&mut line).await? > 0, "the broker hung up");
        line.truncate(line.trim_end().len());
        Ok(line)
    }

    pub async fn payload(&mut self, length: &str) -> Result<Bytes> {
        let length: usize = length.parse()?;
        let mut payload = vec![0; length + 2];
        self.0.read_exact(&mut payload).await?;
        payload.truncate(length);
        Ok(payload.into())
    }
}
