//! `localhost` and a Unix path keep their meaning.

use std::net::TcpListener;
use std::process::Command;

use super::differences::listen;
use crate::{Job, Rig, eventually};

/// The second node has a network of its own, and a directory `own` too. That is scratch, or a mask would refuse the move first.
const CLUSTER: &str = r#"
set -e
mkdir own; "$0" certs --out pki arbiter here there
keys() { echo --cacert pki/ca.pem --cert "pki/$1.pem" --key "pki/$1.key"; }
node() { echo node --name "$1" --listen "$2:7400" --arbiter 10.9.0.1:7401 --allow-root --shared-paths "$PWD" --scratch-paths "$PWD/own" "$(keys "$1")"; }
ip link add near type veth peer name far; ip address add 10.9.0.1/24 dev near; ip link set near up
[ -z "$1" ] || nft "add table ip own; add chain ip own out { type nat hook output priority 0; }; add rule ip own out $1"
exec </dev/null >log 2>&1
"$0" arbiter --listen 10.9.0.1:7401 --members 10.9.0.1:7401 --data-dir arbiter $(keys arbiter) &
"$0" $(node here 10.9.0.1) &
unshare --net --mount sh -c 'mount -t tmpfs none own; touch ready
    until ip address add 10.9.0.2/24 dev far; do sleep 0.05; done
    ip link set lo up; ip link set far up; exec "$@"' sh "$0" $(node there 10.9.0.2) &
until [ -e ready ]; do sleep 0.05; done
ip link set far netns $!
"#;
const CLIENT: &str = "/usr/bin/python3 client.py";
const SENDER: &str = r#"
#include <netinet/in.h>
#include <sys/un.h>
int main(int count, char **arguments) {
    struct sockaddr_in server = {AF_INET, htons(atoi(arguments[2])), {htonl(INADDR_LOOPBACK)}};
    struct sockaddr_un log = {AF_UNIX, "own/log.sock"};
    int way = *arguments[1], it = socket(way == 'u' ? AF_UNIX : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
    if (way == 'u') return sendto(it, 0, 0, 0, (void *)&log, sizeof log);
    if (way == 't') return sendto(it, 0, 0, 0, (void *)&server, sizeof server);
    if (way == 'c') return connect(it, (void *)&server, sizeof server) || send(it, 0, 0, 0);
    if (way == 's') sendto(it, 0, 0, 0, (void *)&(struct sockaddr_in){AF_INET, htons(7002), server.sin_addr}, sizeof server);
    return sendmsg(it, &(struct msghdr){&server, sizeof server}, 0);
}
"#;

#[test]
fn a_stage_that_has_called_its_machines_own_server_moves_only_where_that_is_the_same() {
    let own = "with socket.create_server(('127.0.0.1', 7001)): socket.create_connection(('127.0.0.1', 7001)).close()";
    moves_unless_refused(
        "",
        &[
            ("socket.create_connection(('localhost', 7000)).close()", Some("127.0.0.1:7000")),
            ("socket.socket(socket.AF_UNIX).connect('own/it.sock')", Some("own/it.sock")),
            ("socket.socket(socket.AF_UNIX).connect('it.sock')", None),
            ("socket.create_connection(('10.9.0.1', 7000)).close()", None),
            ("socket.getaddrinfo('localhost', None)", None),
            ("socket.getaddrinfo(None, 7000, flags=socket.AI_PASSIVE)", None),
            ("socket.socket().connect_ex(('127.0.0.1', 7002))", None),
            (own, None),
        ],
    );
}

#[test]
fn so_does_one_that_has_sent_it_a_datagram() {
    let late = "socket.socket(type=2).sendto(b'x', ('127.0.0.1', 7005)); open('late', 'w').close()";
    moves_unless_refused(
        "",
        &[
            ("socket.socket(type=2).sendto(b'x', ('127.0.0.1', 7003))", Some("127.0.0.1:7003")),
            (
                "socket.socket(10, 2).sendmsg([b'x'], [], 0, ('::ffff:127.0.0.1', 7003))",
                Some("127.0.0.1:7003"),
            ),
            ("socket.socket(1, 2).sendto(b'x', 'own/log.sock')", Some("own/log.sock")),
            ("assert os.system('./sender to 7003') == 0", Some("127.0.0.1:7003")),
            ("socket.socket(type=2).sendto(b'x', ('10.9.0.1', 7003))", None),
            ("socket.socket(type=2).sendto(b'x', ('127.0.0.1', 7002))", None),
            (
                "it = socket.socket(type=2); it.bind(('', 0)); it.sendto(b'x', it.getsockname()); it.recv(1); it.close()",
                None,
            ),
            (late, Some("127.0.0.1:7005")),
        ],
    );
}

#[test]
fn so_does_a_static_one_unless_its_datagrams_are_known_to_have_gone_elsewhere() {
    let unheard = Some("`sender` has had a socket for datagrams that it never connected");
    moves_unless_refused(
        "",
        &[
            ("assert os.system('./sender message 7003') == 0", unheard),
            ("assert os.system('./sender unix 0') == 0", unheard),
            ("assert os.system('./sender connect 7003') == 0", Some("127.0.0.1:7003")),
            ("assert os.system('./sender connect 7002 && ./sender to 7002') == 0", None),
            ("socket.socket(type=2).close(); socket.if_nametoindex('lo')", None),
        ],
    );
}

/// Expected to fail: a socket counts as heard from its first address, and no filter can see that of a `sendmsg`.
#[test]
#[should_panic(expected = "it has left its server")]
fn so_does_a_static_one_that_sends_a_message_to_a_second_address() {
    moves_unless_refused("", &[("assert os.system('./sender second 7003') == 0", Some("7003"))]);
}

#[test]
fn so_does_one_whose_server_is_behind_the_packet_filter() {
    let call = "socket.create_connection(('127.0.0.1', 7004)).close()";
    moves_unless_refused("tcp dport 7004 redirect to :7000", &[(call, Some("127.0.0.1:7004"))]);
}

#[test]
fn so_does_one_whose_datagrams_the_packet_filter_may_have_forwarded() {
    let forwarded = Some("127.0.0.1:7004, which the packet filter may lead");
    moves_unless_refused(
        "udp dport 7004 redirect to :7003",
        &[
            ("socket.socket(type=2).sendto(b'x', ('127.0.0.1', 7004))", forwarded),
            (
                "with socket.socket(type=2) as it: it.connect(('127.0.0.1', 7004)); it.send(b'x')",
                forwarded,
            ),
            ("assert os.system('./sender connect 7004') == 0", forwarded),
            ("socket.getaddrinfo(None, 7004, flags=socket.AI_PASSIVE)", None),
            (
                "with socket.socket(type=2) as it: it.bind(('', 0)); it.sendto(b'x', it.getsockname())",
                None,
            ),
        ],
    );
}

/// Each case is a line of Python, and the address that is then to keep its stage on its machine. `rule` is one
/// for that machine's packet filter.
fn moves_unless_refused(rule: &str, cases: &[(&str, Option<&str>)]) {
    let rig = Rig::with(|sandbox| {
        let (model, mut bash) = (sandbox.command(""), Command::new("bash"));
        bash.args(["-c", CLUSTER]).arg(model.get_program()).arg(rule).current_dir(sandbox.path());
        bash.envs(model.get_envs().map(|(name, value)| (name, value.unwrap())));
        bash
    });
    eventually("both nodes are up", || {
        let listed =
            serde_json::from_slice::<Vec<serde_json::Value>>(&rig.run("nodes --json").stdout);
        listed.is_ok_and(|all| all.iter().filter(|it| it["state"] == "up").count() == 2)
    });
    let _servers =
        (TcpListener::bind("0.0.0.0:7000"), ["own/it.sock", "it.sock"].map(|it| listen(&rig, it)));
    let _datagrams = std::net::UdpSocket::bind("127.0.0.1:7003").unwrap();
    let _log = std::os::unix::net::UnixDatagram::bind(rig.path().join("own/log.sock")).unwrap();
    crate::signals::compile_with(&rig, "sender", SENDER, &["-static"]);
    let _cluster = Ender(&rig);
    for &(call, refusal) in cases {
        rig.write(
            "client.py",
            &format!("import os, socket\nprint('begun', flush=True)\ninput()\n{call}\nprint('called', flush=True)\ninput()"),
        );
        let mut job = Job::start(rig.command("run").arg(CLIENT));
        assert_eq!(job.read_line(), "begun", "{}", job.last_words());
        if rig.stage(CLIENT)["node"] != "here" {
            rig.ok(&format!("{} --to here", rig.move_command(CLIENT)));
        }
        job.feed(b"\n");
        assert_eq!(job.read_line(), "called", "{}", job.last_words());
        let is_late = std::fs::remove_file(rig.path().join("late")).is_ok();
        let _late = is_late.then(|| std::net::UdpSocket::bind("127.0.0.1:7005").unwrap());
        let leave = format!("{} --to there", rig.move_command(CLIENT));
        match refusal {
            Some(name) => {
                assert!(!rig.run(&leave).status.success(), "it has left its server");
                rig.fails(&leave, 1, &["its machine's own server", name])
            }
            None => drop(rig.ok(&leave)),
        }
        job.feed(b"\n");
        job.finish().expect(0, &[]);
    }
}

/// Ends a cluster that `down` does not know, also after a failure.
struct Ender<'a>(&'a Rig);

impl Drop for Ender<'_> {
    fn drop(&mut self) {
        for process in self.0.processes() {
            rustix::process::kill_process(process.pid, rustix::process::Signal::KILL).ok();
        }
    }
}

/// The resolver makes its own `connect`, which the filter reports. The name server says that no name exists.
#[test]
fn no_signal_fails_a_lookup() {
    const PROGRAM: &str = r#"
#include <netdb.h>
#include <resolv.h>
static void tick(int signal) {}
int main(void) {
    unsigned char packet[512];
    struct sockaddr_in server = {AF_INET, htons(5300), {htonl(INADDR_LOOPBACK)}}, asker;
    int served = socket(AF_INET, SOCK_DGRAM, 0), size = sizeof asker, count;
    bind(served, (void *)&server, sizeof server);
    int child = fork();
    while (!child && (count = recvfrom(served, packet, 512, 0, (void *)&asker, &size)) > 0)
        packet[2] |= 0x80, packet[3] = 0x83, sendto(served, packet, count, 0, (void *)&asker, size);
    res_init(), _res.nsaddr_list[0] = server, _res.nscount = _res.retry = 1;
    int progress = creat("progress", 0600);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(100, 100);
    for (count = 0; count < 100000; count++) {
        if (count % 1000 == 0) ftruncate(progress, count);
        int length = res_mkquery(QUERY, "example.test", C_IN, T_A, 0, 0, 0, packet, 256);
        if (res_send(packet, length, packet + 256, 256) < 0) break;
        if (count % 10) continue;
        struct addrinfo *found;
        if (getaddrinfo("example.test.", "80", 0, &found) != EAI_NONAME) break;
        if (gethostbyname("example.test.") || h_errno != HOST_NOT_FOUND) break;
    }
    kill(child, SIGKILL);
    printf("%d\n", count);
}
"#;
    let rig = Rig::new();
    crate::signals::compile_with(&rig, "lookups", PROGRAM, &["-lresolv"]);
    let mut job = rig.start("", "./lookups");
    // All of them can take minutes, so only a standstill counts as a hang.
    let progress = || std::fs::metadata(rig.path().join("progress")).map_or(0, |it| it.len());
    for made in (0..100_000).step_by(1000) {
        let mut has_ended = || job.child.try_wait().unwrap().is_some();
        eventually("a thousand more lookups", || progress() >= made || has_ended());
    }
    let answered = job.finish().expect(0, &[]);
    assert_eq!(answered, "100000\n", "a signal has failed a lookup");
}
