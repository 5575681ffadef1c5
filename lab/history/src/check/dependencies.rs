//! Which nodes a stream, a call or a move depended on, and what struck them meanwhile.
//!
//! Every excuse for a wait or a refusal comes from here, so a fault elsewhere excuses nothing.

use rustc_hash::FxHashMap;

use super::PROMISED;
use super::stalls::awaiting_verdict;
use crate::call::Request;
use crate::event::Fault;
use crate::id::{Nanos, Node};
use crate::model::{Call, Duty, Kind, Model, Process, REROUTING, Stream, Strike, Tenure};
use crate::span::{NEVER, Span, Spans, span};

/// A fault that lasts holds things up for this long. By then the node must have been passed over, or
/// be about to be given up, and the five seconds begin.
const PASSING_OVER: Nanos = PROMISED / 2;

#[derive(Clone)]
pub struct Dependencies<'a> {
    model: &'a Model,
    window: Span,
    nodes: FxHashMap<Node, Vec<Span>>,
    /// Those of them that no failover can do without: the nodes of processes, and the keepers of names.
    vital: Vec<(Node, Span)>,
    needs_arbiter: bool,
    /// The shared streams among them.
    shared: Vec<&'a Stream>,
}

/// A crash or a pause of one of the nodes, or a cut between two of them, while they were depended on.
pub struct Trouble<'a> {
    pub strike: &'a Strike,
    pub during: Span,
}

impl<'a> Dependencies<'a> {
    /// Nothing yet. What is added counts if it bears on `window`.
    pub fn new(model: &'a Model, window: Span) -> Self {
        let window = window.widened(model.given_up(), 0);
        Self {
            model,
            window,
            nodes: FxHashMap::default(),
            vital: Vec::new(),
            needs_arbiter: false,
            shared: Vec::new(),
        }
    }

    /// A node still counts until a deadline after it has given a duty or a process up: others may not have
    /// heard yet, and it may have been the one to tell them.
    pub fn node(mut self, node: Node, during: Span) -> Self {
        if self.model.faults.grace() > 0 {
            self.vital.push((node, during.widened(0, PROMISED)));
        }
        self.replaceable_node(node, during)
    }

    fn replaceable_node(mut self, node: Node, during: Span) -> Self {
        let during = during.widened(0, PROMISED);
        if during.meets(self.window) && node != Node::OUTSIDE {
            self.nodes.entry(node).or_default().push(during);
        }
        self
    }

    /// Where the process was, and where it was about to go.
    pub fn process(self, process: &Process) -> Self {
        self.process_until(process, NEVER)
    }

    /// The same, for a process that was needed only until then.
    pub fn process_until(self, process: &Process, until: Nanos) -> Self {
        let (model, lately) = (self.model, self.window.widened(self.model.given_up(), 0));
        let stays = process.stays_in(lately).iter();
        let stays = stays.flat_map(|stay| stay.nodes().map(|node| (node, stay.during)));
        let attempts = model.processes.attempts_in(process, lately);
        let targets = attempts.map(|it| (it.target, span(it.begun, it.stopped().to.min(it.ended))));
        let places = stays.chain(targets).filter(|(_, during)| during.from <= until);
        places.fold(self, |all, (node, during)| all.node(node, during.within(span(0, until))))
    }

    /// The nodes that had its queue or a copy, or that matched a listener's callers.
    pub fn stream(mut self, stream: &'a Stream) -> Self {
        let model = self.model;
        self.shared.extend(stream.is_shared().then_some(stream));
        match stream.readers[..] {
            // The queue travels with its only reader, whose node may not have said so yet.
            [reader] if stream.kind != Kind::Listener => {
                self.process(model.place(&model.holds[reader]))
            }
            _ => self,
        }
        .tenures(&stream.tenures)
    }

    /// The arbiter, the nodes that kept the name, and those of whatever it stood for.
    pub fn name(mut self, name: &str) -> Self {
        let model = self.model;
        self.needs_arbiter = true;
        // A listener's keepers are all its sharers' nodes, and a caller needs none in particular.
        let is_listener = model.named(name).any(|stream| stream.kind == Kind::Listener);
        let keepers = if is_listener { &[] } else { model.keepers(name) };
        self = keepers.iter().fold(self, |all, keeper| all.node(keeper.node, keeper.during));
        model.named(name).fold(self, Self::stream)
    }

    /// The caller, and whatever the call acts on.
    pub fn call(self, call: &Call) -> Self {
        let model = self.model;
        let passes = matches!(&call.request, Request::Write { pass, .. } if !pass.is_empty());
        if passes || call.request == Request::Exit {
            return self.everything_of(call.process);
        }
        let streams = model.holds_of(&call.holds).map(|hold| &model.streams[hold.stream]);
        let all = streams.fold(self.process(&model.processes.all[call.process]), Self::stream);
        call.request.name().into_iter().fold(all, Self::name)
    }

    /// The process, the streams that it had open or was closing, and the names that it was opening.
    pub fn everything_of(self, row: usize) -> Self {
        let (model, window) = (self.model, self.window);
        let process = &model.processes.all[row];
        let holds = model.holds_of(&process.holds);
        let open =
            holds.filter(|hold| span(hold.asked, hold.closed + model.given_up()).meets(window));
        let all =
            open.fold(self.process(process), |all, hold| all.stream(&model.streams[hold.stream]));
        let names = model.openings_of(row, window).filter_map(|call| call.request.name());
        names.fold(all, Self::name)
    }

    /// The processes at the stream's ends.
    pub fn ends(self, stream: &Stream) -> Self {
        let (model, window) = (self.model, self.window);
        let open = model
            .ends(stream)
            .filter(|end| span(end.asked, end.closed + model.given_up()).meets(window));
        open.fold(self, |all, end| all.process(model.owner(end)).process(model.place(end)))
    }

    pub fn tenures(self, tenures: &[Tenure]) -> Self {
        tenures.iter().fold(self, |all, tenure| {
            // A node may be asked for a copy just after it has failed, and before that is known.
            let unaware = if tenure.duty == Duty::Recruit { all.model.given_up() } else { 0 };
            all.replaceable_node(tenure.node, tenure.during.widened(unaware, 0))
        })
    }

    pub fn troubles(&self) -> Vec<Trouble<'a>> {
        let faults = &self.model.faults;
        let mut struck = FxHashMap::<*const Strike, (&Strike, Vec<Node>)>::default();
        for &node in self.nodes.keys() {
            for strike in
                faults.of(node, self.window).filter(|it| it.stops() || it.sides().is_some())
            {
                struck.entry(strike).or_insert((strike, Vec::new())).1.push(node);
            }
        }
        let mut troubles = Vec::new();
        for (strike, victims) in struck.into_values() {
            let needed = |nodes: &mut dyn Iterator<Item = &Node>| -> Spans {
                nodes
                    .flat_map(|node| &self.nodes[node])
                    .map(|it| it.within(strike.disturbance()))
                    .collect()
            };
            // All the victims of a partition are cut from the same nodes.
            let groups = victims.chunks(if strike.is_partition { victims.len() } else { 1 });
            let spans = groups.fold(Spans::NONE, |all, group| {
                let own = needed(&mut group.iter());
                if strike.stops() || own.is_empty() {
                    return all.or(&own);
                }
                all.or(&own
                    .and(&needed(&mut self.nodes.keys().filter(|&&it| strike.cuts(group[0], it)))))
            });
            troubles.extend(spans.meeting(self.window).map(|during| Trouble { strike, during }));
        }
        troubles.sort_by_key(|trouble| (trouble.during, trouble.strike.maybe));
        troubles
    }

    /// When one of the nodes was overloaded, or its links were slow.
    pub fn strained(&self) -> Spans {
        self.whenever(|node| self.model.faults.strained(node))
    }

    /// When one of the streams may have waited for a verdict.
    pub fn stalls(&self) -> Spans {
        let each = self.shared.iter().map(|it| awaiting_verdict(self.model, it, self.window));
        each.fold(Spans::NONE, |all, waits| all.or(&waits))
    }

    pub fn is_strained(&self) -> bool {
        self.nodes.iter().any(|(&node, needed)| {
            let strained = self.model.faults.strained(node);
            needed.iter().any(|during| strained.meets(during.within(self.window)))
        })
    }

    /// When something may rightly have held the work up. The five seconds start again after each.
    ///
    /// A longer `give-up` lets a fault do so for as much longer, unless it is the only one and has struck one
    /// copy of a stream or one matchmaker. Those must be passed over as soon as ever.
    pub fn hindrances(&self) -> Spans {
        self.hindrances_if(|trouble, all| !self.is_passed_over(trouble, all))
    }

    /// The same, of a call that may have to wait until a node is given up.
    pub fn hindrances_until_given_up(&self) -> Spans {
        self.hindrances_if(|_, _| true)
    }

    /// The same, of a move. It waits for no unreachable node, whatever `give-up` is.
    pub fn hindrances_of_a_move(&self) -> Spans {
        self.hindrances_if(|_, _| false)
    }

    fn is_passed_over(&self, trouble: &Trouble, all: &[Trouble]) -> bool {
        let model = self.model;
        let extent = |it: &Trouble| {
            it.during.widened(0, if it.strike.is_crash() { model.given_up() } else { PROMISED })
        };
        let is_vital = |node| {
            self.vital.iter().any(|&(it, during)| it == node && during.meets(extent(trouble)))
        };
        let victims =
            Vec::from_iter(self.nodes.keys().filter(|&&node| trouble.strike.strikes(node)));
        matches!(victims[..], [&victim] if !is_vital(victim))
            && all.iter().all(|it| {
                std::ptr::eq(it.strike, trouble.strike) || !extent(it).meets(extent(trouble))
            })
            && !self.whenever(|node| model.faults.arbiter_shaken(node)).meets(extent(trouble))
    }

    fn hindrances_if(&self, is_awaited: impl Fn(&Trouble, &[Trouble]) -> bool) -> Spans {
        let faults = &self.model.faults;
        if faults.is_empty() {
            return self.strained();
        }
        let shaken = self.whenever(|node| faults.arbiter_shaken(node));
        let troubles = self.troubles();
        let held_up = |trouble @ &Trouble { strike, during }: &Trouble| {
            let grace = Some(faults.grace())
                .filter(|&it| it > 0 && is_awaited(trouble, &troubles))
                .unwrap_or(0);
            match strike.fault {
                // Without the arbiter there is no quick way to go on without a dead node either.
                Fault::Crash(_) if shaken.meets(during.widened(0, PROMISED)) => {
                    during.widened(0, PASSING_OVER + grace)
                }
                Fault::Crash(_) => during.widened(0, grace),
                Fault::DataCut { .. } if self.has_no_way_round(strike) => during,
                _ if strike.sides().is_some() && !self.is_parted_by(strike) => during.first(1),
                _ => during.first(PASSING_OVER + grace),
            }
        };
        let hindrances: Spans = troubles.iter().map(held_up).collect();
        let alone = self.whenever(|node| faults.alone(node));
        let hindrances = hindrances
            .or(&self.strained())
            .or(&self.stalls())
            .or(&alone.iter().map(|it| it.first(PASSING_OVER + faults.grace())).collect());
        if self.needs_arbiter { hindrances.or(&shaken) } else { hindrances }
    }

    fn has_no_way_round(&self, cut: &Strike) -> bool {
        self.is_parted_for(cut, PASSING_OVER)
    }

    /// Whether the cut did more than make two of the nodes look for the way round.
    fn is_parted_by(&self, cut: &Strike) -> bool {
        self.is_parted_for(cut, REROUTING.min(cut.maybe.length().saturating_sub(1)))
    }

    fn is_parted_for(&self, cut: &Strike, length: Nanos) -> bool {
        let (faults, nodes) = (&self.model.faults, self.nodes.keys().copied());
        nodes.clone().filter(|&a| cut.strikes(a)).any(|a| {
            let mut beyond = nodes.clone().filter(|&b| cut.cuts(a, b));
            beyond.any(|b| faults.maybe_cut_off(a, b, cut.maybe).longer_than(length).is_some())
        })
    }

    fn whenever(&self, of: impl Fn(Node) -> &'a Spans) -> Spans {
        let mut found = Vec::new();
        for (&node, needed) in &self.nodes {
            let spans = of(node);
            for during in needed.iter().map(|during| during.within(self.window)) {
                found.extend(spans.meeting(during).map(|it| it.within(during)));
            }
        }
        found.into_iter().collect()
    }
}
