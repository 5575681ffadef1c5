//! The few calls of etcd's gRPC interface that a member makes, to its own etcd only.
//!
//! The messages are declared by hand, with just the fields in use, so that building needs no protoc.

use std::io;
use std::path::Path;

use futures_util::{StreamExt, stream};
use prost::Message;
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Channel, Endpoint};
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

use crate::wire::member::Incarnation;

#[derive(Debug, thiserror::Error)]
#[error("it lags by more than etcd keeps of the log")]
pub struct Compacted;

pub struct Grpc(Channel);

pub struct EtcdMember {
    id: u64,
    pub incarnation: Incarnation,
    pub is_learner: bool,
}

pub struct Watch(Streaming<WatchResponse>);

impl Grpc {
    /// Connects when it is first used.
    pub fn new(socket: &Path) -> Self {
        let endpoint = Endpoint::from_shared(format!("unix://{}", socket.display()));
        Self(endpoint.expect("a socket's path is a valid address").connect_lazy())
    }

    /// One of the few calls that a learner answers.
    pub async fn is_learner(&self) -> io::Result<bool> {
        let status: Status = self.call("/etcdserverpb.Maintenance/Status", ()).await?;
        Ok(status.is_learner)
    }

    /// A key that does not exist has version 0, and each put adds one.
    pub async fn put_if_version(&self, key: &str, version: u64, value: Vec<u8>) -> io::Result<()> {
        let compare = Some(VersionEquals { key: key.to_owned(), version: Some(version) });
        let success = Some(Operation { put: Some(Put { key: key.to_owned(), value }) });
        self.call("/etcdserverpb.KV/Txn", Transaction { compare, success }).await
    }

    /// `prefix` must end in a slash.
    pub async fn watch(&self, prefix: &str, start_revision: u64) -> io::Result<Watch> {
        // The character after the slash.
        let range_end = format!("{}0", prefix.trim_end_matches('/'));
        let create = Some(WatchCreate { key: prefix.to_owned(), range_end, start_revision });
        let requests = stream::iter([WatchRequest { create }]).chain(stream::pending());
        let path = PathAndQuery::from_static("/etcdserverpb.Watch/Watch");
        let mut client = self.client().await?;
        let response = client.streaming(Request::new(requests), path, ProstCodec::default()).await;
        Ok(Watch(response.map_err(io::Error::other)?.into_inner()))
    }

    pub async fn members(&self) -> io::Result<Vec<EtcdMember>> {
        let list: MemberList = self.call("/etcdserverpb.Cluster/MemberList", ()).await?;
        let members = list.members.into_iter().map(|Member { id, peer_url, is_learner }| {
            let stranger = || io::Error::other(format!("etcd has a strange member at {peer_url}"));
            let incarnation = Incarnation::from_url(&peer_url).ok_or_else(stranger)?;
            Ok(EtcdMember { id, incarnation, is_learner })
        });
        members.collect()
    }

    pub async fn add_learner(&self, incarnation: Incarnation) -> io::Result<()> {
        let request = MemberAdd { peer_url: incarnation.url(), is_learner: true };
        self.call("/etcdserverpb.Cluster/MemberAdd", request).await
    }

    /// etcd refuses if the learner has not caught up with the leader.
    pub async fn promote(&self, member: &EtcdMember) -> io::Result<()> {
        self.call("/etcdserverpb.Cluster/MemberPromote", MemberId { id: member.id }).await
    }

    pub async fn remove(&self, member: &EtcdMember) -> io::Result<()> {
        self.call("/etcdserverpb.Cluster/MemberRemove", MemberId { id: member.id }).await
    }

    async fn call<Q, R>(&self, path: &'static str, request: Q) -> io::Result<R>
    where
        Q: Message + 'static,
        R: Message + Default + 'static,
    {
        let (mut client, path) = (self.client().await?, PathAndQuery::from_static(path));
        let response = client.unary(Request::new(request), path, ProstCodec::default()).await;
        Ok(response.map_err(io::Error::other)?.into_inner())
    }

    async fn client(&self) -> io::Result<tonic::client::Grpc<Channel>> {
        let client = tonic::client::Grpc::new(self.0.clone());
        // A watch that lags gets many revisions in one message.
        let mut client = client.max_decoding_message_size(usize::MAX);
        client.ready().await.map_err(io::Error::other)?;
        Ok(client)
    }
}

impl Watch {
    /// The next puts, in order. May be cancelled.
    pub async fn next(&mut self) -> io::Result<Vec<Record>> {
        match self.0.message().await.map_err(io::Error::other)? {
            Some(WatchResponse { canceled: false, events }) => {
                Ok(events.into_iter().filter_map(|event| event.record).collect())
            }
            Some(_) => Err(io::Error::other(Compacted)),
            None => Err(io::Error::other("etcd ended the watch")),
        }
    }
}

#[derive(Message)]
pub struct Record {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(uint64, tag = "3")]
    pub mod_revision: u64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
}

#[derive(Message)]
struct Status {
    #[prost(bool, tag = "10")]
    is_learner: bool,
}

#[derive(Message)]
struct Transaction {
    #[prost(message, optional, tag = "1")]
    compare: Option<VersionEquals>,
    #[prost(message, optional, tag = "2")]
    success: Option<Operation>,
}

/// Equality, and the version, are what a comparison tests by default.
#[derive(Message)]
struct VersionEquals {
    #[prost(string, tag = "3")]
    key: String,
    #[prost(uint64, optional, tag = "4")]
    version: Option<u64>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, optional, tag = "2")]
    put: Option<Put>,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "vec", tag = "2")]
    value: Vec<u8>,
}

#[derive(Message)]
struct WatchRequest {
    #[prost(message, optional, tag = "1")]
    create: Option<WatchCreate>,
}

#[derive(Message)]
struct WatchCreate {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(string, tag = "2")]
    range_end: String,
    #[prost(uint64, tag = "3")]
    start_revision: u64,
}

#[derive(Message)]
struct WatchResponse {
    #[prost(bool, tag = "4")]
    canceled: bool,
    #[prost(message, repeated, tag = "11")]
    events: Vec<WatchEvent>,
}

#[derive(Message)]
struct WatchEvent {
    #[prost(message, optional, tag = "2")]
    record: Option<Record>,
}

#[derive(Message)]
struct MemberList {
    #[prost(message, repeated, tag = "2")]
    members: Vec<Member>,
}

#[derive(Message)]
struct Member {
    #[prost(uint64, tag = "1")]
    id: u64,
    #[prost(string, tag = "3")]
    peer_url: String,
    #[prost(bool, tag = "5")]
    is_learner: bool,
}

#[derive(Message)]
struct MemberAdd {
    #[prost(string, tag = "1")]
    peer_url: String,
    #[prost(bool, tag = "2")]
    is_learner: bool,
}

#[derive(Message)]
struct MemberId {
    #[prost(uint64, tag = "1")]
    id: u64,
}
