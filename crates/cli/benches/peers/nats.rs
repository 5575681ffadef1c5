//! NATS JetStream: three servers, and streams in memory with two replicas. The writer connects to
//! a stream's leader, and the reader, a push consumer that acknowledges, to its follower.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde_json::{Value, json};

use crate::Servers;
use crate::job::{Job, Reader, Writer};
use crate::process::{Process, free_addresses, persist};
use crate::text::Text;

pub struct Trio {
    processes: Vec<Process>,
    /// Each server is named by its place here.
    addresses: [String; 3],
}

pub fn start(directory: &Path) -> Result<Trio> {
    let [a, b, c, routes @ ..] = free_addresses::<6>()?;
    let urls = routes.map(|route| format!("nats://{route}"));
    let mut processes = Vec::new();
    for (index, (listen, route)) in [a, b, c].iter().zip(routes).enumerate() {
        let store = directory.join(format!("nats{index}"));
        let config = json!({
            "server_name": format!("n{index}"),
            "listen": listen,
            "max_payload": 2 << 20,
            "log_file": store.with_extension("log"),
            "jetstream": { "store_dir": store },
            "cluster": { "name": "peers", "listen": route, "routes": urls },
        });
        let path = store.with_extension("conf");
        std::fs::write(&path, serde_json::to_string_pretty(&config)?)?;
        processes.push(Process::start("nats-server", &["-c", &path.display().to_string()])?);
    }
    let trio = Trio { processes, addresses: [a, b, c].map(|address| address.to_string()) };
    trio.open("first").context("NATS did not start; is nats-server installed?")?;
    Ok(trio)
}

impl Trio {
    fn ask(&self, subject: &str, body: &str) -> Result<Value> {
        persist(|| async {
            let mut client = Client::connect(subject, &self.addresses[0], "answer").await?;
            let reply = client.request(&format!("$JS.API.{subject}"), body.as_bytes()).await?;
            let reply: Value = serde_json::from_slice(&reply)?;
            ensure!(reply["error"].is_null(), "NATS said {reply}");
            Ok(reply)
        })
    }
}

impl Servers for Trio {
    fn pids(&self) -> Vec<u32> {
        self.processes.iter().map(Process::pid).collect()
    }

    fn open(&self, name: &str) -> Result<[String; 2]> {
        let stream = json!({ "name": name, "storage": "memory", "num_replicas": 2 });
        self.ask(&format!("STREAM.CREATE.{name}"), &stream.to_string())?;
        let deliver = format!("deliver.{name}");
        let config =
            json!({ "durable_name": "c", "deliver_subject": deliver, "ack_policy": "explicit" });
        let consumer = json!({ "stream_name": name, "config": config });
        self.ask(&format!("CONSUMER.DURABLE.CREATE.{name}.c"), &consumer.to_string())?;

        let cluster = &self.ask(&format!("STREAM.INFO.{name}"), "")?["cluster"];
        let address = |server: &Value| {
            let index: usize = server.as_str()?.strip_prefix('n')?.parse().ok()?;
            self.addresses.get(index).cloned()
        };
        match [&cluster["leader"], &cluster["replicas"][0]["name"]].map(address) {
            [Some(leader), Some(follower)] => Ok([leader, follower]),
            _ => bail!("the stream has no leader and follower: {cluster}"),
        }
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.ask(&format!("STREAM.DELETE.{name}"), "").map(drop)
    }
}

pub struct Client {
    text: Text,
    stream: String,
    /// The subject to which it has subscribed.
    inbox: String,
}

pub async fn clients(job: &Job, inbox: &str) -> Result<Vec<Client>> {
    let mut clients = Vec::new();
    for (name, address) in &job.streams {
        clients.push(Client::connect(name, address, inbox).await?);
    }
    Ok(clients)
}

impl Client {
    async fn connect(stream: &str, address: &str, inbox: &str) -> Result<Self> {
        let (mut text, inbox) = (Text::connect(address).await?, format!("{inbox}.{stream}"));
        text.put(format!("CONNECT {{\"verbose\":false}}\r\nSUB {inbox} 1\r\nPING")).await?;
        while text.line().await? != "PONG" {}
        Ok(Self { text, stream: stream.to_owned(), inbox })
    }

    async fn request(&mut self, subject: &str, body: &[u8]) -> Result<Bytes> {
        self.text.put(format!("PUB {subject} {} {}", self.inbox, body.len())).await?;
        self.text.put(body).await?;
        self.receive().await
    }

    /// Acknowledges the message, if it asks for that.
    async fn receive(&mut self) -> Result<Bytes> {
        loop {
            let line = self.text.line().await?;
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                ["MSG", _, _, length] => return self.text.payload(length).await,
                ["MSG", _, _, reply_to, length] => {
                    self.text.put(format!("PUB {reply_to} 0\r\n")).await?;
                    return self.text.payload(length).await;
                }
                ["PING"] => self.text.put("PONG").await?,
                ["INFO", ..] => {}
                _ => bail!("NATS said {line}"),
            }
        }
    }
}

impl Writer for Client {
    async fn write(&mut self, record: Bytes) -> Result<()> {
        let reply = self.request(&self.stream.clone(), &record).await?;
        ensure!(reply.starts_with(b"{\"stream\""), "NATS said {reply:?}");
        Ok(())
    }
}

impl Reader for Client {
    async fn read(&mut self) -> Result<Bytes> {
        self.receive().await
    }
}
