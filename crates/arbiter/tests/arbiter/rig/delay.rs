//! A way to each member on which all that the member sends arrives late.

use std::io::{Read, Write, copy};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

pub struct Delay {
    pub addresses: Vec<SocketAddr>,
    length: Arc<Mutex<Duration>>,
}

impl Delay {
    /// It delays nothing until it is `set`.
    pub fn before(members: &[SocketAddr]) -> Self {
        let length = Arc::<Mutex<Duration>>::default();
        let listen = |&member: &SocketAddr| {
            let listener = TcpListener::bind((member.ip(), 0)).unwrap();
            let (address, length) = (listener.local_addr().unwrap(), Arc::clone(&length));
            spawn(move || listener.incoming().for_each(|it| join(it.unwrap(), member, &length)));
            address
        };
        Self { addresses: members.iter().map(listen).collect(), length }
    }

    pub fn set(&self, length: Duration) {
        *self.length.lock().unwrap() = length;
    }
}

fn join(mut client: TcpStream, member: SocketAddr, length: &Arc<Mutex<Duration>>) {
    let Ok(mut member) = TcpStream::connect(member) else { return };
    let (mut from, mut to) = (client.try_clone().unwrap(), member.try_clone().unwrap());
    spawn(move || (copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    let ((hold, held), length) = (mpsc::channel(), Arc::clone(length));
    spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(count @ 1..) = member.read(&mut buffer) {
            let _ = hold.send((Instant::now() + *length.lock().unwrap(), buffer[..count].to_vec()));
        }
    });
    spawn(move || {
        for (due, bytes) in held {
            sleep(due.saturating_duration_since(Instant::now()));
            let _ = client.write_all(&bytes);
        }
        client.shutdown(Shutdown::Both)
    });
}
