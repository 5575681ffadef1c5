//! A stage as a worker of a service: what it runs, and its reports and orders in the service's terms.

use driftline_node::service::{Command, Membership, ToWorker};

use crate::{Input, Order, Plan, Report, Sockets};

pub(crate) fn plan(command: Command) -> Plan {
    Plan {
        program: command.program,
        arguments: command.arguments,
        environment: command.environment,
        directory: command.directory,
        umask: command.umask,
        input: command.port.map_or(Input::Listener, |port| Input::Server { port }),
        sockets: Sockets { door: command.outbound_door, paths: Vec::new() },
        sequel: crate::Sequel::None,
        buffered: command.buffered_writes,
        inherited: Vec::new(),
        preload: Default::default(),
    }
}

pub(crate) fn tell(membership: &mut Membership, report: Report) {
    match report {
        Report::Here { node, name, frozen } => membership.on_here(node, name, frozen),
        Report::Listening => membership.on_ready(),
        Report::Leaving => membership.on_leaving(),
        Report::Stayed(why) => membership.on_stayed(why),
        Report::Failed(why) => membership.on_ended(why),
        Report::Exited(status) => membership.on_ended(format!("it exited with status {status}")),
        _ => {}
    }
}

pub(crate) fn order(order: ToWorker) -> Order {
    match order {
        ToWorker::Move(target) => Order::Move(target),
        ToWorker::Retire(within) => Order::Retire(within),
    }
}
