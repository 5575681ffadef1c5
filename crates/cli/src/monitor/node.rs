//! A node's health and metrics. None is labelled by stream, process or peer: there are too many.

use std::path::PathBuf;
use std::time::Duration;

use driftline_core::Duty;
use driftline_node::control::{Client, ClientError, Info, NodeUsage, PinCause};
use driftline_node::demand::NodeLoad;

use super::Reading;
use super::exposition::{Exposition, seconds};

const PATIENCE: Duration = Duration::from_secs(2);

pub fn watch(socket: PathBuf) -> impl FnMut() -> Reading {
    // Kept, so that a crowd of other clients cannot make a healthy node look dead.
    let mut line = None;
    let mut has_joined = false;
    move || {
        let mut ask = || {
            let mut client = line.take().map_or_else(|| Client::connect(&socket), Ok)?;
            let answers = (client.info(PATIENCE)?, client.usage(PATIENCE)?);
            line = Some(client);
            Ok::<_, ClientError>(answers)
        };
        let answer = ask();
        has_joined |= answer.is_ok();
        match answer {
            Ok((info, usage)) => Reading {
                live: Ok(()),
                ready: readiness(&info, &usage),
                metrics: metrics(&info, &usage),
            },
            // Restarting a node that waits for the arbiter would help nobody.
            Err(error) => Reading {
                live: if has_joined { Err(error.to_string()) } else { Ok(()) },
                ready: Err("it has not yet reached the arbiter".into()),
                metrics: Exposition::default(),
            },
        }
    }
}

fn readiness(info: &Info, usage: &NodeUsage) -> Result<(), String> {
    if info.identity.duty.is_leaving() {
        Err(format!("it is {}", info.identity.duty.name()))
    } else if usage.certificate_left.is_zero() {
        Err("its certificate has expired".into())
    } else if info.roster_size < 2 {
        Err("it knows no other node, and a write needs two".into())
    } else {
        Ok(())
    }
}

fn metrics(info: &Info, usage: &NodeUsage) -> Exposition {
    let NodeUsage { core, marks, links, host, clients, budget_bytes, uptime, .. } = usage;
    let cost = host.load.cost.unwrap_or_default();
    let mut all = Exposition::default();
    for (name, help, value) in [
        (
            "roster_nodes",
            "Nodes that this one knows to be in the cluster.",
            info.roster_size.into(),
        ),
        ("processes", "Processes on this node.", core.processes),
        ("streams", "Streams whose queues this node holds.", core.inboxes),
        (
            "streams_with_one_copy",
            "Streams whose bytes only this node is known to have.",
            usage.single_copies,
        ),
        ("stream_ends", "Reading and writing ends on this node.", core.references),
        ("mirrors", "Second copies that it keeps of other nodes' queues.", core.mirrors),
        ("listeners", "Listeners in which it has a part.", core.listeners),
        ("moves_under_way", "Moves from it and to it that have not ended.", core.moves),
        (
            "moves_completed_total",
            "Moves from it. A start on another node is none.",
            host.moves_completed,
        ),
        ("moves_refused_total", "Moves from it that were refused.", host.moves_refused),
        (
            "client_bytes",
            "What it holds for its clients' calls and unfinished frames.",
            clients.call_bytes + clients.frame_bytes,
        ),
        ("arbiter_queries", "Questions that the arbiter has yet to answer.", core.queries),
        ("buffered_bytes", "What it holds for streams and moves.", core.buffered_bytes),
        ("budget_bytes", "The bound on that.", *budget_bytes),
        ("resident_memory_bytes", "The daemon's own memory.", cost.memory_bytes),
        ("writes_total", "Writes that its processes have made.", host.writes),
        ("written_bytes_total", "The bytes in those.", host.load.written_bytes.total),
        ("read_bytes_total", "Bytes that its processes have read.", host.load.read_bytes.total),
        ("links", "Open links to other nodes.", links.open),
        ("link_queued_bytes", "Bytes that wait to be sent on them.", links.queued_bytes),
        ("link_resets_total", "Links that broke or were replaced.", links.resets),
        (
            "link_rejections_total",
            "Connections turned away, as for a bad certificate.",
            links.rejected,
        ),
        ("link_detours", "Its links that go through a third node.", links.detours.len() as u64),
        ("relayed_links", "Links between other nodes that go through this one.", links.relayed),
        (
            "suspected_nodes",
            "Nodes that it depends on, and that have left a probe unanswered.",
            links.suspected.len() as u64,
        ),
        (
            "unreachable_nodes",
            "Nodes that have not answered for 4.4 s, and whose streams wait.",
            links.unreachable.len() as u64,
        ),
        ("lost_nodes_total", "Times that it gave up a node that it depended on.", links.losses),
        ("datagrams_sent_total", "Heartbeats, probes and their answers.", links.datagrams_sent),
    ]
    .into_iter()
    .chain(of_channels(&links.channels))
    {
        all.one(name, help, value);
    }
    let duties = [Duty::Open, Duty::Cordoned, Duty::Draining, Duty::Drained];
    let duties = duties.map(|duty| (duty.name(), u64::from(duty == info.identity.duty)));
    all.family("duty", "1 for its present state of maintenance.", "duty", duties);
    let ways = [("twin", host.arrivals_by_twin), ("criu", host.arrivals_by_criu)];
    let help = "Unmodified programs that have moved to it. Its log says why one needed CRIU.";
    all.family("program_arrivals_total", help, "way", ways);
    all.one("cpu_seconds_total", "The daemon's own CPU time.", seconds(cost.cpu_us.total));
    add_load(&mut all, &usage.load);
    let pinned = PinCause::ALL.map(PinCause::name).into_iter().zip(host.pinned);
    all.family(
        "pinned_processes",
        "Its processes that are known to be unable to move.",
        "cause",
        pinned,
    );
    all.one("uptime_seconds", "Since it joined the cluster.", uptime.as_secs());
    all.one(
        "certificate_left_seconds",
        "Until its certificate expires.",
        usage.certificate_left.as_secs(),
    );
    let events = marks.iter().map(|(name, count)| (snake_case(name), *count));
    all.family(
        "events_total",
        "Notable steps of the protocol, moves and losses among them.",
        "event",
        events,
    );
    let help = "From call to return, for a sample of the writes that began and ended here.";
    all.histogram("write_duration_seconds", help, &host.write_time);
    all.histogram(
        "move_frozen_seconds",
        "How long each move from here stopped its process.",
        &host.frozen_time,
    );
    all
}

fn add_load(all: &mut Exposition, load: &NodeLoad) {
    let NodeLoad { machine, programs, .. } = load;
    let [used, demand] =
        [programs.used_millicores, programs.demand_millicores].map(|it| it as f64 / 1e3);
    all.one("cores", "The cores that it and its programs may use.", machine.cores);
    all.one("load", "The cores that are used or waited for, for each of those.", load.per_core());
    all.one("programs_cpu_cores", "The cores that its programs use.", used);
    all.one("programs_demand_cores", "The cores that they use or wait for.", demand);
    all.one("programs_memory_bytes", "Their resident memory.", programs.memory_bytes);
    all.one("memory_limit_bytes", "The memory of its machine or cgroup.", machine.memory_bytes);
    all.one("free_memory_bytes", "What is left of that.", machine.free_memory_bytes);
}

fn snake_case(name: &str) -> String {
    let mut snake = String::new();
    for letter in name.chars() {
        snake.extend((letter.is_uppercase() && !snake.is_empty()).then_some('_'));
        snake.push(letter.to_ascii_lowercase());
    }
    snake
}

fn of_channels(
    usage: &driftline_node::control::ChannelUsage,
) -> [(&'static str, &'static str, u64); 8] {
    [
        ("channels", "Its links that are carried by UDP. The rest are on TCP.", usage.open),
        ("packets_sent_total", "What it has sent on channels.", usage.sent_packets),
        ("packets_lost_total", "Those that their receivers missed.", usage.lost_packets),
        ("packet_timeouts_total", "Times that an acknowledgement was overdue.", usage.timeouts),
        ("budget_packets", "How many packets it now lets be in flight.", usage.budget_packets),
        ("budget_waiting_nodes", "Nodes whose bytes wait for that budget.", usage.waiting_peers),
        ("bad_datagrams_total", "Dropped as malformed, forged or untrusted.", usage.bad_datagrams),
        (
            "stale_datagrams_total",
            "Dropped as repeats, or for no open channel.",
            usage.stale_datagrams,
        ),
    ]
}
