//! The standard workloads parse, and a bad one is told what is wrong.

use std::fs;
use std::path::Path;

use driftline_bench::workload::{Destination, NodeRange, Workload};

const START: &str = "nodes = 4\nduration_s = 5\n[[group]]\nname = 'a'\n";

fn standard(name: &str) -> Workload {
    Workload::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name))
        .unwrap_or_else(|error| panic!("{name}: {error}"))
}

#[test]
fn every_standard_workload_parses() {
    for directory in ["", "faults", "scaling", "training"] {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(directory);
        let files = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
        let files: Vec<_> =
            files.filter(|it| it.extension().is_some_and(|it| it == "toml")).collect();
        assert!(!files.is_empty(), "{directory}");
        files.iter().for_each(|file| drop(standard(file.to_str().unwrap())));
    }
    assert_eq!(
        standard("scaling/nodes-200.toml").nodes * 10,
        standard("scaling/nodes-2000.toml").nodes
    );
    let moves = standard("rebalance.toml").moves;
    assert_eq!(moves[1].to, Destination::Range(NodeRange { first: 200, last: 399 }));
    let peak = standard("tessel-peak.toml");
    let streams: u32 = peak.groups.iter().map(|group| group.count * group.shape().streams()).sum();
    assert_eq!(streams, 400_001);
    assert_eq!(Workload { faults: Vec::new(), ..standard("faults/peak-kills.toml") }, peak);
}

#[test]
fn a_bad_workload_is_told_what_is_wrong() {
    let cases = [
        ("kind = 'pipeline'\nstage = 3", "unknown field `stage`"),
        ("kind = 'pipe'", "unknown variant `pipe`"),
        ("kind = 'rpc'\nstages = 3", "`stages` is only for pipeline"),
        ("kind = 'pipeline'\nsizes = [[31, 1]]", "from 32"),
        ("kind = 'pipeline'\nrate = nan", "`rate` must be"),
        ("kind = 'shared'\nsizes = [[4097, 1]]", "to 4096"),
        ("kind = 'shared'\nsinks = 2\nsizes = [[64, 1], [128, 1]]", "give one size"),
        ("kind = 'listener'\nbulk = true", "cannot be `bulk`"),
        ("kind = 'pipeline'\non = [1, 4]", "within 0 to 3"),
        ("kind = 'rpc'\n[[group]]\nname = 'a'\nkind = 'rpc'", "unique"),
        ("kind = 'rpc'\n[[move]]\ngroups = ['b']", "`groups` has `b`"),
        ("kind = 'rpc'\n[[move]]\nto = 'away'", "\"peer\", \"back\" or a range"),
        ("kind = 'rpc'\n[[move]]\nkind = 'kill'", "unknown field `kind`"),
        ("kind = 'rpc'\n[[fault]]\nkind = 'slow'", "at least one of `mbit_s`"),
        ("kind = 'rpc'\n[[fault]]\nkind = 'kill'\ntraffic = 'tcp'", "only for isolate"),
        ("kind = 'rpc'\n[[fault]]\nkind = 'pause'\nrivals = 3", "only for starve"),
        ("kind = 'rpc'\n[[move]]\nat_s = -6", "before the warm-up"),
        ("kind = 'rpc'\n[[fault]]\nkind = 'kill'\nvictim = 'move_source'", "needs a [[move]]"),
    ];
    for (rest, expected) in cases {
        let error = format!("{START}{rest}").parse::<Workload>().expect_err(rest).to_string();
        assert!(error.contains(expected), "{rest}: {error}");
    }
}

#[test]
fn firings_are_evenly_spaced_and_stop_before_the_limit() {
    let text =
        format!("{START}kind = 'rpc'\n[[move]]\nat_s = -1\nrate = 2\nuntil_s = 0.5\n[[move]]");
    let workload: Workload = text.parse().unwrap();
    let firings = |table: usize| -> Vec<f64> {
        (0..).map_while(|index| workload.moves[table].schedule(5.0).firing_s(index)).collect()
    };
    assert_eq!(firings(0), [-1.0, -0.5, 0.0]);
    assert_eq!(firings(1), [0.0]);
}

#[test]
fn rates_are_multiplied_and_a_control_has_no_moves() {
    let text = format!("{START}kind = 'rpc'\nrate = 10\n[[move]]\nrate = 2\n[[move]]");
    let workload: Workload = text.parse().unwrap();
    let scaled = |writes, moves| {
        workload.clone().scaled(driftline_bench::Scale { writes, moves, until_s: None })
    };

    let faster = scaled(0.5, 3.0).unwrap();
    assert_eq!(faster.groups[0].rate, 5.0);
    assert_eq!(faster.moves[0].schedule(5.0).rate, 6.0);
    assert_eq!(scaled(1.0, 0.0).unwrap().moves, []);
    assert!(scaled(-1.0, 1.0).is_err() && scaled(1.0, f64::NAN).is_err());
}

#[test]
fn a_surge_of_moves_ends_on_time() {
    let workload: Workload = format!("{START}kind = 'rpc'\n[[move]]\nrate = 10").parse().unwrap();
    let surge = driftline_bench::Scale { writes: 1.0, moves: 4.0, until_s: Some(2.0) };
    let workload = workload.scaled(surge).unwrap();
    let times: Vec<_> = (0..).map_while(|it| workload.firing_s(&workload.moves[0], it)).collect();
    assert!(times.is_sorted());
    assert_eq!((times.partition_point(|&time_s| time_s < 2.0), times.len()), (80, 110));
}
