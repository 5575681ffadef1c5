//! Redis Streams: a primary and a replica, without persistence. `XADD` and `WAIT 1` share a round
//! trip, and the reader uses the primary, so it may read what is not yet saved.
//!
//! The reader trims what it has read, as a user would. An untrimmed stream makes Redis fault in
//! fresh memory for every write.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;

use crate::Servers;
use crate::job::{Job, Reader, Writer};
use crate::process::{Process, free_addresses, persist};
use crate::text::Text;

/// Trimming in batches keeps the command off most writes' path.
const UNTRIMMED_BYTES_MAX: usize = 1 << 20;

pub struct Pair {
    processes: [Process; 2],
    primary: String,
}

pub fn start(directory: &Path) -> Result<Pair> {
    let [primary, replica] = free_addresses()?;
    let server = |address: SocketAddr, more: &[&str]| {
        let (port, directory) = (address.port().to_string(), directory.display().to_string());
        let place = ["--bind", "127.0.0.1", "--port", &port, "--dir", &directory];
        let quiet = ["--save", "", "--logfile", "redis.log", "--repl-diskless-sync-delay", "0"];
        Process::start("redis-server", &[&place, &quiet, more].concat())
    };
    let follow = ["--replicaof", "127.0.0.1", &primary.port().to_string()];
    let processes = [server(primary, &[])?, server(replica, &follow)?];
    let primary = primary.to_string();
    persist(|| async { Client::connect("first", &primary).await?.write(Bytes::new()).await })
        .context("Redis did not start; is redis-server installed?")?;
    Ok(Pair { processes, primary })
}

impl Servers for Pair {
    fn pids(&self) -> Vec<u32> {
        self.processes.iter().map(Process::pid).collect()
    }

    fn open(&self, _: &str) -> Result<[String; 2]> {
        Ok([self.primary.clone(), self.primary.clone()])
    }

    fn remove(&self, name: &str) -> Result<()> {
        persist(|| async {
            let mut client = Client::connect(name, &self.primary).await?;
            client.ask(&[b"DEL", name.as_bytes()]).await?;
            client.reply().await.map(drop)
        })
    }
}

pub struct Client {
    text: Text,
    key: Bytes,
    last_read: Bytes,
    unread: VecDeque<Bytes>,
    untrimmed_bytes: usize,
}

pub async fn clients(job: &Job) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for (name, address) in &job.streams {
        clients.push(Client::connect(name, address).await?);
    }
    Ok(clients)
}

impl Client {
    async fn connect(name: &str, address: &str) -> Result<Self> {
        let (text, key) = (Text::connect(address).await?, name.to_owned().into());
        Ok(Self { text, key, last_read: "0".into(), unread: VecDeque::new(), untrimmed_bytes: 0 })
    }

    async fn ask(&mut self, words: &[&[u8]]) -> Result<()> {
        self.text.put(format!("*{}", words.len())).await?;
        for word in words {
            self.text.put(format!("${}", word.len())).await?;
            self.text.put(word).await?;
        }
        Ok(())
    }

    /// The leaves of one reply, in order.
    async fn reply(&mut self) -> Result<Vec<Bytes>> {
        let (mut leaves, mut missing) = (Vec::new(), 1);
        while missing > 0 {
            let line = self.text.line().await?;
            missing -= 1;
            match line.split_at_checked(1) {
                Some(("*", count)) => missing += count.parse::<usize>()?,
                Some(("$", length)) => leaves.push(self.text.payload(length).await?),
                Some((":" | "+", value)) => leaves.push(value.to_owned().into()),
                _ => bail!("Redis said {line}"),
            }
        }
        Ok(leaves)
    }
}

impl Writer for Client {
    async fn write(&mut self, record: Bytes) -> Result<()> {
        self.ask(&[b"XADD", &self.key.clone(), b"*", b"d", &record]).await?;
        self.ask(&[b"WAIT", b"1", b"0"]).await?;
        self.reply().await?;
        ensure!(self.reply().await? == ["1"], "the replica does not have it");
        Ok(())
    }
}

impl Reader for Client {
    async fn read(&mut self) -> Result<Bytes> {
        loop {
            if let Some(record) = self.unread.pop_front() {
                return Ok(record);
            }
            let (key, after) = (self.key.clone(), self.last_read.clone());
            let trims = self.untrimmed_bytes >= UNTRIMMED_BYTES_MAX;
            if trims {
                self.ask(&[b"XTRIM", &key, b"MINID", b"~", &after]).await?;
            }
            self.ask(&[b"XREAD", b"COUNT", b"64", b"BLOCK", b"0", b"STREAMS", &key, &after])
                .await?;
            if trims {
                self.reply().await?;
                self.untrimmed_bytes = 0;
            }
            // The key, and then each entry's id, field and value.
            for entry in self.reply().await?[1..].chunks_exact(3) {
                self.last_read = entry[0].clone();
                self.untrimmed_bytes += entry[2].len();
                self.unread.push_back(entry[2].clone());
            }
        }
    }
}
