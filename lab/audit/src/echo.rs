//! A plain TCP echo server, for `serve --port`. It uses nothing of Driftline.

use std::fs::OpenOptions;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};

pub fn serve(port: u16) -> anyhow::Result<()> {
    for connection in TcpListener::bind(("0.0.0.0", port))?.incoming() {
        let connection = connection?;
        std::thread::spawn(move || echo(&connection));
    }
    Ok(())
}

/// Notes each connection that it gets, by the first line.
fn echo(mut connection: &TcpStream) -> io::Result<u64> {
    let (mut incoming, mut first) = (BufReader::new(connection), String::new());
    incoming.read_line(&mut first)?;
    OpenOptions::new().create(true).append(true).open("served")?.write_all(first.as_bytes())?;
    connection.write_all(first.as_bytes())?;
    io::copy(&mut incoming, &mut connection)
}
