//! A small read-only HTTP server, on threads of its own, that slow or many callers cannot tie up.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use hyper::header::CONTENT_TYPE;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::task::JoinHandle;

/// Past this many, the oldest goes: refusing would let idle connections lock a scraper out.
const CONNECTIONS_MAX: usize = 64;
const HEADERS_WITHIN: Duration = Duration::from_secs(5);
const HEADER_BYTES_MAX: usize = 16 << 10;
const ANSWERS_AT_ONCE: usize = 4;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub struct Answer {
    pub status: StatusCode,
    pub content_type: &'static str,
    pub body: String,
}

impl Answer {
    pub fn text(status: StatusCode, line: impl std::fmt::Display) -> Self {
        Self { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

/// Answers each GET with what `answer` says of its path, for which it may block. Returns at once.
pub fn start(
    address: SocketAddr,
    answer: impl Fn(&str) -> Answer + Send + Sync + 'static,
) -> Result<SocketAddr> {
    let listener =
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let address = listener.local_addr()?;
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().max_blocking_threads(ANSWERS_AT_ONCE).build()?;
    thread::Builder::new()
        .name("web".into())
        .spawn(move || runtime.block_on(serve(listener, Arc::new(answer))))?;
    Ok(address)
}

async fn serve(
    listener: TcpListener,
    answer: Arc<impl Fn(&str) -> Answer + Send + Sync + 'static>,
) -> io::Result<()> {
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let mut connections = Vec::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        connections.retain(|connection| !connection.is_finished());
        if connections.len() >= CONNECTIONS_MAX {
            connections.remove(0).abort();
        }
        let answer = answer.clone();
        let service = service_fn(move |request| respond(request, answer.clone()));
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new())
            .header_read_timeout(HEADERS_WITHIN)
            .max_buf_size(HEADER_BYTES_MAX);
        connections.push(tokio::spawn(
            http.keep_alive(false).serve_connection(TokioIo::new(socket), service),
        ));
    }
}

async fn respond<B>(
    request: Request<B>,
    answer: Arc<impl Fn(&str) -> Answer + Send + Sync + 'static>,
) -> Result<Response<String>, Infallible> {
    let (path, method) = (request.uri().path().to_owned(), request.method().clone());
    // Work that still waits for a thread when its caller goes is not done.
    let (sender, receiver) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || match method {
        _ if sender.is_closed() => {}
        Method::GET | Method::HEAD => drop(sender.send(answer(&path))),
        _ => drop(sender.send(Answer::text(StatusCode::METHOD_NOT_ALLOWED, "this is read-only"))),
    });
    let Answer { status, content_type, body } = receiver
        .await
        .unwrap_or_else(|_| Answer::text(StatusCode::INTERNAL_SERVER_ERROR, "it failed"));
    let response = Response::builder().status(status).header(CONTENT_TYPE, content_type).body(body);
    Ok(response.expect("the headers are constants"))
}
