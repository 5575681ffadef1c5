//! `driftline-lab`: the whole of `driftline`, with the lab's commands and its simulated processes.
//!
//! `driftline bench` runs this binary, and so do the nodes that a benchmark starts. They are the
//! product's nodes, from the same library, and differ only in knowing three more kinds of program.
//! This is a crate of its own so that the product does not depend on the lab.

mod bench;
mod check;
mod machine;
mod plot;
mod text;

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use driftline::Lab;
use driftline::options::WhichCluster;
use driftline_bench::{BENCH_CERTIFICATE_NAME, REAL_PROCESS_ARGUMENT};
use driftline_pki::{CredentialPaths, Credentials};

#[derive(Parser)]
#[command(bin_name = "driftline", max_term_width = 100)]
struct Cli {
    #[command(flatten)]
    cluster: WhichCluster,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    Bench(Box<bench::Args>),
    Machine(machine::Args),
    Plot(plot::Args),
    Check(check::Args),
}

fn main() -> ExitCode {
    // A node starts this binary so for each stage of a workload that asks for real processes.
    if std::env::args_os().nth(1).is_some_and(|it| it == REAL_PROCESS_ARGUMENT) {
        return driftline::exit_code(driftline_bench::run_real_process().map_err(Into::into));
    }
    driftline::main(
        driftline_commit::commit!(),
        Lab {
            run,
            register: |programs, dir| {
                text::use_huge_pages();
                driftline_bench::register(programs, dir)
            },
        },
    )
}

fn run() -> Result<()> {
    let Cli { cluster, command } = Cli::parse();
    match command {
        Command::Bench(args) => args.run(),
        Command::Machine(args) => args.run(&cluster.dir()),
        Command::Plot(args) => args.run(),
        Command::Check(args) => args.run(),
    }
}

/// What `bench` and `machine` show each other.
fn bench_credentials(pki: &Path) -> Result<Credentials> {
    let paths = CredentialPaths::in_directory(pki, BENCH_CERTIFICATE_NAME);
    let advice =
        || format!("`driftline certs --out {} bench` makes what is missing", pki.display());
    Credentials::load(&paths).with_context(advice)
}
