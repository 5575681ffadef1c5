//! The journal's index and the map of the code stay true.

use std::fs;
use std::path::{Path, PathBuf};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn read(path: &str) -> String {
    fs::read_to_string(root().join(path)).unwrap_or_else(|error| panic!("{path}: {error}"))
}

#[test]
fn every_entry_of_the_journal_is_in_its_index_and_says_where_it_comes_from() {
    let index = read("journal/README.md");
    let files = fs::read_dir(root().join("journal")).unwrap();
    let names = Vec::from_iter(files.map(|it| it.unwrap().file_name().into_string().unwrap()));
    let mut problems = Vec::new();
    for name in names.iter().filter(|name| name.ends_with(".md") && *name != "README.md") {
        let link = format!("]({name})");
        if !index.lines().any(|line| line.starts_with("- [") && line.contains(&link)) {
            problems.push(format!("journal/README.md does not list {name}"));
        }
        let entry = read(&format!("journal/{name}"));
        let head = entry.split("\n\n").nth(1).unwrap_or_default();
        if !["Date: 20", "Commits:", "Numbers:"].iter().all(|part| head.contains(part)) {
            problems
                .push(format!("{name} needs \"Date: … Commits: … Numbers: …\" under its title"));
        }
    }
    for link in index.split("](").skip(1).filter_map(|rest| rest.split(')').next()) {
        if !root().join("journal").join(link).exists() {
            problems.push(format!("journal/README.md leads to {link}, which is not there"));
        }
    }
    assert!(problems.is_empty(), "{}", problems.join("\n"));
}

/// Each step of the two tours is a row of the form "| node | `file`: `function`, `function` | … |".
#[test]
fn every_step_of_a_write_and_of_a_move_is_where_the_map_says() {
    let map = read("ARCHITECTURE.md");
    let places = map.lines().filter_map(|row| row.split(" | ").nth(1)?.split_once(".rs`: "));
    let mut steps = 0;
    for (file, functions) in places {
        let path = format!("crates/{}.rs", file.trim_start_matches('`'));
        let source = read(&path);
        for function in functions.split(", ").map(|it| it.trim_matches('`')) {
            let is_there =
                ["(", "<"].iter().any(|it| source.contains(&format!("fn {function}{it}")));
            assert!(is_there, "{path} has no `{function}`; bring ARCHITECTURE.md up to date");
        }
        steps += 1;
    }
    assert!(steps >= 20, "only {steps} steps were found");
}
