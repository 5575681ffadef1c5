//! The report as a person reads it. What a run did not have is left out.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use super::{
    ByTouch, Connections, Expense, GroupFigures, Half, Halves, Location, Moves, Overload,
    PacketRates, Report, Sides, Spread, Writes,
};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { nodes, streams_open, opening_s, duration_s, seed, .. } = self;
        write!(f, "{nodes} nodes, {streams_open} streams (opened in {opening_s:.1} s)")?;
        writeln!(f, ", {duration_s} s measured, seed {seed}\n")?;
        self.counts(f)?;
        self.machines.iter().try_for_each(|machines| machines.fmt(f))?;
        writeln!(f, "\n{:<28}{}", "", Spread::HEADING)?;
        waits(f, "", &self.writes)?;
        row(f, "move: due to running", self.moves.due_to_running)?;
        row(f, "move: due to requested", self.moves.due_to_requested)?;
        row(f, "move: frozen", self.moves.frozen)?;
        row(f, "connection: first reply", self.connections.first_reply)?;
        if let Some(machines) = &self.machines {
            row(f, "round trip between machines", machines.round_trip)?;
        }
        row(f, "fault to error", self.faults.error_delay)?;
        row(f, "healing to full service", self.faults.recovery)?;
        row(f, "a stream's standstill", self.overload.standstill)?;
        row(f, "overload to normal waits", self.overload.recovery)?;
        self.omission().iter().try_for_each(|omission| writeln!(f, "{omission}"))?;
        if let Some(ByTouch { untouched, failover, touched }) = &self.faults.by_touch {
            let (shared, other) = (failover.undelivered, touched.undelivered);
            writeln!(f, "\nby what the faults touched:")?;
            row(f, "  untouched, meeting a move", untouched.wait_meeting_move)?;
            row(f, "  untouched, all writes", untouched.wait)?;
            row(f, "  failover, delivered", failover.wait)?;
            row(f, "  other touched, delivered", touched.wait)?;
            writeln!(
                f,
                "  not delivered: {shared} at a failover, {other} on other touched streams"
            )?;
        }
        for (name, figures) in &self.groups {
            group(f, name, figures)?;
        }
        if !self.excused_by_limit.is_empty() {
            writeln!(f, "\nExcused by the limits: {}.", tally("limit", &self.excused_by_limit))?;
        }
        if self.violations == 0 {
            return writeln!(f, "\n{}", self.acquittal());
        }
        writeln!(f, "\nBROKEN PROMISES: {}. No figure above counts.", self.violations)?;
        writeln!(f, "  {}", tally("promise", &self.violations_by_promise))?;
        for (name, count) in &self.violations_by_known_failure {
            writeln!(f, "  {count} of them are the known failure `{name}`")?;
        }
        self.evidence.iter().try_for_each(|evidence| writeln!(f, "  {evidence}"))?;
        let kept = self.kept.as_ref().map(|kept| kept.display());
        kept.iter().try_for_each(|kept| writeln!(f, "The history and the logs are kept in {kept}."))
    }
}

impl Report {
    /// Says which groups are in none of the totals of waits, if any are.
    pub(super) fn omission(&self) -> Option<String> {
        let names = Some(self.left_out.join(", ")).filter(|names| !names.is_empty())?;
        Some(format!("These waits leave out the groups that are bulk, slow or stalling: {names}."))
    }

    pub(super) fn acquittal(&self) -> String {
        match self.doubts {
            0 => "Every byte was checked, and no promise was broken.".to_owned(),
            doubts => format!(
                "No promise was broken on the record. {doubts} findings that lost records could \
                 explain were not judged; --json shows some."
            ),
        }
    }

    fn counts(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Writes { offered, saved, failed, .. } = self.writes;
        writeln!(f, "writes       {offered} offered, {saved} saved, {failed} failed")?;
        let Moves { requested, completed, refused, lost, skipped, .. } = self.moves;
        write!(f, "moves        {requested} requested, {completed} completed, {refused} refused")?;
        writeln!(f, ", {lost} lost; {skipped} skipped")?;
        let Location { redirects_per_write_p999: p999, redirects_per_write_max: max, .. } =
            self.location;
        let lookups = self.location.directory_lookups;
        writeln!(
            f,
            "location     redirects a write: p99.9 {p999}, max {max}; {lookups} directory lookups"
        )?;
        if let Connections { offered: offered @ 1.., served, failed, .. } = self.connections {
            write!(f, "connections  {offered} offered, {served} served, {failed} failed")?;
            let percent = 100.0 * self.connections.busiest_node_share;
            writeln!(f, "; the busiest node got {percent:.1}% of lookups and updates")?;
        }
        let super::Faults { injected, skipped, hit_a_move, .. } = self.faults;
        if injected + skipped > 0 {
            writeln!(
                f,
                "faults       {injected} injected, {hit_a_move} hit a move, {skipped} skipped"
            )?;
        }
        let super::GivenUp { all, living, after_healing, .. } = self.faults.given_up;
        if all > 0 {
            writeln!(
                f,
                "             one node gave another up {all} times: {living} with no fault between them, {after_healing} long after one"
            )?;
        }
        let super::KillsInMoves { in_flight, sealed, sealed_with_bytes } = self.faults.kills;
        if in_flight.all() > 0 {
            let Sides { sources, targets } = in_flight;
            write!(f, "kills        {sources} of a move's source and {targets} of its target")?;
            let (sealed, with_bytes) = (sealed.all(), sealed_with_bytes.all());
            writeln!(f, "; {sealed} after the seal, {with_bytes} of those with bytes buffered")?;
        }
        if let Overload { nodes: nodes @ 1.., share, budget_share_peak, .. } = self.overload {
            let [share, budget] = [share, budget_share_peak].map(|share| 100.0 * share);
            write!(f, "overload     {nodes} nodes, {share:.1}% of all nodes' time")?;
            let [least, most] = [self.overload.saved_bytes_s_min, self.overload.saved_bytes_s_max]
                .map(|bytes| megabytes(bytes as f64));
            write!(f, "; {least} to {most} MB saved a second; {budget:.0}% of a budget held")?;
            writeln!(f, "; drained in {:.1} s", self.draining_s)?;
        }
        let (cluster, harness) = (expense(&self.cost.cluster), expense(&self.cost.harness));
        writeln!(f, "cost         {cluster}; the harness {harness}")?;
        self.cost.packets.iter().try_for_each(|PacketRates { datagrams_s, tcp_segments_s }| {
            writeln!(
                f,
                "packets      {datagrams_s} datagrams and {tcp_segments_s} TCP segments a second"
            )
        })
    }
}

fn group(f: &mut Formatter<'_>, name: &str, figures: &GroupFigures) -> fmt::Result {
    let GroupFigures { records_s_offered: offered, records_s_achieved: achieved, .. } = figures;
    write!(f, "\n{name}: {offered:.0} records/s offered, {achieved:.0} achieved")?;
    writeln!(f, ", {} MB/s, {} writes failed", megabytes(figures.bytes_s), figures.writes.failed)?;
    waits(f, "  ", &figures.writes)?;
    row(f, "  end to end", figures.end_to_end)?;
    let Some(Halves { without_moves, with_moves, kernel_pipes_bytes_s, plain_tcp_bytes_s }) =
        &figures.halves
    else {
        return Ok(());
    };
    half(f, "without moves", without_moves)?;
    half(f, "with moves", with_moves)?;
    let (pipes, tcp) = (megabytes(*kernel_pipes_bytes_s), megabytes(*plain_tcp_bytes_s));
    writeln!(f, "  {:<15}{pipes} MB/s on kernel pipes, {tcp} on plain TCP", "for scale")
}

fn half(f: &mut Formatter<'_>, name: &str, half: &Half) -> fmt::Result {
    const SHOWN_MAX: usize = 8;
    let mut each: Vec<_> = half.bytes_s.iter().take(SHOWN_MAX).copied().map(megabytes).collect();
    each.extend((half.bytes_s.len() > SHOWN_MAX).then(|| "...".to_owned()));
    let cpu_s = half.cluster_cpu_s_per_gb;
    writeln!(f, "  {name:<15}{} MB/s; the whole cluster used {cpu_s:.2} CPU s/GB", each.join(", "))
}

fn waits(f: &mut Formatter<'_>, indent: &str, writes: &Writes) -> fmt::Result {
    row(f, &format!("{indent}wait, meeting a move"), writes.wait_meeting_move)?;
    row(f, &format!("{indent}wait, probes"), writes.wait_probes)?;
    row(f, &format!("{indent}wait, all writes"), writes.wait)
}

fn row(f: &mut Formatter<'_>, name: &str, spread: Spread) -> fmt::Result {
    if spread.count == 0 { Ok(()) } else { writeln!(f, "{name:<28}{spread}") }
}

fn tally(kind: &str, counts: &BTreeMap<impl fmt::Display, u64>) -> String {
    let each = counts.iter().map(|(name, count)| format!("{count} under {kind} {name}"));
    each.collect::<Vec<_>>().join(", ")
}

fn expense(expense: &Expense) -> String {
    format!("{:.2} cores and {} MiB", expense.cores, expense.memory_bytes_peak >> 20)
}

fn megabytes(bytes: f64) -> String {
    format!("{:.1}", bytes / 1e6)
}
