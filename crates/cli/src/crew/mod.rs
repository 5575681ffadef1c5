//! The stages that `run` has launched: where each is, what it reports, and its moves.
//!
//! This command is one Driftline process, and its stages die with it.

mod accounting;
mod caller;
mod churn;
mod failover;
mod home;
mod isolation;
mod outlet;
mod output_calls;
mod places;
mod portable;
mod silence;
mod sockets;
pub mod stdio;
mod waiting;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, IsTerminal};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use driftline_client::{Direction, Endpoint, Framing, Node, Stream};
use driftline_cluster::ClusterDir;
use driftline_core::NodeId;
use driftline_stage::copying::{Fate, Label, OutputCall};
use driftline_stage::group_signals::{GroupSignal, Received, Relay, relays, signal_for_line};
use driftline_stage::{Activity, Exit, Input, Order, Plan, Report, UnixPath, UnknownPids, Want};
use rand::seq::SliceRandom;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

pub use self::caller::{ATTRIBUTES, CLOSED};
use self::churn::Churn;
use self::home::Home;
pub use self::home::join_open_node;
use self::isolation::Probe;
pub use self::outlet::Outlet;
pub use self::places::{Place, Places};
pub use self::portable::Portable;
use self::silence::Silences;
pub use self::sockets::{Found, LOOK_EVERY, Sockets};
use crate::allocation::{self, Grant};
use crate::commands::run::temporary;
use crate::output;
use crate::placement::Inquiry;
use crate::usage::{Destination, StageUsage};

/// The signals by which a user ends a command.
pub const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

static WAS_TOLD_TO_END: AtomicBool = AtomicBool::new(false);

/// Whether one of those has been caught.
pub fn was_told_to_end() -> bool {
    WAS_TOLD_TO_END.load(Ordering::SeqCst)
}

/// One of those came while no write could be saved, so the members were killed and not awaited.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {0}")]
pub struct Interrupted(pub i32);

#[derive(clap::Args)]
pub struct Options {
    /// Make this many random moves a second, or as many as leave each program half its time to run
    // It shows whether a program survives moves; there is no gain to measure. Off, since each move
    // freezes a program: even `sleep` stood for 101 to 131 ms at the median. Turn it on to try a
    // program out. See `journal/unmodified-programs.md`.
    #[arg(long, value_name = "N")]
    pub churn: Option<NonZeroU32>,
    /// Use plain kernel pipes: faster and needing no root, but a write returns before it is saved
    // It spares each write its round trip: 25,000 writes of 4 KiB took 0.29 s instead of 5.15 s,
    // but a pipeline of `gzip` 3.45 s instead of 3.52 s (`docs/performance.md`, at `f4da910`). Off,
    // since a crash then loses writes that have returned. Turn it on for many small writes in a job
    // that can be run again, or on nodes without root. See `journal/unmodified-programs.md`.
    #[arg(long)]
    pub buffered_writes: bool,
    /// A program that listens on this Unix socket takes connections from the whole cluster, and can move
    #[arg(long, value_name = "PATH", value_parser = name_of_path)]
    pub listen_unix: Vec<String>,
    /// A program that connects to this Unix socket reaches one that listens under --listen-unix, on any node
    #[arg(long, value_name = "PATH", value_parser = name_of_path)]
    pub connect_unix: Vec<String>,
    /// The programs only send on their UDP sockets, as to statsd, so they can move with those open
    ///
    /// Such a socket gets another address and port in a move, and no answer to what it sent before.
    // It gains no speed. Off, since nothing shows whether a program awaits an answer. Turn it on for one that
    // sends metrics or logs by UDP. See `journal/datagrams-and-loops.md`.
    #[arg(long)]
    one_way_udp: bool,
    /// Keep each program on the node where it starts. Without root it then sees the true owners of files
    // It gains no speed. On a node that is not root it spares the user namespace, in which a static program sees
    // other users as 65534. Off, since such a program holds up a drain. Turn it on for a static or Go program that
    // archives or checks owners. See `journal/bug-a-node-that-is-not-root-hides-owners.md`.
    #[arg(long, conflicts_with = "churn")]
    pub no_moves: bool,
    /// What a program is told of a pid that its machine lacks, though another machine of the cluster may have it
    ///
    /// Without this it is told that the process lives, which keeps a lock safe, and the line fails with 125.
    #[arg(long, value_name = "ANSWER")]
    unknown_pids: Option<PidAnswer>,
    /// Whose temporary files the programs have [default: the caller's if the command asks for those]
    #[arg(long, value_name = "WHOSE")]
    pub tmp: Option<temporary::Choice>,
    /// Say on stderr where each program starts, and each move
    #[arg(short, long)]
    pub verbose: bool,
    #[command(flatten)]
    pub allocation: allocation::Flags,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PidAnswer {
    Alive,
    Dead,
}

/// What the cluster calls a path: its absolute form.
pub fn name_of_path(text: &str) -> std::io::Result<String> {
    let path = PathBuf::from_iter(std::path::absolute(text)?.components());
    path.into_os_string().into_string().map_err(|_| std::io::Error::other("it is not UTF-8"))
}

impl Options {
    /// To run a program in this command's directory and environment.
    pub fn plan(&self, program: OsString, arguments: Vec<OsString>, input: Input) -> Result<Plan> {
        let directory: PathBuf = env::current_dir().context("cannot find the current directory")?;
        let paths = self.listen_unix.iter().map(|it| (it, true));
        let paths = paths.chain(self.connect_unix.iter().map(|it| (it, false)));
        Ok(Plan {
            unix_paths: paths
                .map(|(path, listens)| UnixPath { path: path.clone(), listens })
                .collect(),
            program,
            arguments,
            environment: env::vars_os().collect(),
            directory: directory.into(),
            attributes: ATTRIBUTES.clone(),
            input,
            buffered: self.buffered_writes,
            stays: self.no_moves,
            one_way_udp: self.one_way_udp,
            unknown_pids: match self.unknown_pids {
                None => UnknownPids::Fail,
                Some(PidAnswer::Alive) => UnknownPids::Alive,
                Some(PidAnswer::Dead) => UnknownPids::Dead,
            },
            ..Plan::default()
        })
    }
}

pub struct Crew {
    home: Home,
    pub options: Options,
    /// What a member is called.
    noun: &'static str,
    members: Vec<Member>,
    churn: Churn,
    /// Each reason for refusing a move is told once.
    refusals: BTreeSet<String>,
    has_told_of_slow_writes: bool,
    /// One has gone without a word, as when its node dies.
    pub has_lost_member: bool,
    /// See [`Report::Evicted`].
    pub has_evicted_member: bool,
    pub grant: Grant,
    /// Until it has been written.
    pub report: Option<Destination>,
    post: Sender<Event>,
    events: Receiver<Event>,
    probe: Probe,
    silences: Silences,
    /// Nodes that the members are to outlive, or that have lost their predecessors.
    avoided: Vec<NodeId>,
    /// What the members have last been told of their `kill 0`.
    relayed: Vec<Relay>,
    signals_sent: u64,
    /// This command's own signals that some member has yet to get, and those who wait for that.
    undelivered: Vec<GroupSignal>,
    fences: Vec<Sender<()>>,
}

struct Member {
    title: String,
    /// None once it has ended.
    line: Option<Arc<Portable>>,
    node: NodeId,
    /// Of its node, once it has started.
    name: Option<String>,
    /// Since when, if it is moving.
    moving: Option<Instant>,
    /// When it will have run for as long as its last move stopped it.
    rested: Instant,
    group_signals: Received,
    /// Once its first process has ended.
    usage: Option<StageUsage>,
}

enum Event {
    Report(usize, driftline_client::Result<Option<Report>>),
    Order(usize, Order),
    CommonFate(Vec<i32>, Fate),
    News(News),
    Fence(Sender<()>),
}

pub enum News {
    /// An input of the caller's has ended, and the members hear of that once this is dropped. See [`Crew::drop_after_signals`].
    InputEnded(Sender<()>),
    /// A member runs for the first time.
    Started,
    /// See [`Report::Outlived`].
    Outlived(usize, Exit),
    /// With its exit, unless it was lost or could not run. The user has been told of that.
    Ended(usize, Option<Exit>),
    /// All that the members' first processes wrote has been copied.
    CaughtUp,
    /// See [`Report::Activity`].
    Activity(usize, Activity),
    /// Bytes may be missing, and the user has been told.
    Loss,
    /// See [`Report::Wants`].
    Wants {
        member: usize,
        number: i32,
        answers: u64,
        want: Want,
    },
    /// See [`Report::Closed`].
    Closed(i32),
    /// The caller may have a use for the status before standard output has ended.
    Impatient,
    /// See [`Report::WantsRange`].
    WantsRange {
        offset: u64,
        bytes: u32,
    },
    /// See [`Report::Recall`].
    Recall {
        label: Label,
        wants_room: bool,
    },
    /// See [`Report::OutputCall`].
    OutputCall {
        member: usize,
        number: i32,
        call: OutputCall,
    },
    /// See [`Report::Tokens`].
    Tokens(Vec<u8>),
    Signal(i32),
    /// A thread of [`Crew::task`] has ended.
    TaskDone,
}

impl Crew {
    /// Through the node that the environment names, or else the first of `names` that answers.
    /// One that `may_queue` waits while its user is at that node's quota of processes.
    pub fn join(
        dir: &ClusterDir,
        names: &[String],
        noun: &'static str,
        options: Options,
        may_queue: bool,
    ) -> Result<Self> {
        let home = Home::join(Sockets::new(dir, names), may_queue)?;
        let (post, events) = mpsc::channel();
        let (members, refusals, churn) = (Vec::new(), BTreeSet::new(), Churn::new(options.churn));
        Ok(Self {
            home,
            options,
            noun,
            members,
            churn,
            refusals,
            has_told_of_slow_writes: false,
            has_lost_member: false,
            has_evicted_member: false,
            grant: Grant::default(),
            report: None,
            post,
            events,
            probe: Probe::new(),
            silences: Silences::new(),
            avoided: Vec::new(),
            relayed: Vec::new(),
            signals_sent: 0,
            undelivered: Vec::new(),
            fences: Vec::new(),
        })
    }

    pub fn node(&self) -> &Node {
        &self.home.node
    }

    /// Those of this command's own node. No line need fail for want of them.
    pub fn declared_paths(&self) -> Vec<OsString> {
        self.home.info().map(|it| it.declared_paths).unwrap_or_default()
    }

    pub fn is_being_drained(&self) -> bool {
        self.home.info().is_ok_and(|it| it.identity.duty.is_leaving())
    }

    /// Whether this command's own node is drained, and `node` is on another machine.
    pub fn is_remote(&self) -> bool {
        !self.home.is_local
    }

    /// As `node`, but if that is remote it waits until a node of this machine is open.
    pub fn local_node(&self) -> Result<Node> {
        self.home.local_node(|| !was_told_to_end())
    }

    pub fn pipe_from_members(&self) -> Result<(Portable, Stream)> {
        let (reader, writer) = self.home.node.pipe()?;
        Ok((self.home.make_portable(reader), writer))
    }

    /// It carries numbered messages. See [`driftline_stage::numbered`].
    pub fn pipe_to_member(&self) -> Result<(Stream, Portable)> {
        let (reader, writer) = self.home.node.socket_pair(Framing::Messages)?;
        // Nothing flows back, and a move of the member is not to carry a stream for that.
        writer.half_close(Direction::Read)?;
        reader.half_close(Direction::Write)?;
        Ok((reader, self.home.make_portable(writer)))
    }

    pub fn members_nodes(&self) -> Vec<NodeId> {
        self.members.iter().map(|it| it.node).collect()
    }

    /// From now on `places` has none of these, if it has any other.
    pub fn avoid(&mut self, nodes: Vec<NodeId>) {
        self.avoided = nodes;
    }

    /// A node for each of `count` members, the least loaded first. This command's own is used last,
    /// and for the last member, since all is lost with it. It is not used while it is cordoned.
    pub fn places(&self, count: usize, loads: Inquiry) -> Result<Vec<NodeId>> {
        let mut nodes: Vec<_> = self.home.node.nodes()?.into_iter().map(NodeId).collect();
        let own = nodes[0];
        nodes.retain(|&it| it == own || self.grant.allows(it));
        if nodes.iter().any(|&it| self.grant.allows(it) && !self.avoided.contains(&it)) {
            nodes.retain(|it| *it == own || !self.avoided.contains(it));
        }
        let has_enough = nodes.len() > if self.avoided.is_empty() { count } else { 1 };
        let spare =
            usize::from(has_enough || !self.grant.allows(own) || !self.home.takes_new_work()?);
        let allowed = &self.grant.allocation.nodes;
        ensure!(
            nodes.len() > spare || !allowed.is_bound(),
            "it may run on {allowed}, and none of those is open; `driftline nodes` shows why"
        );
        ensure!(nodes.len() > spare, "every node is cordoned; `driftline uncordon` one");
        nodes.get_mut(1..).unwrap_or_default().shuffle(&mut rand::rng());
        if nodes.len() > count + 1 {
            loads.sort(&mut nodes[1..]);
        }
        let mut places: Vec<_> = nodes.into_iter().skip(spare).cycle().take(count).collect();
        places.reverse();
        Ok(places)
    }

    /// `streams` are those that [`Plan`] lists after the socket.
    pub fn launch(
        &mut self,
        title: &str,
        plan: &Plan,
        mut streams: Vec<Endpoint>,
        node: NodeId,
    ) -> Result<()> {
        let ours = add_socket(&self.home.node, &mut streams)?;
        launch_stage(&self.home.node, title, plan, streams, node)?;
        let (line, index, post) =
            (Arc::new(self.home.make_portable(ours)), self.members.len(), self.post.clone());
        let member = Member {
            title: title.into(),
            line: Some(line.clone()),
            node,
            name: None,
            moving: None,
            rested: Instant::now(),
            group_signals: Received::default(),
            usage: None,
        };
        self.members.push(member);
        thread::spawn(move || {
            loop {
                let report =
                    line.receive(usize::MAX).map(|it| driftline_codec::decode(&it?.data).ok());
                let is_last = !matches!(report, Ok(Some(_)));
                if post.send(Event::Report(index, report)).is_err() || is_last {
                    break;
                }
            }
        });
        Ok(())
    }

    /// Its failure counts as a loss.
    pub fn task(&self, work: impl FnOnce() -> Result<()> + Send + 'static) {
        let post = self.post.clone();
        thread::spawn(move || {
            if let Err(error) = work() {
                output::error(&error);
                post.send(Event::News(News::Loss)).ok();
            }
            post.send(Event::News(News::TaskDone)).ok();
        });
    }

    /// Turns each signal that it is given into news.
    pub fn signal_announcer(&self) -> impl Fn(i32) + use<> {
        let post = self.post.clone();
        move |signal| {
            WAS_TOLD_TO_END.fetch_or(ENDING.contains(&signal), Ordering::SeqCst);
            post.send(Event::News(News::Signal(signal))).ok();
        }
    }

    /// Waits until the members have had every signal that this command has been sent so far.
    pub fn signal_awaiter(&self) -> impl Fn() + use<> {
        let post = self.post.clone();
        move || {
            let (fence, dropped) = mpsc::channel();
            post.send(Event::News(News::InputEnded(fence))).ok();
            dropped.recv().ok();
        }
    }

    /// Once the signals that have been announced so far are delivered.
    pub fn drop_after_signals(&self, fence: Sender<()>) {
        self.post.send(Event::Fence(fence)).ok();
    }

    /// Tells the member that has made a write what has become of it.
    pub fn fate_announcer(&self) -> impl Fn(Label, Fate) + use<> {
        let post = self.post.clone();
        move |label, fate| {
            _ = post.send(Event::Order(label.member as usize, Order::Fate(label, fate)))
        }
    }

    /// Tells every member what has become of these of its descriptors.
    pub fn common_fate_announcer(&self, numbers: &[i32]) -> impl Fn(Fate) + use<> {
        let (post, numbers) = (self.post.clone(), numbers.to_vec());
        move |fate| _ = post.send(Event::CommonFate(numbers.clone(), fate))
    }

    pub fn announce_after(&self, wait: impl FnOnce() + Send + 'static, news: News) {
        let post = self.post.clone();
        thread::spawn(move || {
            wait();
            post.send(Event::News(news)).ok();
        });
    }

    pub fn order_after(&self, member: usize, work: impl FnOnce() -> Order + Send + 'static) {
        let post = self.post.clone();
        thread::spawn(move || _ = post.send(Event::Order(member, work())));
    }

    /// Of the first member. See [`Order::Inspect`].
    pub fn inspect(&self) {
        self.members.iter().take(1).for_each(|member| member.order(Order::Inspect));
    }

    /// With its node.
    pub fn describe(&self, index: usize) -> String {
        let Member { title, name, .. } = &self.members[index];
        format!(
            "{} {} (`{title}`) on {}",
            self.noun,
            index + 1,
            name.as_deref().unwrap_or("its node")
        )
    }

    /// No member sees a stream end before it has had the signal.
    pub fn signal(&mut self, signal: i32) {
        let order = signal_for_line(signal, self.signals_sent);
        self.signals_sent += 1;
        if let Order::GroupSignal(relay) = order {
            self.undelivered.push(relay.signal);
        }
        self.members.iter().for_each(|member| member.order(order));
    }

    /// Makes the moves that fall due meanwhile, and leaves a node that is drained.
    pub fn next_through_drains(&mut self) -> Result<News> {
        loop {
            self.home.follow_drains();
            let mut living = self.members.iter().filter(|it| it.line.is_some());
            let is_beside = living.any(|it| it.name.as_deref() == Some(self.home.node.name()));
            if let Some(signal) = self.probe.look(&self.home.node, is_beside) {
                return Err(Interrupted(signal).into());
            }
            self.silences.look(&self.home, &self.members, self.noun);
            let timeout = self.probe.time_left().min(self.silences.time_left());
            let Some(news) = self.next_within(timeout) else { continue };
            if let News::Signal(signal) = news
                && ENDING.contains(&signal)
            {
                self.probe.on_ending_signal(signal);
            }
            self.home.follow_drains();
            return Ok(news);
        }
    }

    /// May return sooner, with nothing.
    fn next_within(&mut self, timeout: Duration) -> Option<News> {
        self.churn.stir(&self.home.node, &self.grant, &mut self.members);
        let timeout = timeout.min(self.churn.time_left());
        match self.events.recv_timeout(timeout).ok()? {
            Event::News(news) => Some(news),
            Event::Fence(fence) => {
                self.fences.push(fence);
                self.relay_group_signals();
                None
            }
            Event::CommonFate(numbers, fate) => {
                for (member, index) in self.members.iter().zip(0..) {
                    let label = |&number| Label { member: index, number, ordinal: 0 };
                    numbers.iter().for_each(|it| member.order(Order::Fate(label(it), fate)));
                }
                None
            }
            Event::Order(member, order) => {
                self.members.get(member).inspect(|it| it.order(order));
                None
            }
            Event::Report(index, _) if self.members[index].line.is_none() => None,
            Event::Report(index, report) => self.on_report(index, report),
        }
    }

    fn on_report(
        &mut self,
        index: usize,
        report: driftline_client::Result<Option<Report>>,
    ) -> Option<News> {
        let member = &mut self.members[index];
        let who = format!("{} {} (`{}`)", self.noun, index + 1, member.title);
        let at = member.name.clone().unwrap_or_else(|| "its node".into());
        let complain = |text: String| output::error(&anyhow::anyhow!(text));
        let mut exit = None;
        self.has_lost_member |= !matches!(report, Ok(Some(_)));
        match report {
            Ok(Some(Report::Here { node, name, frozen, way, figures })) => {
                let stopped = frozen.zip(figures).map(|(last, it)| last.saturating_add(it.stops));
                let figures = figures.map_or_else(String::new, |it| format!(" ({it})"));
                let way = way.map_or_else(String::new, |way| format!(", {way}"));
                match frozen.map(|time| time.as_secs_f64() * 1e3) {
                    _ if !self.options.verbose => {}
                    Some(ms) => output::note(format_args!(
                        "{who} moved from {at} to {name}, frozen for {ms:.1} ms{way}{figures}"
                    )),
                    None => output::note(format_args!("{who} started on {name}")),
                }
                member.node = node;
                member.settle(stopped);
                return member.name.replace(name).is_none().then_some(News::Started);
            }
            Ok(Some(Report::GroupSignal(signal))) => {
                member.group_signals.note(signal);
                self.relay_group_signals();
                return None;
            }
            Ok(Some(Report::Leaving)) => {
                member.moving.get_or_insert_with(Instant::now);
                return None;
            }
            Ok(Some(Report::Stayed(why))) => {
                member.settle(None);
                if let Some(why) = why.filter(|why| self.refusals.insert(why.clone())) {
                    output::warning(format_args!("{who} stays on {at}: {why}"));
                }
                return None;
            }
            Ok(Some(Report::Wants { number, answers, want })) => {
                return Some(News::Wants { member: index, number, answers, want });
            }
            Ok(Some(Report::Closed(number))) => return Some(News::Closed(number)),
            Ok(Some(Report::SlowWrites { bytes_each, wait_each })) => {
                // In a pipe or a file, advice would be taken for the program's own output.
                let is_watched = self.options.verbose || io::stderr().is_terminal();
                if is_watched && !std::mem::replace(&mut self.has_told_of_slow_writes, true) {
                    output::warning(format_args!(
                        "{who} spends much of its time waiting for small writes to be saved, \
                         {wait_each:.0?} for each {bytes_each} bytes. Have it write larger \
                         blocks; or let its writes return before they are saved, with `{{ COMMAND | cat; }}` \
                         for this stage or --buffered-writes for all"
                    ));
                }
                return None;
            }
            Ok(Some(Report::Loss(how))) => {
                complain(format!("{who} on {at}: {how}"));
                return Some(News::Loss);
            }
            Ok(Some(Report::LeftFiles(place))) => {
                output::warning(format_args!("{who} on {at}: {place}"));
                return None;
            }
            Ok(Some(Report::WantsRange { offset, bytes })) => {
                return Some(News::WantsRange { offset, bytes });
            }
            Ok(Some(Report::OutputCall { number, call })) => {
                return Some(News::OutputCall { member: index, number, call });
            }
            Ok(Some(Report::Tokens(tokens))) => return Some(News::Tokens(tokens.into())),
            Ok(Some(Report::Recall { label, wants_room })) => {
                return Some(News::Recall { label, wants_room });
            }
            Ok(Some(
                Report::Alive | Report::Begun | Report::Lingers | Report::StoppedLingering,
            )) => return None,
            Ok(Some(Report::Activity(activity))) => return Some(News::Activity(index, activity)),
            Ok(Some(Report::Evicted(why))) => {
                self.on_evicted(index, &why);
                return Some(News::Loss);
            }
            Ok(Some(Report::Outlived(it))) => {
                self.account_for(index, Some(&it));
                return Some(News::Outlived(index, it));
            }
            Ok(Some(Report::Exited(it))) => exit = Some(it),
            Ok(Some(Report::Failed(why))) => complain(format!("{who} on {at}: {why}")),
            Err(error) if error.cause() == driftline_client::Cause::Disconnected => {
                complain(format!(
                    "{who} on {at} was lost with this command's own node, {}",
                    self.home.node.name()
                ));
            }
            _ if member.moving.is_some() => {
                complain(format!("{who} was lost while it moved from node {at}"))
            }
            _ => complain(format!("{who} was lost on node {at}")),
        }
        member.line = None;
        self.account_for(index, exit.as_ref());
        self.relay_group_signals();
        Some(News::Ended(index, exit))
    }

    fn relay_group_signals(&mut self) {
        let due = relays(self.members.iter().map(|it| (&it.group_signals, it.line.is_none())));
        for &relay in due.iter().filter(|it| !self.relayed.contains(it)) {
            self.members.iter().for_each(|member| member.order(Order::GroupSignal(relay)));
        }
        self.relayed = due;
        let living = self.members.iter().filter(|it| it.line.is_some());
        self.undelivered.retain(|&signal| living.clone().any(|it| !it.group_signals.has(signal)));
        if self.undelivered.is_empty() {
            self.fences.clear();
        }
    }
}

/// Puts a stage's socket before its other streams, and returns the other end.
pub fn add_socket(node: &Node, streams: &mut Vec<Endpoint>) -> Result<Stream> {
    let (ours, theirs) = node.socket_pair(Framing::Messages)?;
    streams.insert(0, theirs.into());
    Ok(ours)
}

pub fn launch_stage(
    node: &Node,
    title: &str,
    plan: &Plan,
    give: Vec<Endpoint>,
    on: NodeId,
) -> Result<()> {
    node.launch(driftline_stage::KIND, title, &driftline_codec::encode(plan)?, give, on.0)?;
    Ok(())
}

impl Member {
    /// A program runs while its twin is made. Without a time that it was `stopped`, the whole move counts.
    fn settle(&mut self, stopped: Option<Duration>) {
        if let Some(since) = self.moving.take() {
            self.rested = Instant::now() + since.elapsed().min(stopped.unwrap_or(Duration::MAX));
        }
    }

    /// If this fails, so does the reading of its reports.
    fn order(&self, order: Order) {
        let data = driftline_codec::encode(&order).expect("orders can be encoded");
        self.line.iter().for_each(|line| line.post(data.clone()));
    }
}
