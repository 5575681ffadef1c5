//! The user ids on whose account stages' user namespaces are made, which nobody else may have.

use std::ops::Range;
use std::{fs, io};

/// The very highest ids are left out, as some systems give those to `nobody`.
pub(crate) const MAKERS: Range<u32> = 4_293_000_000..4_294_000_000;

/// Whoever had one would be root in the namespaces of other users' stages. Only a node that is root uses them.
pub fn check_reserved_ids() -> io::Result<()> {
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    check("/etc/passwd", |fields| {
        fields.get(2)?.parse().ok().map(|id: u64| id..id.saturating_add(1))
    })?;
    check("/etc/subuid", |fields| {
        let [first, count] = [fields.get(1)?, fields.get(2)?].map(|it| number(it));
        Some(first?..first?.saturating_add(count?))
    })
}

fn check(path: &str, ids_of: impl Fn(&[&str]) -> Option<Range<u64>>) -> io::Result<()> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        read => read.map_err(|it| io::Error::other(format!("cannot read {path}: {it}")))?,
    };
    for line in String::from_utf8_lossy(&text).lines().filter(|it| !it.starts_with('#')) {
        let fields = Vec::from_iter(line.split(':').map(str::trim));
        let Some(ids) = ids_of(&fields) else { continue };
        if ids.start.max(MAKERS.start.into()) < ids.end.min(MAKERS.end.into()) {
            return Err(io::Error::other(format!(
                "{path} gives `{}` some of the user ids from {} to {}, with which that user would be \
                 root in other users' stages; give them other ids",
                fields[0],
                MAKERS.start,
                MAKERS.end - 1
            )));
        }
    }
    Ok(())
}

/// As `newuidmap` reads it, with C's prefixes for other bases.
fn number(text: &str) -> Option<u64> {
    match text.to_ascii_lowercase().strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => u64::from_str_radix(text, if text.starts_with('0') { 8 } else { 10 }).ok(),
    }
}
