//! The core's modules must not import each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// Adds the top-level modules that the code under `path` names.
fn collect_imports(path: &Path, imports: &mut BTreeSet<String>) {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.for_each(|entry| collect_imports(&entry.unwrap().path(), imports));
    }
    for rest in fs::read_to_string(path).unwrap().split("crate::").skip(1) {
        imports.insert(rest.chars().take_while(|&c| c.is_alphanumeric() || c == '_').collect());
    }
}

#[test]
fn imports_run_one_way() {
    let mut modules = BTreeMap::<String, BTreeSet<String>>::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = entry.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        let imports = modules.entry(name.clone()).or_default();
        collect_imports(&path, imports);
        imports.remove(&name);
    }
    assert!(modules["node"].contains("moving"), "no imports were found");
    while let Some(lowest) = modules
        .iter()
        .find(|(_, imports)| imports.iter().all(|import| !modules.contains_key(import)))
        .map(|(name, _)| name.clone())
    {
        modules.remove(&lowest);
    }
    assert!(modules.is_empty(), "a cycle is among {:?}", modules.keys());
}
