//! `driftline certs`.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use driftline_pki::{Authority, CredentialPaths};

use crate::output;

/// Make certificates for nodes and the arbiter on real machines
///
/// The first use of a directory makes the cluster's authority in it. Give each machine ca.pem and its
/// own NAME.pem and NAME.key. Keep ca.key to yourself: it lets anyone into the cluster.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline certs --out pki arbiter alpha beta gamma
  driftline certs --out pki delta")]
pub struct Args {
    /// A node's name, or `arbiter` for the one that all the arbiter's members use
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Where the authority is kept, and the certificates go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { names, out } = self;
        anyhow::ensure!(
            !names.iter().any(|name| name == "ca"),
            "`ca` is the authority's own name; choose another"
        );
        fs::create_dir_all(&out).with_context(|| format!("cannot make {}", out.display()))?;
        if !CredentialPaths::in_directory(&out, "").cacert.exists() {
            Authority::generate()?.save(&out)?;
        }
        let authority = Authority::load(&out)?;
        for name in names {
            let paths = CredentialPaths::in_directory(&out, &name);
            authority.issue(&name, &[])?.save(&paths)?;
            let [cacert, cert, key] =
                [&paths.cacert, &paths.cert, &paths.key].map(|path| path.display());
            output::line(format_args!("{name}: --cacert {cacert} --cert {cert} --key {key}"))?;
        }
        Ok(())
    }
}
