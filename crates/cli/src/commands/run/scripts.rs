//! The scripts and small programs that a line names, and those that they name in turn.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use super::words;

const FILE_BYTES_MAX: u64 = 1 << 20;
/// Each recipe pays for this search, so the names in a longer script, such as `libtool`, are not followed.
pub const SHORT_BYTES_MAX: usize = 32 << 10;
const LOOKUPS_MAX: usize = 512;
/// Those of files that an interpreter may be given. The last is that of a compiler's `a.out`.
const EXTENSIONS: [&str; 10] = ["awk", "bash", "js", "lua", "php", "pl", "py", "rb", "sh", "out"];

/// Returns the contents of each.
pub fn named_in(line: &[u8]) -> Vec<Vec<u8>> {
    let words = words::paths_in(line);
    let has_cd = words.contains(Path::new("cd"));
    let directories = words.iter().filter(|word| has_cd && word.is_dir()).map(PathBuf::as_path);
    let directories = Vec::from_iter([Path::new("")].into_iter().chain(directories));
    let path = Vec::from_iter(env::split_paths(&env::var_os("PATH").unwrap_or_default()));
    let mut wanted = VecDeque::new();
    for word in words.iter().filter(|word| may_be_a_program(word)) {
        wanted.extend(directories.iter().map(|directory| directory.join(word)));
        let mut commands = path.iter().map(|directory| directory.join(word));
        wanted.extend(commands.find(|it| it.is_file()).filter(|it| is_a_script(it)));
    }
    let (mut seen, mut texts) = (BTreeSet::new(), Vec::new());
    while let Some(path) = wanted.pop_front().filter(|_| seen.len() < LOOKUPS_MAX) {
        let Some(text) = seen.insert(path.clone()).then(|| read(&path)).flatten() else { continue };
        if is_short(&text) {
            let is_path =
                |word: &PathBuf| word.as_os_str().as_bytes().iter().any(|it| b"./".contains(it));
            for word in
                words::paths_in(&text).into_iter().filter(|it| is_path(it) && may_be_a_program(it))
            {
                // As in `. "$(dirname "$0")/common.sh"`.
                wanted.extend(word.file_name().map(|name| path.with_file_name(name)));
                wanted.push_back(word);
            }
        }
        texts.push(text);
    }
    texts
}

/// Whether it is text in which names are followed.
pub fn is_short(text: &[u8]) -> bool {
    text.len() <= SHORT_BYTES_MAX && !text.contains(&0)
}

fn may_be_a_program(word: &Path) -> bool {
    word.extension().is_none_or(|extension| EXTENSIONS.iter().any(|it| extension == *it))
        && !["/dev", "/proc", "/sys"].iter().any(|top| word.starts_with(top))
}

fn is_a_script(path: &Path) -> bool {
    let mut start = [0; 2];
    File::open(path).and_then(|mut file| file.read_exact(&mut start)).is_ok() && start == *b"#!"
}

fn read(path: &Path) -> Option<Vec<u8>> {
    path.metadata().ok().filter(|it| it.is_file() && (1..=FILE_BYTES_MAX).contains(&it.len()))?;
    fs::read(path).ok()
}
