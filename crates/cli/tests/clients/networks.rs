//! Networks that are cut, in each way that a real one can be, and networks that are only slow.
//!
//! Each test has a network namespace of its own. The limits on time here are promised ones.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use driftline_client::{Framing, Node, Stream};
use driftline_cluster::Plan;
use driftline_core::ProcessId;
use driftline_faults::{Cluster, Cut, Impairment, Network, Traffic};
use driftline_local::DATA_BYTES_MAX;
use driftline_node::control::{LinkUsage, Request, Response};

use crate::rig::{Rig, Running, eventually, pattern, role};

crate::tests! {
    // The longest goes first.
    a_large_write_and_a_move_share_a_narrow_link,
    #[timed] a_cut_between_two_nodes_is_gone_round,
    #[timed] a_one_way_cut_is_gone_round,
    #[timed] a_cut_of_links_alone_is_gone_round,
    #[timed] a_one_way_cut_of_large_packets_is_gone_round,
    #[timed] a_cut_of_large_packets_is_gone_round_while_small_ones_flow,
    #[timed] a_first_link_is_made_round_a_cut,
    links_keep_nodes_in_touch_where_no_datagram_passes,
    a_main_loop_may_stand_still_where_no_datagram_passes,
    a_busy_link_leaves_tcp_once_datagrams_pass_again,
    #[timed] a_detour_outlives_its_relay,
    an_unmodified_program_moves_round_a_cut,
    an_unmodified_program_moves_round_a_cut_of_large_packets_that_no_link_has_met,
    a_move_round_a_cut_ends_though_its_relay_is_paused,
    #[timed] an_idle_stream_fails_on_both_sides_when_there_is_no_way_round,
    #[timed] a_cut_of_data_alone_fails_on_both_sides_when_there_is_no_way_round,
    #[timed] a_cut_of_data_alone_fails_an_idle_stream_too,
    #[timed] two_nodes_go_on_when_all_others_die,
    #[timed] a_small_write_passes_a_large_one_on_a_narrow_link,
    slow_peers_hold_up_no_large_write_of_a_healthy_one,
    loss_and_a_long_round_trip_only_delay,
    starved_nodes_make_links_and_lose_nothing,
    #[timed] a_filter_on_tcp_or_a_wrong_mtu_needs_no_detour,
    nor_does_a_wrong_mtu_where_links_or_tunnels_use_tcp,
    a_move_copies_in_large_packets_just_where_those_pass,
    known_issue_without_tcp_an_mtu_of_1060_loses_a_stream,
    a_full_network_only_delays_and_is_not_flooded,
}

const FLOWS_AGAIN_WITHIN: Duration = Duration::from_secs(2);
const FAILS_WITHIN: Duration = Duration::from_secs(5);
/// Several packets' worth.
const MESSAGE_BYTES: usize = 6000;

/// The two ends of a socket, with the connections to their nodes that keep them open.
struct Pair([(Node, Stream); 2]);

impl Pair {
    fn between(rig: &Rig, near: usize, far: usize) -> Self {
        Self(rig.connected(near, far, Framing::Messages))
    }

    /// Passes a message each way, and says how long that took.
    #[track_caller]
    fn exchange(&self, bytes: usize) -> Duration {
        let (began, [(_, near), (_, far)]) = (Instant::now(), &self.0);
        for (from, to) in [(near, far), (far, near)] {
            from.send(&pattern(bytes)).unwrap();
            assert!(to.receive(1).unwrap().unwrap().data == pattern(bytes));
        }
        began.elapsed()
    }

    #[track_caller]
    fn flows_again(&self) {
        let took = self.exchange(MESSAGE_BYTES);
        eprintln!("data flowed again after {took:?}");
        assert!(took < FLOWS_AGAIN_WITHIN, "{took:?}");
    }

    /// Keeps exchanging for longer than any deadline.
    fn lasts(&self) {
        let began = Instant::now();
        while began.elapsed() < FAILS_WITHIN {
            self.exchange(MESSAGE_BYTES);
            thread::sleep(Duration::from_millis(100));
        }
    }

    /// Both ends wait to read, and must be told of the loss in time.
    fn fails_after(&self, fault: impl FnOnce()) {
        let began = Instant::now();
        thread::scope(|scope| {
            for (_, end) in &self.0 {
                scope.spawn(move || {
                    end.receive(1).unwrap_err();
                    eprintln!("the error came after {:?}", began.elapsed());
                    assert!(began.elapsed() < FAILS_WITHIN, "{:?}", began.elapsed());
                });
            }
            fault();
        });
    }
}

fn start(nodes: usize) -> Rig {
    let network = Some(Network::enter(Duration::ZERO).unwrap().impairable());
    let plan = Plan::new(nodes, env!("CARGO_BIN_EXE_driftline").into());
    Rig(Cluster::start_in(network, plan).unwrap())
}

fn links(rig: &Rig, node: usize) -> LinkUsage {
    let Response::Usage(usage) = rig.ask(node, Request::Usage) else { panic!() };
    usage.links
}

fn status(rig: &Rig) -> String {
    rig.run(0, Command::new(env!("CARGO_BIN_EXE_driftline")).arg("status")).finish()
}

fn between(one_way: bool) -> Cut {
    Cut::Between { victim: 0, other: 1, one_way }
}

/// The link takes a detour, stays there while the cut lasts, and comes back when it heals.
fn is_gone_round(cut: Cut, traffic: Traffic) {
    let rig = start(3);
    let pair = Pair::between(&rig, 0, 1);
    pair.exchange(MESSAGE_BYTES);
    rig.0.cut(&cut, traffic).unwrap();
    pair.flows_again();
    let resets = links(&rig, 0).resets;
    pair.lasts();
    pair.exchange(100_000);
    assert_eq!((links(&rig, 0).resets, links(&rig, 2).relayed), (resets, 1));
    assert!(status(&rig).contains("relayed: n0-n1 via n2"), "{}", status(&rig));

    rig.0.heal(&cut, traffic).unwrap();
    eventually("the direct path", || {
        pair.exchange(MESSAGE_BYTES);
        (links(&rig, 0).detours.is_empty() && links(&rig, 2).relayed == 0).then_some(())
    });
    pair.flows_again();
}

fn a_cut_between_two_nodes_is_gone_round() {
    is_gone_round(between(false), Traffic::All);
}

fn a_one_way_cut_is_gone_round() {
    is_gone_round(between(true), Traffic::All);
}

fn a_cut_of_links_alone_is_gone_round() {
    is_gone_round(between(false), Traffic::Links);
}

fn a_one_way_cut_of_large_packets_is_gone_round() {
    is_gone_round(between(true), Traffic::Large);
}

/// The small packets are acknowledged selectively, which must not pass for progress.
fn a_cut_of_large_packets_is_gone_round_while_small_ones_flow() {
    let rig = start(3);
    let (pair, over) = (Pair::between(&rig, 0, 1), AtomicBool::new(false));
    let chatter = Pair::between(&rig, 0, 1);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !over.load(Ordering::Relaxed) {
                chatter.0[0].1.write_ahead("small").unwrap();
                thread::sleep(Duration::from_millis(20));
            }
        });
        rig.0.cut(&between(false), Traffic::Large).unwrap();
        let flowed = scope.spawn(|| pair.flows_again()).join();
        over.store(true, Ordering::Relaxed);
        flowed.unwrap();
    });
}

fn a_first_link_is_made_round_a_cut() {
    for traffic in [Traffic::All, Traffic::Links, Traffic::Large] {
        let rig = start(3);
        rig.0.cut(&between(false), traffic).unwrap();
        let began = Instant::now();
        Pair::between(&rig, 0, 1).exchange(MESSAGE_BYTES);
        assert!(began.elapsed() < FLOWS_AGAIN_WITHIN, "{traffic:?}: {:?}", began.elapsed());
    }
}

pub fn drop_all(packets: &str) {
    let rule = format!(
        "table ip firewall {{ chain in {{ type filter hook input priority 0; {packets} drop; }}; }}"
    );
    assert!(Command::new("nft").arg(rule).status().unwrap().success());
}

/// Keeps the daemon's main thread from running, and none of its others.
#[allow(unsafe_code)]
fn hold_main_loop(daemon: u32, span: Duration) {
    let request = |request| {
        // SAFETY: none of these requests reads or writes any memory of this process.
        let result = unsafe { libc::ptrace(request, daemon as libc::pid_t, 0usize, 0usize) };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
    };
    request(libc::PTRACE_SEIZE);
    request(libc::PTRACE_INTERRUPT);
    thread::sleep(span);
    request(libc::PTRACE_DETACH);
}

/// Its link cannot speak for the node meanwhile.
fn a_main_loop_may_stand_still_where_no_datagram_passes() {
    let rig = start(3);
    let pair = Pair::between(&rig, 0, 1);
    drop_all("ip protocol udp");
    hold_main_loop(rig.0.node(1).pid.unwrap(), Duration::from_secs(6));
    pair.exchange(MESSAGE_BYTES);
    assert_nothing_was_lost(&rig);
}

fn links_keep_nodes_in_touch_where_no_datagram_passes() {
    let rig = start(3);
    let idle = Pair::between(&rig, 0, 1);
    drop_all("ip protocol udp");
    thread::sleep(2 * FAILS_WITHIN);
    idle.exchange(MESSAGE_BYTES);
    Pair::between(&rig, 1, 2).lasts();
    assert_nothing_was_lost(&rig);
}

fn a_busy_link_leaves_tcp_once_datagrams_pass_again() {
    let rig = start(2);
    drop_all("ip protocol udp");
    let pair = Pair::between(&rig, 0, 1);
    pair.exchange(MESSAGE_BYTES);
    assert_eq!((links(&rig, 0).open, links(&rig, 0).channels.open), (1, 0));

    assert!(Command::new("nft").arg("delete table ip firewall").status().unwrap().success());
    let healed = Instant::now();
    while links(&rig, 0).channels.open == 0 {
        assert!(healed.elapsed() < 6 * FAILS_WITHIN, "it has stayed on TCP");
        pair.exchange(MESSAGE_BYTES);
    }
    pair.exchange(MESSAGE_BYTES);
    assert_nothing_was_lost(&rig);
}

/// The kernel of a paused relay goes on acknowledging what it is sent.
fn a_detour_outlives_its_relay() {
    let rig = start(5);
    let pair = Pair::between(&rig, 0, 1);
    rig.0.cut(&between(false), Traffic::All).unwrap();
    pair.flows_again();
    for fault in [driftline_cluster::Cluster::kill, driftline_cluster::Cluster::pause] {
        let relay = &links(&rig, 0).detours[0].through;
        fault(&rig.0, relay[1..].parse().unwrap());
        pair.flows_again();
        pair.lasts();
    }
}

/// A stage on n0, as `run` is, whose memory has to cross a tunnel when it moves.
struct Stage {
    run: Running,
    id: ProcessId,
}

impl Stage {
    const SCRIPT: &str = "/usr/bin/python3 -uc 'kept = b\"x\" * (8 << 20); print(); input(); print(kept.count(b\"x\"))'";

    fn start(rig: &Rig) -> Self {
        let (others, node) = (1..rig.0.size(), rig.node(0));
        others.clone().for_each(|other| _ = rig.ask(other, Request::Cordon));
        eventually("only n0 is open", || (node.nodes().unwrap().len() == 1).then_some(()));
        let mut command = Command::new(env!("CARGO_BIN_EXE_driftline"));
        command.env_clear().env("DRIFTLINE_SOCKET", rig.socket(0));
        let mut run = rig.run(0, command.args(["run", Self::SCRIPT]).stdin(Stdio::piped()));
        BufReader::new(run.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        others.for_each(|other| _ = rig.ask(other, Request::Uncordon));
        eventually("all are open", || (node.nodes().unwrap().len() == rig.0.size()).then_some(()));
        Self { run, id: rig.look_for(|it| it.command == Self::SCRIPT).unwrap().1.id }
    }

    fn ends_whole(mut self) {
        writeln!(self.run.0.stdin.take().unwrap()).unwrap();
        assert_eq!(self.run.finish(), format!("{}\n", 8 << 20));
    }
}

fn an_unmodified_program_moves_round_a_cut() {
    let rig = start(3);
    let stage = Stage::start(&rig);
    rig.0.cut(&between(false), Traffic::All).unwrap();
    let pair = Pair::between(&rig, 0, 1);
    pair.exchange(MESSAGE_BYTES);
    // So that the relay still has the last bytes when the source closes the tunnel.
    rig.0.impair(1, Impairment { mbit_s: Some(200.0), ..Impairment::default() }).unwrap();
    rig.try_move(stage.id).unwrap();
    stage.ends_whole();
}

fn an_unmodified_program_moves_round_a_cut_of_large_packets_that_no_link_has_met() {
    let rig = start(3);
    let (stage, pair) = (Stage::start(&rig), Pair::between(&rig, 0, 1));
    pair.exchange(MESSAGE_BYTES);
    rig.0.cut(&between(false), Traffic::Large).unwrap();
    rig.try_move(stage.id).unwrap();
    stage.ends_whole();
}

/// In bytes, by any one of the node's TCP connections.
fn most_received(rig: &Rig, node: usize) -> u64 {
    let ip = rig.0.node(node).ip.to_string();
    let listing = Command::new("ss").args(["-Htin", "src", &ip]).output().unwrap().stdout;
    let listing = String::from_utf8(listing).unwrap();
    let counts = listing.split_whitespace().filter_map(|it| it.strip_prefix("bytes_received:"));
    counts.map(|it| it.parse().unwrap()).max().unwrap_or(0)
}

/// The relay's kernel keeps the tunnel open, so only the link can tell that it leads nowhere.
fn a_move_round_a_cut_ends_though_its_relay_is_paused() {
    let rig = start(4);
    let stage = Stage::start(&rig);
    rig.0.cut(&between(false), Traffic::All).unwrap();
    let pair = Pair::between(&rig, 0, 1);
    pair.exchange(MESSAGE_BYTES);
    let relay = links(&rig, 0).detours[0].through[1..].parse().unwrap();
    let narrow = Impairment { mbit_s: Some(2.0), ..Impairment::default() };
    rig.0.impair(relay, narrow).unwrap();
    thread::scope(|scope| {
        let moved = scope.spawn(|| rig.try_move(stage.id));
        eventually("the memory flows", || (most_received(&rig, 1) > 100_000).then_some(()));
        rig.0.pause(relay);
        // The copy for its twin breaks, and the second try goes through the other relay.
        moved.join().unwrap().unwrap();
    });
    stage.ends_whole();
}

fn an_idle_stream_fails_on_both_sides_when_there_is_no_way_round() {
    for one_way in [false, true] {
        let rig = start(3);
        let pair = Pair::between(&rig, 0, 1);
        pair.fails_after(|| {
            rig.0.cut(&Cut::Apart { victims: vec![0], one_way }, Traffic::All).unwrap();
            eventually("the suspicion", || (links(&rig, 1).suspected == ["n0"]).then_some(()));
        });
    }
}

fn a_cut_of_data_alone_fails_on_both_sides_when_there_is_no_way_round() {
    for traffic in [Traffic::Links, Traffic::Large] {
        let rig = start(3);
        let pair = Pair::between(&rig, 0, 1);
        rig.0.cut(&Cut::Apart { victims: vec![0], one_way: false }, traffic).unwrap();
        pair.fails_after(|| drop(pair.0[0].1.send(&pattern(MESSAGE_BYTES)).unwrap_err()));
    }
}

/// Among six, each of the two has enough peers to go by the hubs.
fn a_cut_of_data_alone_fails_an_idle_stream_too() {
    for (nodes, traffic) in [(3, Traffic::Links), (6, Traffic::Large)] {
        let rig = start(nodes);
        let others = (2..nodes).flat_map(|it| [0, 1].map(|end| Pair::between(&rig, end, it)));
        let (_others, pair) = (Vec::from_iter(others), Pair::between(&rig, 0, 1));
        let cut = Cut::Apart { victims: vec![0], one_way: true };
        pair.fails_after(|| rig.0.cut(&cut, traffic).unwrap());
    }
}

/// Witnesses answer every heartbeat, so the two nodes that send the least are not among them.
fn two_nodes_go_on_when_all_others_die() {
    let rig = start(25);
    thread::sleep(Duration::from_secs(1));
    let sent = |node| links(&rig, node).datagrams_sent;
    let before: Vec<_> = (0..25).map(sent).collect();
    thread::sleep(Duration::from_secs(2));
    let mut nodes: Vec<_> = (0..25).collect();
    nodes.sort_by_cached_key(|&node| sent(node) - before[node]);
    let pair = Pair::between(&rig, nodes[0], nodes[1]);

    nodes[2..].iter().for_each(|&node| rig.0.kill(node));
    thread::sleep(FAILS_WITHIN);
    pair.lasts();
    let cut = Cut::Between { victim: nodes[0], other: nodes[1], one_way: false };
    pair.fails_after(|| rig.0.cut(&cut, Traffic::All).unwrap());
}

fn impair(rig: &Rig, impairment: Impairment) {
    (0..rig.0.size()).for_each(|node| rig.0.impair(node, impairment).unwrap());
}

fn assert_nothing_was_lost(rig: &Rig) {
    (0..rig.0.size()).for_each(|node| assert_eq!(links(rig, node).losses, 0, "n{node}"));
}

/// The writer is on n1 and its reader on n0. It moves to n2 half a second into its write.
fn moves_during_a_large_write(rig: &Rig) {
    let node = rig.node(0);
    let (mut from, to) = node.pipe().unwrap();
    let writer = node.spawn(&role("large writer"), vec![to.into()], Some("n1")).unwrap();
    eventually("the write", || (links(rig, 1).queued_bytes > 1 << 20).then_some(()));
    thread::sleep(Duration::from_millis(500));
    thread::scope(|scope| {
        scope.spawn(|| rig.try_move(writer).unwrap());
        let mut read = Vec::new();
        from.read_to_end(&mut read).unwrap();
        assert!(read == pattern(DATA_BYTES_MAX));
    });
    assert_nothing_was_lost(rig);
}

fn a_large_write_and_a_move_share_a_narrow_link() {
    let rig = start(3);
    impair(&rig, Impairment { mbit_s: Some(1.0), ..Impairment::default() });
    moves_during_a_large_write(&rig);
}

/// 128 KiB in the kernel's buffer would be a second's wait here.
fn a_small_write_passes_a_large_one_on_a_narrow_link() {
    let rig = start(2);
    impair(&rig, Impairment { mbit_s: Some(1.0), ..Impairment::default() });
    let [small, large] = [(); 2].map(|()| Pair::between(&rig, 0, 1));
    large.0[0].1.write_ahead(pattern(DATA_BYTES_MAX)).unwrap();
    thread::sleep(Duration::from_secs(1));
    let mut waits: Vec<_> = (0..9).map(|_| small.exchange(10)).collect();
    waits.sort();
    eprintln!("beside a large write, small ones took {waits:?}");
    assert!(waits[4] < Duration::from_secs(1) && links(&rig, 0).queued_bytes > 1 << 20);
}

/// The slow peers' frames are more than the receiver has room for, and the first is whole after some minutes.
fn slow_peers_hold_up_no_large_write_of_a_healthy_one() {
    const SLOW: std::ops::Range<usize> = 2..5;
    let rig = start(SLOW.end);
    let healthy = Pair::between(&rig, 1, 0);
    let uploads = Vec::from_iter(SLOW.flat_map(|it| [it; 6]).map(|it| Pair::between(&rig, it, 0)));
    for node in SLOW {
        rig.0.impair(node, Impairment { mbit_s: Some(1.0), ..Impairment::default() }).unwrap();
    }
    uploads.iter().for_each(|it| it.0[0].1.write_ahead(pattern(DATA_BYTES_MAX)).unwrap());
    let has_all_queued = |node| links(&rig, node).queued_bytes >= 6 * DATA_BYTES_MAX as u64;
    eventually("the uploads", || SLOW.into_iter().all(has_all_queued).then_some(()));
    thread::sleep(Duration::from_secs(2));
    healthy.exchange(200_000);
    healthy.exchange(DATA_BYTES_MAX);
    assert!(SLOW.into_iter().all(has_all_queued), "it has waited for an upload");
    // Their ends would wait for the uploads as they close.
    SLOW.for_each(|node| rig.0.kill(node));
}

fn loss_and_a_long_round_trip_only_delay() {
    let rig = start(3);
    let round_trip = Duration::from_millis(200);
    impair(&rig, Impairment { mbit_s: None, loss_percent: 5.0, round_trip });
    let idle = Pair::between(&rig, 1, 2);
    moves_during_a_large_write(&rig);
    idle.exchange(MESSAGE_BYTES);
}

fn starved_nodes_make_links_and_lose_nothing() {
    const NODES: usize = 8;
    let rig = start(NODES);
    let _starvation = rig.0.starve(&Vec::from_iter(0..NODES), 30).unwrap();
    thread::scope(|scope| {
        for (near, far) in (0..NODES).flat_map(|near| (0..near).map(move |far| (near, far))) {
            let rig = &rig;
            scope.spawn(move || Pair::between(rig, near, far).lasts());
        }
    });
    assert_nothing_was_lost(&rig);
}

fn a_filter_on_tcp_or_a_wrong_mtu_needs_no_detour() {
    for packets in ["ip protocol tcp", "ip length > 1400"] {
        let rig = start(2);
        let pair = Pair::between(&rig, 0, 1);
        drop_all(packets);
        pair.flows_again();
        pair.lasts();
        pair.exchange(100_000);
        assert_eq!((links(&rig, 0).channels.open, links(&rig, 0).resets), (1, 0), "{packets}");
    }
}

/// The filter is to see packets as a wire would.
fn drop_larger_than(bytes: usize) {
    let words = ["link", "set", "lo", "gso_max_segs", "1"];
    assert!(Command::new("ip").args(words).status().unwrap().success());
    drop_all(&format!("ip length > {bytes}"));
}

fn nor_does_a_wrong_mtu_where_links_or_tunnels_use_tcp() {
    for has_udp in [true, false] {
        let rig = start(2);
        drop_larger_than(1400);
        if !has_udp {
            drop_all("ip protocol udp");
        }
        let (stage, pair) = (Stage::start(&rig), Pair::between(&rig, 0, 1));
        pair.exchange(100_000);
        rig.try_move(stage.id).unwrap();
        stage.ends_whole();
    }
}

/// What has passed before the path narrowed, or passes only the other way or by UDP, must not mislead it.
fn a_move_copies_in_large_packets_just_where_those_pass() {
    for narrowed in 0..2 {
        let rig = start(3);
        let stage = Stage::start(&rig);
        let nft = |words: &str| {
            let output = Command::new("nft").arg(words).output().unwrap();
            assert!(output.status.success(), "{output:?}");
            String::from_utf8(output.stdout).unwrap()
        };
        // This only makes the counter see packets as a wire would.
        drop_larger_than(65_534);
        nft("table ip tally { chain in { type filter hook input priority 0; \
             ip protocol tcp ip length > 1400 counter; }; }");
        // The stage's memory fills about 6,000. After three moves it is on its first node again.
        eventually("large packets", || {
            (0..3).for_each(|_| rig.try_move(stage.id).unwrap());
            let tally = nft("list table ip tally");
            let count = tally.split(' ').skip_while(|&it| it != "packets").nth(1).unwrap();
            (count.parse::<u64>().unwrap() > 5000).then_some(())
        });
        let [from, to] = [narrowed, 1 - narrowed].map(|it| rig.0.node(it).ip);
        drop_all(&format!("ip saddr {from} ip daddr {to} ip protocol tcp ip length > 1100"));
        rig.try_move(stage.id).unwrap();
        stage.ends_whole();
    }
}

/// Expected to fail: the smallest datagrams of a link are larger, with their headers.
fn known_issue_without_tcp_an_mtu_of_1060_loses_a_stream() {
    let rig = start(2);
    let Pair([(_near, writer), (_far, _reader)]) = Pair::between(&rig, 0, 1);
    drop_all("ip protocol tcp");
    drop_larger_than(1060);
    assert!(writer.send(&pattern(100_000)).is_err(), "this is fixed now");
}

/// Every pair has packets to send at once, and together they are many times what the queue holds.
fn a_full_network_only_delays_and_is_not_flooded() {
    const NODES: usize = 24;
    let network = Some(Network::enter(Duration::ZERO).unwrap());
    let plan = Plan::new(NODES, env!("CARGO_BIN_EXE_driftline").into());
    let rig = Rig(Cluster::start_in(network, plan).unwrap());
    let run = |program: &str, words: &str| {
        let output = Command::new(program).args(words.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        output.stdout
    };
    run("ip", "link set lo mtu 1500 gso_max_segs 1");
    let ends = (0..NODES).flat_map(|near| (0..near).map(move |far| (near, far)));
    let pairs: Vec<_> = ends.map(|(near, far)| Pair::between(&rig, near, far)).collect();
    run("tc", "qdisc add dev lo root handle 1: tbf rate 120mbit burst 100k mpu 1500 limit 100k");
    run("tc", "qdisc add dev lo parent 1:1 pfifo limit 4000");
    thread::scope(|scope| {
        pairs.iter().for_each(|pair| drop(scope.spawn(|| pair.exchange(60_000))));
    });
    assert_nothing_was_lost(&rig);
    let queues: serde_json::Value =
        serde_json::from_slice(&run("tc", "-s -j qdisc show dev lo")).unwrap();
    let [dropped, passed] = ["drops", "packets"].map(|it| queues[0][it].as_u64().unwrap());
    eprintln!("{dropped} packets were dropped, and {passed} passed");
    assert!(dropped * 20 < passed);
}
