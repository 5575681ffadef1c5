//! A cluster's certificate authority, the credentials that it issues, and the one TLS profile that
//! every connection uses: TLS 1.3, X25519, and a certificate on both sides.

#![forbid(unsafe_code)]

mod authority;
mod credentials;

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

pub use authority::Authority;
pub use credentials::{CredentialPaths, Credentials, certifies, server_name};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {}: {source}", path.display())]
    Read { path: PathBuf, source: io::Error },
    #[error("cannot write {}: {source}", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("`{0}` cannot be a certificate's name; use letters, digits, hyphens and dots")]
    Name(String),
    #[error("the {what} is not valid PEM ({reason}); check that the right file was given")]
    Pem { what: &'static str, reason: String },
    #[error("the credentials are unusable ({0}); the key and certificate must be issued together")]
    Unusable(String),
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|source| Error::Read { path: path.to_owned(), source })
}

fn write(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let attempt = || {
        if let Some(directory) = path.parent() {
            fs::create_dir_all(directory)?;
        }
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path)?;
        // A file that already existed would otherwise keep its old mode.
        file.set_permissions(fs::Permissions::from_mode(mode))?;
        file.write_all(text.as_bytes())
    };
    attempt().map_err(|source| Error::Write { path: path.to_owned(), source })
}
