//! The shape of the workspace: which crates may depend on which, and no circle among modules.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use syn::visit::{self, Visit};
use syn::{Item, UseTree};

/// A path within one crate, without the `crate::` at its start.
type Name = Vec<String>;

fn workspace() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap()
}

fn crates_in(directory: &str) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(workspace().join(directory)).unwrap().map(|entry| entry.unwrap().path())
}

/// The directory of each of our crates that is linked into this one, however indirectly.
fn linked_into(krate: &Path) -> Vec<PathBuf> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("tree --offline --all-features --edges no-dev --prefix none".split(' '));
    let output = cargo.current_dir(krate).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let directory =
        |line: &str| Some(Path::new("/").join(line.split_once(" (/")?.1.split(')').next()?));
    String::from_utf8(output.stdout).unwrap().lines().filter_map(directory).collect()
}

#[test]
fn the_product_links_nothing_of_the_lab() {
    for krate in crates_in("crates") {
        let linked = linked_into(&krate);
        assert!(linked.contains(&krate));
        let is_product = |it: &PathBuf| it.starts_with(workspace().join("crates"));
        assert!(linked.iter().all(is_product), "{} links {linked:?}", krate.display());
    }
}

#[test]
fn programs_and_tools_do_not_link_the_daemon() {
    let daemon = workspace().join("crates/node");
    assert!(linked_into(&workspace().join("crates/cli")).contains(&daemon));
    for krate in ["crates/api", "crates/client", "crates/cluster"] {
        assert!(!linked_into(&workspace().join(krate)).contains(&daemon), "{krate} does");
    }
}

/// Looking for examples takes rustdoc seconds in each crate, so crates that have none turn that off.
#[test]
fn no_example_is_in_a_crate_that_runs_none() {
    fn has_example(path: &Path) -> bool {
        if let Ok(mut entries) = fs::read_dir(path) {
            return entries.any(|entry| has_example(&entry.unwrap().path()));
        }
        let text = fs::read_to_string(path).unwrap();
        let fences = text.lines().filter_map(|it| it.trim().strip_prefix("//")?.split_once(" ```"));
        fences.step_by(2).any(|(_, language)| !["text", "sh"].contains(&language))
    }
    assert!(has_example(&workspace().join("crates/client/src")));
    for krate in crates_in("crates").chain(crates_in("lab")) {
        let is_off =
            fs::read_to_string(krate.join("Cargo.toml")).unwrap().contains("doctest = false");
        assert!(!(is_off && has_example(&krate.join("src"))), "{}", krate.display());
    }
}

/// A module may use its parent's own items and its children's. Among siblings, each taken with all
/// that is inside it, imports must run one way.
#[test]
fn no_modules_import_each_other_in_a_circle() {
    let mut circles = Vec::new();
    for krate in crates_in("crates").chain(crates_in("lab")) {
        let mut modules = BTreeMap::new();
        let root = ["src/lib.rs", "src/main.rs"].map(|it| krate.join(it));
        Module::read(root.iter().find(|it| it.exists()).unwrap(), Name::new(), &mut modules);
        let mut imports = imports_among_siblings(&modules);
        assert!(modules.len() < 10 || !imports.is_empty(), "none found in {}", krate.display());
        // An import is in no circle if nothing leads to its start, or nothing leads on from its end.
        loop {
            let (starts, ends): (BTreeSet<_>, BTreeSet<_>) = imports.keys().cloned().unzip();
            let count = imports.len();
            imports.retain(|(from, to), _| ends.contains(from) && starts.contains(to));
            if imports.len() == count {
                break;
            }
        }
        circles.extend(imports.iter().map(|((from, to), names)| {
            format!("{}: {} uses {}: {names:?}", krate.display(), from.join("::"), to.join("::"))
        }));
    }
    assert!(circles.is_empty(), "these are in or between circles:\n{}", circles.join("\n"));
}

/// For each pair of siblings, the items that the first takes from the second.
fn imports_among_siblings(
    modules: &BTreeMap<Name, Module>,
) -> BTreeMap<(Name, Name), BTreeSet<String>> {
    let mut imports = BTreeMap::<_, BTreeSet<_>>::new();
    for (name, module) in modules {
        for used in module.used.iter().map(|path| resolve(modules, name, path)) {
            let common = name.iter().zip(&used).take_while(|(ours, theirs)| ours == theirs).count();
            if let (Some(from), Some(to)) = (name.get(..=common), used.get(..=common))
                && modules.contains_key(to)
            {
                let items = imports.entry((from.to_vec(), to.to_vec())).or_default();
                items.extend(used.last().cloned());
            }
        }
    }
    imports
}

/// Where the item that `path` names in the module `from` is defined. One of another crate stays in `from`.
fn resolve(modules: &BTreeMap<Name, Module>, from: &Name, path: &[String]) -> Name {
    let mut at = from.clone();
    for segment in path {
        let child = [&at[..], std::slice::from_ref(segment)].concat();
        let imported = modules.get(&at).and_then(|module| module.imported.get(segment));
        at = match (segment.as_str(), imported) {
            ("crate", _) => Name::new(),
            ("super", _) => at[..at.len().saturating_sub(1)].to_vec(),
            ("self", _) => at,
            (_, Some(path)) if !modules.contains_key(&child) && path[0] != *segment => {
                resolve(modules, &at, path)
            }
            _ => child,
        };
    }
    at
}

/// One file, without its tests.
#[derive(Default)]
struct Module {
    /// The paths that its `use` items bring in, by the names that they get.
    imported: BTreeMap<String, Vec<String>>,
    /// Those paths, and all others that start with `crate` or `super`.
    used: Vec<Vec<String>>,
}

impl Module {
    fn read(file: &Path, name: Name, modules: &mut BTreeMap<Name, Self>) {
        let is_beside_its_children = name.is_empty() || file.ends_with("mod.rs");
        let directory = file.with_extension("");
        let directory = if is_beside_its_children { file.parent().unwrap() } else { &directory };
        let mut module = Self::default();
        for item in syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap().items {
            match item {
                Item::Mod(child) if child.ident == "tests" => {}
                Item::Mod(child) if child.content.is_none() => {
                    let child = child.ident.to_string().replace("r#", "");
                    let files = [".rs", "/mod.rs"].map(|end| directory.join(child.clone() + end));
                    let file = files.iter().find(|it| it.exists()).unwrap();
                    Self::read(file, [name.clone(), vec![child]].concat(), modules);
                }
                item => module.visit_item(&item),
            }
        }
        modules.insert(name, module);
    }

    fn import(&mut self, mut path: Vec<String>, tree: &UseTree) {
        let (item, alias) = match tree {
            UseTree::Path(step) => {
                path.push(step.ident.to_string());
                return self.import(path, &step.tree);
            }
            UseTree::Group(group) => {
                return group.items.iter().for_each(|it| self.import(path.clone(), it));
            }
            UseTree::Glob(_) => return self.used.push(path),
            UseTree::Name(it) => (&it.ident, &it.ident),
            UseTree::Rename(it) => (&it.ident, &it.rename),
        };
        path.push(item.to_string());
        self.imported.insert(alias.to_string(), path.clone());
        self.used.push(path);
    }
}

impl Visit<'_> for Module {
    fn visit_item_use(&mut self, item: &syn::ItemUse) {
        self.import(Vec::new(), &item.tree);
    }

    fn visit_path(&mut self, path: &syn::Path) {
        let segments: Vec<_> = path.segments.iter().map(|it| it.ident.to_string()).collect();
        if ["crate", "super"].contains(&segments[0].as_str()) {
            self.used.push(segments);
        }
        visit::visit_path(self, path);
    }
}
