//! Keeps a simulated process's failure from its node.
//!
//! Its state may have come from a peer with a stolen key, and has too many counters and times for each
//! to be checked. So a panic in its own code kills only the process. It shares nothing with the node
//! that a panic could leave half changed, since it acts only by orders.

use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use driftline_core::{CallError, CallId, Reply};
use driftline_node::program::{Context, Pace, Program, Ticket};

pub(super) struct Contained<P>(pub P);

impl<P> Contained<P> {
    fn attempt(&mut self, cx: &mut Context, step: impl FnOnce(&mut P, &mut Context)) {
        if catch_unwind(AssertUnwindSafe(|| step(&mut self.0, cx))).is_err() {
            cx.abort();
        }
    }
}

impl<P: Program> Program for Contained<P> {
    fn start(&mut self, cx: &mut Context) {
        self.attempt(cx, P::start);
    }

    fn arrived(&mut self, cx: &mut Context) {
        self.attempt(cx, P::arrived);
    }

    fn completed(&mut self, cx: &mut Context, call: CallId, result: Result<Reply, CallError>) {
        self.attempt(cx, |it, cx| it.completed(cx, call, result));
    }

    fn timer(&mut self, cx: &mut Context, key: u64) {
        self.attempt(cx, |it, cx| it.timer(cx, key));
    }

    fn message(&mut self, cx: &mut Context, message: Bytes) {
        self.attempt(cx, |it, cx| it.message(cx, message));
    }

    fn ready(&mut self, cx: &mut Context) {
        self.attempt(cx, P::ready);
    }

    fn freeze(&mut self, cx: &mut Context) -> Pace {
        self.0.freeze(cx)
    }

    fn is_restored_at_once(&self) -> bool {
        self.0.is_restored_at_once()
    }

    fn is_fetched(&self) -> bool {
        self.0.is_fetched()
    }

    fn fetched(&mut self, cx: &mut Context, ticket: Ticket, tunnel: OwnedFd) {
        self.0.fetched(cx, ticket, tunnel);
    }

    fn thawed(&mut self, cx: &mut Context) {
        self.attempt(cx, P::thawed);
    }

    fn prepare(&mut self, cx: &mut Context) -> Pace {
        self.0.prepare(cx)
    }

    fn save(&self, into: &mut Vec<u8>) -> Result<(), String> {
        self.0.save(into)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use driftline_arbiter::{CERTIFICATE_NAME, Embedded};
    use driftline_history::Records;
    use driftline_node::Config;
    use driftline_node::control::{Client, Event, Incoming, Request};

    use crate::process::{Arrivals, Brief, Part};
    use crate::random::Random;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// A peer can place a process with any brief, and it is made just as this one is.
    #[test]
    fn a_simulated_process_with_a_forged_state_dies_alone() {
        let (authority, directory) = (driftline_pki::Authority::generate(), tempfile::tempdir());
        let (authority, directory) = (authority.unwrap(), directory.unwrap());
        let (anywhere, control) = (([127, 0, 0, 1], 0).into(), directory.path().join("alpha"));
        let arbiter = Embedded::start(anywhere, &authority.issue(CERTIFICATE_NAME, &[]).unwrap());
        let config = Config {
            name: "alpha".into(),
            zone: String::new(),
            listen: anywhere,
            control: control.clone(),
            state_dir: directory.path().join("state"),
            arbiter: vec![arbiter.as_ref().unwrap().address()],
            credentials: authority.issue("alpha", &[]).unwrap(),
            budget_bytes: Config::BUDGET_BYTES_DEFAULT,
            shared_bytes: Config::SHARED_BYTES_DEFAULT,
            shared_streams: Config::SHARED_STREAMS_DEFAULT,
            give_up: Config::GIVE_UP_DEFAULT,
            users: Default::default(),
            drain_timeout: Some(Duration::ZERO),
            spin: Duration::ZERO,
        };
        let node = std::thread::spawn(move || {
            let mut programs = Default::default();
            crate::register(&mut programs, directory.path());
            driftline_node::run(config, programs)
        });
        let connect =
            || node.is_finished().then_some(None).or(Client::connect(&control).ok().map(Some));
        let mut client = std::iter::repeat_with(connect).flatten().next().flatten().unwrap();
        client.call(Request::Subscribe, TIMEOUT).unwrap();

        let mut arrivals = Arrivals::new(Random::new(1), vec![(u32::MAX, 1.0)], 1, false);
        arrivals.load(0, 1e6, None);
        let brief = Brief {
            member: 0,
            label: 0,
            records: Records::new(1),
            state_bytes: 0,
            state_seed: 1,
            read_max: 1,
            part: Part::Writer,
            arrivals: Some(Box::new(arrivals)),
            pace: None,
            real: None,
        };
        client.send(Request::Launch(brief.launch("forged".into())));
        let is_killed = |it| matches!(it, Incoming::Event(Event::Killed(_)));
        while !is_killed(client.wait(TIMEOUT).unwrap().expect("it lives on")) {}
        client.call(Request::Stop, TIMEOUT).unwrap();
        node.join().unwrap().unwrap();
    }
}
