//! The list of commands. Each one's help is the comment on its `Args`.

mod arbiter;
mod attach;
mod balance;
mod certs;
mod config;
mod cordon;
mod declare_dead;
mod demo;
mod doctor;
mod door;
mod down;
mod drain;
mod events;
mod jobs;
mod join;
mod kill;
mod manual;
mod r#move;
mod node;
mod nodes;
mod page;
mod ps;
mod reopen_register;
pub mod run;
mod serve;
mod service;
mod share;
mod spawn;
mod status;
mod streams;
mod top;
mod up;
mod upgrade;

use anyhow::Result;
use clap::Subcommand;

pub use self::run::sh::is_for_a_shell;
use crate::lab::{Lab, Unparsed};
use crate::options::WhichCluster;

#[derive(Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Up(up::Args),
    Down(down::Args),
    Status(status::Args),
    Top(top::Args),
    Nodes(nodes::Args),
    Ps(ps::Args),
    Streams(streams::Args),
    Page(page::Args),
    Events(events::Args),
    #[command(flatten)]
    Frequent(Frequent),
    Jobs(jobs::Args),
    Attach(attach::Attach),
    Wait(attach::Wait),
    Serve(serve::Args),
    Service(service::Args),
    Spawn(spawn::Args),
    Move(r#move::Args),
    Balance(balance::Args),
    Kill(kill::Args),
    Share(share::Args),
    Cordon(cordon::Cordon),
    Drain(drain::Drain),
    Uncordon(cordon::Uncordon),
    DeclareDead(declare_dead::DeclareDead),
    ReopenRegister(reopen_register::Args),
    Join(join::Args),
    Leave(drain::Leave),
    Upgrade(upgrade::Args),
    Door(door::Args),
    /// Run a workload on a cluster of its own, check every byte, and report
    Bench(Unparsed),
    /// Lend this machine to `driftline bench --machines`, as one zone of its nodes
    Machine(Unparsed),
    /// Draw the reports of `bench --json` as SVG, on stdout
    Plot(Unparsed),
    /// Check a recorded history against the promises
    Check(Unparsed),
    Node(Box<node::Args>),
    Arbiter(arbiter::Args),
    Certs(certs::Args),
    Config(config::Args),
    Doctor(doctor::Args),
    Completions(manual::Completions),
    Manual(manual::Pages),
    /// What a node starts to become a user's program
    #[command(name = driftline_node::clients::USHER_ARGUMENT, hide = true)]
    Usher,
    /// What a node leaves behind to hold its doors' sockets until it is started again
    #[command(name = driftline_service::door::HOLDER_ARGUMENT, hide = true)]
    SocketHolder,
}

// Every start of a stage runs two of these, so they are parsed without building the other commands' flags.
#[derive(Subcommand)]
pub enum Frequent {
    Run(run::Args),
    Sh(run::sh::Args),
    Exec(run::exec::Args),
    /// What a node starts as the parent of each unmodified program
    #[command(name = driftline_stage::WARDEN_ARGUMENT, hide = true)]
    Warden,
}

impl Command {
    pub fn run(self, cluster: &WhichCluster, lab: Lab) -> Result<()> {
        let (own, dir) = (&cluster.dir(), || cluster.running());
        match self {
            Self::Demo(args) => args.run(),
            Self::Up(args) => args.run(own),
            Self::Down(args) => args.run(own),
            Self::Status(args) => args.run(&dir()?),
            Self::Top(args) => args.run(&dir()?),
            Self::Nodes(args) => args.run(&dir()?),
            Self::Ps(args) => args.run(&dir()?),
            Self::Streams(args) => args.run(&dir()?),
            Self::Page(args) => args.run(&dir()?),
            Self::Events(args) => args.run(&dir()?),
            Self::Frequent(Frequent::Run(args)) => args.run(&dir()?),
            Self::Frequent(Frequent::Sh(args)) => args.run(cluster),
            Self::Frequent(Frequent::Exec(args)) => args.run(cluster),
            Self::Jobs(args) => args.run(&dir()?),
            Self::Attach(args) => args.run(&dir()?),
            Self::Wait(args) => args.run(&dir()?),
            Self::Serve(args) => args.run(&dir()?),
            Self::Service(args) => args.run(&dir()?),
            Self::Spawn(args) => args.run(&dir()?),
            Self::Move(args) => args.run(&dir()?),
            Self::Balance(args) => args.run(&dir()?),
            Self::Kill(args) => args.run(&dir()?),
            Self::Share(args) => args.run(&dir()?),
            Self::Cordon(args) => args.run(&dir()?),
            Self::Drain(args) => args.run(&dir()?),
            Self::DeclareDead(args) => args.run(&dir()?),
            Self::ReopenRegister(args) => args.run(&dir()?),
            Self::Uncordon(args) => args.run(&dir()?),
            Self::Join(args) => args.run(&dir()?),
            Self::Leave(args) => args.run(&dir()?),
            Self::Upgrade(args) => args.run(&dir()?),
            Self::Door(args) => args.run(&dir()?),
            Self::Bench(_) | Self::Machine(_) | Self::Plot(_) | Self::Check(_) => (lab.run)(),
            Self::Node(args) => args.run(own, lab),
            Self::Arbiter(args) => args.run(),
            Self::Certs(args) => args.run(),
            Self::Config(args) => args.run(),
            Self::Doctor(args) => args.run(),
            Self::Completions(args) => args.run(),
            Self::Manual(args) => args.run(),
            Self::SocketHolder => Ok(driftline_service::door::hold()?),
            Self::Usher => Ok(driftline_node::clients::usher()?),
            Self::Frequent(Frequent::Warden) => Ok(driftline_stage::attend()?),
        }
    }
}
