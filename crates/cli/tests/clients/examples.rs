//! The examples, as a user would run them.

use std::io::{BufRead, BufReader, read_to_string};
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use driftline_client::Direction;

use crate::rig::{Rig, Running, eventually, role};

crate::tests! {
    shout,
    echo,
    redis_counter,
}

fn shout() {
    shouting(role("shout"));
}

pub fn shouting(mut command: Command) {
    assert_eq!(Rig::start().run(0, command.arg("n2")).finish(), "n2: HELLO\nn2: WORLD\n");
}

fn echo() {
    let rig = Rig::start();
    let _servers = [1, 2].map(|node| {
        let mut server = rig.run(node, &mut role("echo"));
        let said = BufReader::new(server.0.stdout.as_mut().unwrap()).lines().next();
        assert_eq!(said.unwrap().unwrap(), format!("listening on n{node}"));
        server
    });
    let node = rig.node(0);
    for word in (0..20).map(|number| format!("word {number}")) {
        let stream = node.connect_to("echo", None).unwrap();
        stream.send(word.as_bytes()).unwrap();
        stream.half_close(Direction::Write).unwrap();
        assert_eq!(read_to_string(stream).unwrap(), word);
    }
}

fn redis_counter() {
    counting(role("redis_counter"), 100);
}

/// A moving process keeps one connection to a real Redis server, and none of its commands is lost or
/// repeated.
pub fn counting(mut command: Command, moves: usize) {
    let rig = Rig::start();
    rig.open_door("out");
    let address = SocketAddr::from((rig.0.node(2).ip, 6379));
    let mut server = Command::new("redis-server");
    server.args(["--bind", &address.ip().to_string(), "--protected-mode", "no", "--save", ""]);
    let _server = Running(server.stdout(Stdio::null()).spawn().expect("redis-server is installed"));
    eventually("Redis", || TcpStream::connect(address).ok());
    let ask = |words: &str| {
        let mut client = Command::new("redis-cli");
        rig.run(0, client.args(["-h", &address.ip().to_string()]).args(words.split(' '))).finish()
    };
    let length = || ask("LLEN numbers").trim().parse::<u64>().unwrap();
    let connections = || {
        let all = ask("CLIENT LIST");
        let others = all.lines().filter(|line| !line.contains("cmd=client"));
        let counters =
            others.filter(|line| line.contains("cmd=exists") || line.contains("cmd=rpush"));
        counters.map(|line| line.split(' ').next().unwrap().to_owned()).collect::<Vec<_>>()
    };

    let first = rig.run(1, command.args(["out", &address.to_string()]));
    let (_, counter) = rig.find(&format!("out {address}"));
    eventually("the first number", || (length() > 0).then_some(()));
    let before = connections();
    for _ in 0..moves {
        let so_far = length();
        rig.move_around(counter.id, 1);
        eventually("more numbers", || (length() > so_far).then_some(()));
    }
    first.finish();
    assert_eq!((before.len(), &before), (1, &connections()));
    assert_eq!(rig.find(&format!("out {address}")).1.moves as usize, moves);
    ask("SET stop 1");
    eventually("its exit", || rig.look_for(|it| it.id == counter.id).is_none().then_some(()));
    let numbers = ask("LRANGE numbers 0 -1");
    assert!(numbers.lines().map(|line| line.parse::<u64>().unwrap()).eq(1..=length()));
}
