fn main() -> std::process::ExitCode {
    driftline::main(driftline::Lab::BESIDE)
}
