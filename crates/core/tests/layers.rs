//! The core's modules must not import each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Adds the modules that the code under `path` names after `prefix`.
fn collect_imports(path: &Path, prefix: &str, imports: &mut BTreeSet<String>) {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.for_each(|entry| collect_imports(&entry.unwrap().path(), prefix, imports));
    }
    for rest in fs::read_to_string(path).unwrap().split(prefix).skip(1) {
        let group = rest.strip_prefix('{').and_then(|it| it.split('}').next());
        for path in group.map_or(vec![rest], |it| it.split(',').map(str::trim).collect()) {
            imports.insert(path.chars().take_while(|&c| c.is_alphanumeric() || c == '_').collect());
        }
    }
}

#[test]
fn imports_run_one_way() {
    assert_no_cycle("src", "crate::", ("node", "moving"));
}

#[test]
fn so_they_do_among_the_parts_of_the_inboxes() {
    assert_no_cycle("src/inbox", "super::", ("resting", "placement"));
}

/// `known` is one import that must be found.
fn assert_no_cycle(directory: &str, prefix: &str, known: (&str, &str)) {
    let mut modules = BTreeMap::<String, BTreeSet<String>>::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(directory)).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let imports = modules.entry(name.clone()).or_default();
        collect_imports(&path, prefix, imports);
        imports.remove(&name);
    }
    assert!(modules[known.0].contains(known.1), "no imports were found");
    while let Some(lowest) = modules
        .iter()
        .find(|(_, imports)| imports.iter().all(|import| !modules.contains_key(import)))
        .map(|(name, _)| name.clone())
    {
        modules.remove(&lowest);
    }
    assert!(modules.is_empty(), "a cycle is among {:?}", modules.keys());
}
