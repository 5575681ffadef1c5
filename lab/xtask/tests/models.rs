//! Checks the models in `models/` with Spin: each holds as it is, and fails with each rule broken.

use std::path::Path;
use std::process::Command;

use rayon::prelude::*;

/// The whole of it takes 2 GB and most of a minute. Its header has the command.
const SMALL_FAILOVER: &str = "-DBYTES=1";

#[test]
fn the_move_holds_and_needs_each_of_its_rules() {
    assert_eq!(errors("move", &[], Search::Safety), 0);
    assert_eq!(errors("move", &[], Search::Endless), 0);
    let broken = [
        "-DRESUME_ALONE",
        "-DCOMMIT_AFTER_ASK",
        "-DT_NEVER_ASKS",
        "-DPREPARED_YIELDS",
        "-DHOLDER_DISCARDS",
        "-DLITERAL_CLAIM",
        "-DNO_TICKET",
        "-DFORGET_EARLY",
    ];
    broken
        .par_iter()
        .for_each(|flag| assert_eq!(errors("move", &[flag], Search::Safety), 1, "{flag}"));
}

#[test]
fn a_cut_off_sharer_loses_nothing_and_needs_each_of_its_rules() {
    assert_eq!(errors("cutoff", &[], Search::Safety), 0);
    let flags = [
        "REQUEUE",
        "REJOIN_ANYWAY",
        "FENCE",
        "CLEAN_IN_DOUBT",
        "KEPT_FOR_ONE",
        "CLAIM_AT_ONCE",
        "MOVE_UNRECORDED",
    ];
    for flag in flags {
        assert_eq!(errors("cutoff", &[&format!("-D{flag}")], Search::Safety), 1, "{flag}");
    }
}

#[test]
fn the_failover_holds_and_needs_each_of_its_rules() {
    let expected = [
        ("-DAS_IT_IS", 0),
        ("-DMIRROR_KEEPS_ACKING", 0),
        ("-DEARLY_REPLY", 1),
        ("-DNO_VERDICT", 1),
        ("-DSEAL_WHILE_ASKING", 1),
        ("-DTARGET_PICKS_MIRROR", 1),
        ("-DFORGETFUL", 1),
    ];
    expected.into_par_iter().for_each(|(flag, count)| {
        assert_eq!(errors("failover", &[SMALL_FAILOVER, flag], Search::Safety), count, "{flag}");
    });
}

#[test]
fn the_succession_holds_and_needs_each_of_its_rules() {
    let expected: [(&[&str], u32); 9] = [
        (&[], 0),
        (&["-DPINNED_BIDS"], 1),
        (&["-DPIN_AFTER_BID"], 1),
        (&["-DNO_HEIR"], 1),
        (&["-DHEIR_SKIPS", "-DQUESTIONS=5", "-DPINS=0"], 1),
        (&["-DOUTBID_GOES"], 1),
        (&["-DONE_ROUND"], 1),
        (&["-DLEAVE_TO_ANY"], 1),
        (&["-DGONE_YIELDS"], 1),
    ];
    expected.into_par_iter().for_each(|(flags, count)| {
        assert_eq!(errors("succession", flags, Search::Safety), count, "{flags:?}");
    });
}

#[test]
fn the_estate_holds_and_needs_each_of_its_rules() {
    assert_eq!(errors("estate", &[], Search::Safety), 0);
    let broken = [
        "-DYIELD_ALONE",
        "-DLEAVE_TO_ANY",
        "-DLOSER_STAYS",
        "-DNO_GUARD",
        "-DNO_LATER",
        "-DPASS_ANY",
        "-DONLY_THE_LOST",
    ];
    broken
        .par_iter()
        .for_each(|flag| assert_eq!(errors("estate", &[flag], Search::Safety), 1, "{flag}"));
}

#[test]
fn regrouping_holds_and_needs_each_of_its_rules() {
    let expected: [(&[&str], u32); 7] = [
        (&[], 0),
        (&["-DALONE"], 1),
        (&["-DGUESS_ROLE"], 1),
        (&["-DSTALE_HEIRS", "-DRENEWALS=1"], 1),
        (&["-DNOMINEE_SERVES"], 1),
        (&["-DLOSER_GOES_ON", "-DPAIR"], 1),
        (&["-DNAMES_NODE", "-DPAIR"], 1),
    ];
    expected.into_par_iter().for_each(|(flags, count)| {
        assert_eq!(errors("regroup", flags, Search::Safety), count, "{flags:?}");
    });
}

#[test]
fn yields_hold_beside_nominations_and_need_each_of_their_rules() {
    let pair = |flag| vec!["-DYIELDS", "-DPAIR", "-DQUESTIONS=1", "-DNOMINATIONS=3", flag];
    let expected = [
        (vec!["-DYIELDS", "-DQUESTIONS=2"], 0),
        (vec!["-DYIELDS", "-DEARLY_YIELD"], 1),
        (pair("-DAS_IT_IS"), 0),
        (pair("-DYIELD_ALONE"), 1),
        (pair("-DNOMINEE_YIELDS"), 1),
    ];
    expected.into_par_iter().for_each(|(flags, count)| {
        assert_eq!(errors("regroup", &flags, Search::Safety), count, "{flags:?}");
    });
}

#[test]
fn a_poll_holds_and_needs_each_of_its_rules() {
    let expected =
        [("-DAS_IT_IS", 0), ("-DLATE_VERDICT", 1), ("-DPOLLS_CROSS", 1), ("-DFORGETS_COPIES", 1)];
    expected.into_par_iter().for_each(|(flag, count)| {
        assert_eq!(errors("poll", &[flag], Search::Safety), count, "{flag}");
    });
}

#[test]
fn asking_holds_and_needs_each_of_its_rules() {
    let expected = [
        ("-DAS_IT_IS", 0),
        ("-DNO_WORD", 1),
        ("-DFORGET_EARLY", 1),
        ("-DTWO_NAMES", 1),
        ("-DONE_SIDED", 1),
        ("-DGONE_EARLY", 1),
        ("-DANY_ANSWER", 1),
        ("-DOLD_HINT", 1),
    ];
    expected.into_par_iter().for_each(|(flag, count)| {
        assert_eq!(errors("asking", &[flag], Search::Safety), count, "{flag}");
    });
}

enum Search {
    Safety,
    /// For a run that never ends.
    Endless,
}

/// The search stops at its first error.
fn errors(model: &str, flags: &[&str], search: Search) -> u32 {
    let scratch = tempfile::tempdir().unwrap();
    let run = |command: &mut Command| {
        let output = command.current_dir(&scratch).output();
        let output =
            output.unwrap_or_else(|error| panic!("{command:?}: {error}; scripts/test installs it"));
        assert!(output.status.success(), "{command:?}: {output:?}");
        String::from_utf8_lossy(&output.stdout).into_owned()
    };
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../models/{model}.pml"));
    let (define, options): (_, &[&str]) = match search {
        Search::Safety => ("-DSAFETY", &[]),
        Search::Endless => ("-DNP", &["-l"]),
    };
    run(Command::new("spin").arg("-a").args(flags).arg(source));
    run(Command::new("cc").args(["-O1", "-w", define, "-o", "pan", "pan.c"]));
    let report = run(Command::new(scratch.path().join("pan")).args(options));
    let count =
        report.split_once("errors: ").and_then(|(_, rest)| rest.lines().next()?.parse().ok());
    let cut_short = report.contains("too small") || report.contains("Search not completed");
    assert!(count == Some(1) || !cut_short, "{report}");
    count.unwrap_or_else(|| panic!("{report}"))
}
