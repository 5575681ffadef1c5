//! The client libraries and their examples, on clusters of real daemons.
//!
//! Nodes start programs by their command lines, so this binary is those programs too: `ROLE` in the
//! environment says which.

#[path = "../../../client/examples/echo.rs"]
mod echo;
#[path = "../../../client/examples/redis_counter.rs"]
mod redis_counter;
#[path = "../../../client/examples/shout.rs"]
mod shout;
#[path = "../../../client/examples/tokio_relay.rs"]
mod tokio_relay;

mod asynchronous;
mod blocking;
mod declaring;
mod endings;
mod examples;
mod given_up;
mod hand;
mod hostile;
mod jobs;
mod joining;
mod losses;
mod moves;
mod networks;
mod operators;
mod programs;
mod python;
mod recopying;
mod rig;
mod rolling;
mod salvaging;
mod security;
mod services;
mod stdio;

use libtest_mimic::{Arguments, Trial};

/// Makes a module's `TESTS` of the functions named. One that holds nodes to a promised deadline is marked
/// `#[timed]`, and `scripts/test` runs those with the machine to themselves.
macro_rules! tests {
    ($($(#[$kind:ident])? $name:ident,)*) => {
        pub const TESTS: &[(&str, &str, fn())] =
            &[$((concat!(module_path!(), "::", stringify!($name)), concat!($(stringify!($kind))?), $name),)*];
    };
}
use tests;

fn main() -> std::io::Result<()> {
    match std::env::var(rig::ROLE).as_deref() {
        Ok("echo") => return echo::main(),
        Ok("redis_counter") => return redis_counter::main(),
        Ok("late hello") => return moves::say_hello_late(),
        Ok("hand") => return hand::main(),
        Ok("shout") => return shout::main(),
        Ok("tokio_relay") => return tokio_relay::main(),
        Ok(role) => return programs::run(role),
        Err(_) => {}
    }
    driftline_cluster::allow_many_files();
    security::register_users()?;
    let mut arguments = Arguments::from_args();
    // Each test has a cluster of its own.
    arguments.test_threads.get_or_insert(8);
    let all = [
        rolling::TESTS,
        services::register::TESTS,
        services::restarts::TESTS,
        services::updates::TESTS,
        services::faults::TESTS,
        services::partitions::TESTS,
        services::starts::TESTS,
        services::stored::TESTS,
        services::deadlines::TESTS,
        services::endings::TESTS,
        services::exits::TESTS,
        services::unread::TESTS,
        services::seeded::TESTS,
        services::servers::TESTS,
        services::drains::TESTS,
        operators::TESTS,
        jobs::TESTS,
        joining::TESTS,
        networks::TESTS,
        recopying::TESTS,
        asynchronous::TESTS,
        blocking::TESTS,
        endings::TESTS,
        examples::TESTS,
        given_up::TESTS,
        hostile::TESTS,
        losses::TESTS,
        salvaging::TESTS,
        declaring::TESTS,
        moves::TESTS,
        python::TESTS,
        stdio::TESTS,
        security::certificates::TESTS,
        security::confinement::TESTS,
        security::passes::TESTS,
        security::quotas::TESTS,
        security::doors::TESTS,
        security::fan_in::TESTS,
        security::floods::TESTS,
        security::hygiene::TESTS,
        security::reports::TESTS,
        security::reserves::TESTS,
        security::scarcity::TESTS,
        security::services::TESTS,
        security::jobs::TESTS,
        security::siege::TESTS,
        security::stalls::TESTS,
        security::stolen::TESTS,
        security::users::TESTS,
        security::waiting::TESTS,
    ];
    let trial = |(name, kind, test): (&'static str, &str, fn())| {
        Trial::test(name.trim_start_matches("clients::"), move || {
            let rounds = match name {
                _ if name.contains("rolling") => rolling::NODES,
                // Its write crosses a link of 1 Mbit/s three times, which takes 105 s at the least.
                _ if name.ends_with("a_move_share_a_narrow_link") => 2,
                // It is a suite that starts hundreds of interpreters, and each of its tests has a bound of its own.
                _ if name.ends_with("only_an_end_in_good_order_is_a_clean_close") => 4,
                _ => 1,
            };
            rig::within_patience(rounds, test);
            Ok(())
        })
        .with_kind(kind)
    };
    libtest_mimic::run(&arguments, all.concat().into_iter().map(trial).collect()).exit()
}
