//! A file that is no workload, or no history, gets an error that says what is wrong.

use crate::sandbox::Sandbox;

#[test]
fn malformed_files() {
    let sandbox = Sandbox::new();
    sandbox
        .write("typo.toml", "nodes = 2\nduration_s = 1\n[[group]]\nname = 'a'\nknid = 'pipeline'");
    sandbox.write(
        "range.toml",
        "nodes = 2\nduration_s = 1\ngroup = [{name = 'a', kind = 'pipeline', on = [0, 7]}]",
    );
    sandbox.fails("bench typo.toml", 1, &["line 5", "knid", "FORMAT.md"]);
    sandbox.fails("bench range.toml", 1, &["`on`"]);
    sandbox.fails("bench missing.toml", 1, &["missing.toml", "No such file"]);
    sandbox.fails("check typo.toml", 1, &["not a history", "--history"]);
}
