//! The arbiter's contract, run against both kinds, and faults on real etcd processes.

mod contract;
mod disks;
mod faults;
mod partitions;
mod register;
mod rig;

use libtest_mimic::{Arguments, Trial};
use rig::Rig;

/// Pairs each function with its name.
macro_rules! named {
    ($($test:ident,)*) => { &[$((stringify!($test), $test),)*] };
}
pub(crate) use named;

fn main() {
    rig::become_member_if_asked();
    let trial = |name: String, test: Box<dyn FnOnce() + Send>| {
        Trial::test(name, || {
            test();
            Ok(())
        })
    };
    let mut trials = Vec::new();
    for (module, tests) in [("partitions", partitions::TESTS), ("disks", disks::TESTS)] {
        for &(name, test) in tests {
            let name = format!("{module}::{name}");
            let apart = name.clone();
            trials.push(trial(name, Box::new(move || partitions::in_own_network(&apart, test))));
        }
    }
    for &(name, test) in faults::TESTS {
        trials.push(trial(format!("faults::{name}"), Box::new(test)));
    }
    for &(name, test) in register::TESTS {
        trials.push(trial(format!("register::{name}"), Box::new(test)));
    }
    for &(name, test) in contract::TESTS {
        trials.push(trial(format!("etcd::{name}"), Box::new(move || test(Rig::etcd(3)))));
        trials.push(trial(format!("embedded::{name}"), Box::new(move || test(Rig::embedded()))));
    }
    let mut arguments = Arguments::from_args();
    // Each test runs up to ten processes, and spends most of its time waiting.
    arguments.test_threads.get_or_insert(8);
    libtest_mimic::run(&arguments, trials).exit();
}
