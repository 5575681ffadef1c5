//! What the types cannot say about a workload. Each message names the key and what it must be.

use super::{
    Destination, Eligibility, FaultKind, FaultPlan, Group, GroupKind, MovePlan, NodeRange, Pick,
    RECORD_BYTES_MIN, Schedule, Shape, Traffic, Victim, Workload, WorkloadError,
};

const NODES_MAX: u32 = 10_000;
const GROUPS_MAX: usize = 1_000;
const PROCESSES_MAX: u64 = 10_000_000;
const PROCESSES_PER_INSTANCE_MAX: u32 = 50_000;
const RECORD_BYTES_MAX: u32 = 4 << 20;
/// The largest write that never interleaves with another writer's.
const SHARED_RECORD_BYTES_MAX: u32 = 4096;
const STATE_BYTES_MAX: u32 = 512 << 20;
const RIVALS_MAX: u32 = 1_000;
/// Bounds every time and rate, so that none overflows once it is in nanoseconds.
const NUMBER_MAX: f64 = 1e7;

type Checked = Result<(), String>;

macro_rules! require {
    ($holds:expr, $($problem:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($problem)*));
        }
    };
}

pub(super) fn workload(workload: &Workload) -> Result<(), WorkloadError> {
    let within = |table: String| move |problem| WorkloadError::Invalid { table, problem };
    top_level(workload).map_err(within("the top level".into()))?;
    for each in &workload.groups {
        group(workload, each).map_err(within(format!("the group `{}`", each.name)))?;
    }
    for (plan, number) in workload.moves.iter().zip(1..) {
        move_plan(workload, plan).map_err(within(format!("[[move]] number {number}")))?;
    }
    for (plan, number) in workload.faults.iter().zip(1..) {
        fault_plan(workload, plan).map_err(within(format!("[[fault]] number {number}")))?;
    }
    Ok(())
}

fn top_level(workload: &Workload) -> Checked {
    require!(
        (2..=NODES_MAX).contains(&workload.nodes),
        "`nodes` must be from 2 to {NODES_MAX}, since every write is held on two"
    );
    not_negative("warmup_s", workload.warmup_s)?;
    positive("duration_s", workload.duration_s)?;
    require!(
        driftline_node::Config::check_give_up(workload.give_up()).is_ok(),
        "`give_up_s` must be from 4.4 to 600"
    );
    require!(
        (1..=GROUPS_MAX).contains(&workload.groups.len()),
        "give 1 to {GROUPS_MAX} [[group]]s"
    );
    let size = |group: &Group| u64::from(group.count) * u64::from(group.shape().processes());
    let processes = workload.groups.iter().map(size).fold(0, u64::saturating_add);
    require!(
        processes <= PROCESSES_MAX,
        "{processes} processes are over the {PROCESSES_MAX} allowed"
    );
    Ok(())
}

fn group(workload: &Workload, group: &Group) -> Checked {
    require!(!group.name.is_empty(), "`name` must not be empty");
    let namesakes = workload.groups.iter().filter(|other| other.name == group.name);
    require!(namesakes.count() == 1, "another group has this `name`; make it unique");
    require!(group.count > 0, "`count` must be at least 1");
    shape(group)?;
    not_negative("rate", group.rate)?;
    not_negative("zipf", group.zipf)?;
    require!((1..=1_000_000).contains(&group.burst), "`burst` must be from 1 to 1000000");
    require!(!group.bulk || group.rate == 0.0, "give `bulk` or `rate`, not both");
    require!(!group.bulk || group.kind != GroupKind::Listener, "a listener cannot be `bulk`");
    sizes(group)?;
    if let Some(speed) = group.read_bytes_s {
        require!(speed >= 1.0 && speed.is_finite(), "`read_bytes_s` must be at least 1");
    }
    if let Some((length, period)) = group.stall_s {
        positive("stall_s", length)?;
        positive("stall_s", period)?;
        require!(length < period, "`stall_s` is [length, period], and the length must be less");
    }
    require!(
        group.state_bytes <= STATE_BYTES_MAX,
        "`state_bytes` may be at most {STATE_BYTES_MAX}"
    );
    group.life_s.map_or(Ok(()), |life_s| positive("life_s", life_s))?;
    if group.is_real() {
        real_processes(workload, group)?;
    }
    range(workload, "on", group.on)
}

/// Real processes get no mail from the harness, and do not stop or die with their nodes.
fn real_processes(workload: &Workload, group: &Group) -> Checked {
    require!(
        matches!(group.kind, GroupKind::Pipeline | GroupKind::Shared),
        "`program` is only for pipeline and shared groups"
    );
    require!(
        group.life_s.or(group.read_bytes_s).is_none() && group.stall_s.is_none(),
        "real processes take no `life_s`, `read_bytes_s` or `stall_s`"
    );
    let probes = |plan: &MovePlan| plan.probe && plan.eligibility().admits_group(&group.name);
    require!(!workload.moves.iter().any(probes), "moves of real processes take no `probe`");
    require!(workload.faults.is_empty(), "a workload with real processes takes no [[fault]]");
    Ok(())
}

fn shape(group: &Group) -> Checked {
    use GroupKind::{Listener, Pipeline, Rpc, Shared};
    let keys: [(&str, bool, &[GroupKind], &str); 5] = [
        ("stages", group.stages.is_some(), &[Pipeline], "pipeline"),
        ("sources", group.sources.is_some(), &[Shared, Rpc], "shared and rpc"),
        ("sinks", group.sinks.is_some(), &[Shared, Listener], "shared and listener"),
        ("exchanges", group.exchanges.is_some(), &[Listener], "listener"),
        ("think_ms", group.think_ms.is_some(), &[Listener], "listener"),
    ];
    for (key, given, kinds, names) in keys {
        require!(!given || kinds.contains(&group.kind), "`{key}` is only for {names} groups");
    }
    require!(group.stages.is_none_or(|stages| stages >= 2), "`stages` must be at least 2");
    let counts =
        [("sources", group.sources), ("sinks", group.sinks), ("exchanges", group.exchanges)];
    for (key, count) in counts {
        require!(count != Some(0), "`{key}` must be at least 1");
    }
    require!(
        group.shape().processes() <= PROCESSES_PER_INSTANCE_MAX,
        "an instance may have at most {PROCESSES_PER_INSTANCE_MAX} processes"
    );
    not_negative("think_ms", group.think_ms.unwrap_or(0.0))
}

fn sizes(group: &Group) -> Checked {
    require!(!group.sizes.is_empty(), "`sizes` needs at least one [bytes, weight] pair");
    let shared = group.kind == GroupKind::Shared;
    let most = if shared { SHARED_RECORD_BYTES_MAX } else { RECORD_BYTES_MAX };
    for &(bytes, weight) in &group.sizes {
        require!(
            (RECORD_BYTES_MIN..=most).contains(&bytes),
            "`sizes` has {bytes} bytes, but a record here holds from {RECORD_BYTES_MIN} to {most}"
        );
        positive("the weights in sizes", weight)?;
    }
    let several_sinks = matches!(group.shape(), Shape::Shared { sinks: 2.., .. });
    require!(!several_sinks || group.sizes.len() == 1, "with several `sinks`, give one size");
    Ok(())
}

fn move_plan(workload: &Workload, plan: &MovePlan) -> Checked {
    common(workload, plan.schedule(workload.duration_s), plan.eligibility())?;
    not_negative("over_s", plan.over_s)?;
    not_negative("gap_ms", plan.gap_ms)?;
    require!(plan.over_s == 0.0 || plan.pick == Pick::All, "`over_s` needs `pick = \"all\"`");
    require!((1..=1_000_000).contains(&plan.hops), "`hops` must be from 1 to 1000000");
    match plan.to {
        Destination::Range(to) => range(workload, "to", Some(to)),
        Destination::Random | Destination::Peer | Destination::Back => Ok(()),
    }
}

fn fault_plan(workload: &Workload, plan: &FaultPlan) -> Checked {
    common(workload, plan.schedule(workload.duration_s), plan.eligibility())?;
    not_negative("within_ms", plan.within_ms)?;
    plan.for_s.map_or(Ok(()), |for_s| positive("for_s", for_s))?;
    let nodes = workload.nodes;
    require!((1..=nodes).contains(&plan.count), "`count` must be from 1 to the {nodes} nodes");
    if matches!(plan.victim, Victim::MoveSource | Victim::MoveTarget) {
        require!(plan.count == 1, "`count` must be 1 when the victim is a move's node");
        require!(!workload.moves.is_empty(), "this `victim` needs a [[move]] table");
    }
    require!(
        !matches!(plan.victim, Victim::Zone | Victim::Witnesses) || plan.count == 1,
        "`count` must be 1 for a zone or the witnesses"
    );
    require!(
        plan.kind != FaultKind::Arbiter || plan.victim == Victim::Random && plan.count == 1,
        "an `arbiter` fault strikes every member, so it takes no `victim` or `count`"
    );
    require!(
        plan.kind.is_cut() || !plan.one_way && plan.traffic == Traffic::All,
        "`one_way` and `traffic` are only for isolate, partition and cut"
    );
    require!(
        plan.kind == FaultKind::Starve || plan.rivals.is_none(),
        "`rivals` is only for starve"
    );
    require!(plan.rivals.unwrap_or(0) <= RIVALS_MAX, "`rivals` may be at most {RIVALS_MAX}");
    slow_link(plan)
}

fn slow_link(plan: &FaultPlan) -> Checked {
    let any = plan.mbit_s.or(plan.loss_percent).or(plan.round_trip_ms).is_some();
    require!(
        any == (plan.kind == FaultKind::Slow),
        "a slow fault, and no other, takes at least one of `mbit_s`, `loss_percent` and `round_trip_ms`"
    );
    require!(plan.mbit_s.is_none_or(|it| it >= 0.1), "`mbit_s` must be at least 0.1");
    require!(
        plan.loss_percent.is_none_or(|it| (0.0..100.0).contains(&it)),
        "`loss_percent` must be from 0 to under 100"
    );
    require!(plan.zone_queue_s.is_none() || plan.mbit_s.is_some(), "`zone_queue_s` needs `mbit_s`");
    not_negative("zone_queue_s", plan.zone_queue_s.unwrap_or(0.0))?;
    not_negative("round_trip_ms", plan.round_trip_ms.unwrap_or(0.0))
}

fn common(workload: &Workload, schedule: Schedule, eligibility: Eligibility<'_>) -> Checked {
    let Schedule { at_s, rate, until_s } = schedule;
    let warmup_s = workload.warmup_s;
    require!(at_s >= -warmup_s, "`at_s` is {at_s}, before the warm-up of {warmup_s} s begins");
    require!(
        at_s < until_s,
        "`at_s` is {at_s}, but firings stop at {until_s} s, so none would come"
    );
    not_negative("rate", rate)?;
    for name in eligibility.groups.unwrap_or_default() {
        let names: Vec<&str> = workload.groups.iter().map(|group| group.name.as_str()).collect();
        require!(names.contains(&name.as_str()), "`groups` has `{name}`; choose from {names:?}");
    }
    range(workload, "on", eligibility.on)
}

fn range(workload: &Workload, key: &str, range: Option<NodeRange>) -> Checked {
    let Some(NodeRange { first, last }) = range else { return Ok(()) };
    let top = workload.nodes - 1;
    require!(
        first <= last && last <= top,
        "`{key}` must be [first, last], in order, within 0 to {top}"
    );
    Ok(())
}

fn not_negative(key: &str, value: f64) -> Checked {
    require!((0.0..=NUMBER_MAX).contains(&value), "`{key}` must be from 0 to {NUMBER_MAX}");
    Ok(())
}

fn positive(key: &str, value: f64) -> Checked {
    require!(
        value > 0.0 && value <= NUMBER_MAX,
        "`{key}` must be above 0, and at most {NUMBER_MAX}"
    );
    Ok(())
}
