//! The stderr that the release with protocol 46 kept on a node's disk for a caller that had yet to show it.
//!
//! No such caller can speak to this release, so each worker's becomes a plain file, which the log names.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bytes::Bytes;
use serde::Deserialize;
use tracing::{error, warn};

#[derive(Deserialize)]
struct Rest {
    bytes: Bytes,
}

pub(super) fn migrate(directory: &Path) {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path());
    for stored in paths.filter(|it| it.extension().is_some_and(|it| it == "msgpack")) {
        let plain = stored.with_extension("log");
        match convert(&stored, &plain) {
            Ok(()) => {
                warn!("{} has a worker's stderr that its `serve` never showed", plain.display())
            }
            Err(error) => error!("cannot read {}: {error}", stored.display()),
        }
    }
}

fn convert(stored: &Path, plain: &Path) -> io::Result<()> {
    let rest: Rest = rmp_serde::from_slice(&fs::read(stored)?).map_err(io::Error::other)?;
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(plain)?;
    file.write_all(&rest.bytes).and_then(|()| file.sync_all())?;
    plain.parent().map_or(Ok(()), |it| File::open(it)?.sync_all())?;
    fs::remove_file(stored)
}
