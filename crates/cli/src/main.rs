//! The `driftline` binary: the daemons and the commands, with nothing of the lab.

fn main() -> std::process::ExitCode {
    driftline::main(driftline::Lab::BESIDE)
}
