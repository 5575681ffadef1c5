//! The standard workloads parse, and a bad one is told what is wrong.

use std::path::Path;

use driftline_lab::workload::{Destination, NodeRange, Workload};

const START: &str = "nodes = 4\nduration_s = 5\n[[group]]\nname = 'a'\n";

fn standard(name: &str) -> Workload {
    Workload::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(name))
        .unwrap_or_else(|error| panic!("{name}: {error}"))
}

#[test]
fn every_standard_workload_parses() {
    let names = ["bulk", "handoff-crashes", "partitions", "pipelines", "smoke", "storm"];
    for name in names.into_iter().chain(["tessel-tenth"]) {
        standard(&format!("{name}.toml"));
    }
    let campaigns = ["arbiter-down", "brief-faults", "healing", "kills-in-moves", "overlapping"];
    for name in campaigns.into_iter().chain(["soak", "zone-loss", "peak-kills"]) {
        standard(&format!("faults/{name}.toml"));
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
        workload.clone().scaled(driftline_lab::Scale { writes, moves, until_s: None })
    };

    let faster = scaled(0.5, 3.0).unwrap();
    assert_eq!(faster.groups[0].rate, 5.0);
    assert_eq!(faster.moves[0].schedule(5.0).rate, 6.0);
    assert_eq!(scaled(1.0, 0.0).unwrap().moves, []);
    assert!(scaled(-1.0, 1.0).is_err() && scaled(1.0, f64::NAN).is_err());
}
