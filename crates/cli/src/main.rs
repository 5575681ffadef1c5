fn main() -> std::process::ExitCode {
    driftline::main(driftline_commit::commit!(), driftline::Lab::BESIDE)
}
