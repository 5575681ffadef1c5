//! `driftline certs`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use driftline_pki::{Authority, CredentialPaths, Which};

use crate::output;

/// Make, replace and revoke the certificates of nodes and the arbiter on real machines
///
/// The first use of a directory makes the cluster's authority in it. Give each machine ca.pem and its
/// own NAME.pem and NAME.key. Keep ca.key to yourself: it lets anyone into the cluster.
///
/// The certificate for `administrator` is a person's, for commands that manage other machines.
///
/// To renew or rotate a certificate, make it again, copy it over the old one and send SIGHUP; then revoke the
/// old one with --revoke-old. A revocation goes into ca.pem. Copy that to each member of the arbiter
/// and send SIGHUP, and they tell every node. Nothing needs a restart.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  driftline certs --out pki arbiter alpha beta gamma
  driftline certs --out pki --revoke-old alpha
  driftline certs --out pki --revoke gamma")]
pub struct Args {
    /// A node's name, `arbiter` for the one that all the arbiter's members use, or `administrator`
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Where the authority is kept, and the certificates go
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// How long the new certificates last
    #[arg(long, default_value = "365days", value_name = "TIME", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Revoke every certificate that these names have had
    #[arg(long, conflicts_with = "revoke_old")]
    revoke: bool,
    /// Revoke all but the latest of each name
    #[arg(long)]
    revoke_old: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let out = &self.out.clone();
        fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
        // Two at once would each write the register without the other's entries.
        let directory =
            File::open(out).and_then(|directory| directory.lock().map(|()| directory))?;
        match (self.revoke, self.revoke_old) {
            (true, _) => self.revoke(Which::All),
            (_, true) => self.revoke(Which::AllButLatest),
            _ => self.issue(),
        }?;
        // The register must not lose a certificate that has been handed out.
        let files =
            fs::read_dir(out)?.flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_file()));
        let mut files = files.flat_map(|it| File::open(it.path())).chain([directory]);
        files
            .try_for_each(|it| it.sync_all())
            .with_context(|| format!("cannot save {}", out.display()))
    }

    fn issue(self) -> Result<()> {
        let Self { names, out, valid_for, .. } = self;
        anyhow::ensure!(
            !names.iter().any(|name| name == "ca"),
            "`ca` is the authority's own name; choose another"
        );
        let is_new = !Authority::has_files_in(&out);
        let mut authority = if is_new { Authority::generate()? } else { load(&out)? };
        authority.lifetime = valid_for;
        let issued = names.iter().map(|name| authority.issue(name, &[]));
        let issued = issued.collect::<Result<Vec<_>, _>>()?;
        // First, so that no certificate exists which could not be revoked.
        authority.save(&out)?;
        for (name, credentials) in names.iter().zip(issued) {
            let paths = CredentialPaths::in_directory(&out, name);
            credentials.save(&paths)?;
            let [cacert, cert, key] =
                [&paths.cacert, &paths.cert, &paths.key].map(|path| path.display());
            output::line(format_args!("{name}: --cacert {cacert} --cert {cert} --key {key}"))?;
        }
        Ok(())
    }

    fn revoke(self, which: Which) -> Result<()> {
        let mut authority = load(&self.out)?;
        let counts = self.names.iter().map(|name| authority.revoke(name, which));
        let counts = counts.collect::<Result<Vec<_>, _>>()?;
        authority.save(&self.out)?;
        for (name, count) in self.names.iter().zip(counts) {
            output::line(format_args!("{name}: {count} revoked"))?;
        }
        let file = CredentialPaths::in_directory(&self.out, "").cacert;
        output::note(format_args!(
            "now copy {} to each member of the arbiter, and send each SIGHUP",
            file.display()
        ));
        Ok(())
    }
}

fn load(directory: &Path) -> Result<Authority> {
    let authority = Authority::load(directory)?;
    if !authority.unregistered.is_empty() {
        output::warning(format_args!(
            "the register lacked the certificates of {}, and has them now. If it is from a backup, it may \
             lack others that have since been replaced; only a new authority ends those",
            output::some_of(&Vec::from_iter(authority.unregistered.iter().map(String::as_str)))
        ));
    }
    Ok(authority)
}
