//! What the same records do on kernel pipes and on plain TCP, to stand beside a bulk group's figures.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crate::process::Arrivals;
use crate::random::Random;
use crate::workload::Group;

const SPAN: Duration = Duration::from_millis(300);
const READ_BYTES: usize = 65_536;

pub fn kernel_pipes(group: &Group, stages: u32) -> io::Result<f64> {
    bytes_s(group, stages, io::pipe)
}

pub fn plain_tcp(group: &Group, stages: u32) -> io::Result<f64> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    bytes_s(group, stages, || {
        let writer = TcpStream::connect(listener.local_addr()?)?;
        writer.set_nodelay(true)?;
        Ok((listener.accept()?.0, writer))
    })
}

/// Runs one pipeline, a thread a stage. Nothing is made, verified or acknowledged: this is a ceiling.
fn bytes_s<R: Read + Send, W: Write + Send>(
    group: &Group,
    stages: u32,
    pair: impl Fn() -> io::Result<(R, W)>,
) -> io::Result<f64> {
    let mut sizes = Arrivals::of(group, Random::new(0));
    let data = vec![0; group.sizes.iter().map(|&(size, _)| size as usize).max().unwrap_or(0)];
    thread::scope(|scope| {
        let (mut reader, mut source) = pair()?;
        for _ in 2..stages {
            let (next, writer) = pair()?;
            let reader = std::mem::replace(&mut reader, next);
            scope.spawn(|| copy(reader, writer));
        }
        let began = Instant::now();
        scope.spawn(move || {
            while began.elapsed() < SPAN && source.write_all(&data[..sizes.size() as usize]).is_ok()
            {
            }
        });
        Ok(copy(reader, io::sink())? as f64 / began.elapsed().as_secs_f64())
    })
}

/// Not `io::copy`, which would splice.
fn copy(mut from: impl Read, mut to: impl Write) -> io::Result<usize> {
    let (mut buffer, mut copied) = (vec![0; READ_BYTES], 0);
    while let len @ 1.. = from.read(&mut buffer)? {
        to.write_all(&buffer[..len])?;
        copied += len;
    }
    Ok(copied)
}
