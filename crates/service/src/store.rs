//! Services on this node's disk: a file for each, written whole by a thread of its own.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use driftline_codec::Since;
use driftline_node::register::{Mark, Revision};
use driftline_node::users::Owner;
use mio::Waker;
use serde::{Deserialize, Serialize};
use tracing::error;
use xxhash_rust::xxh3::xxh3_64;

use super::caller::Caller;
use super::{Desired, Edition, Editions, Key, Purge, Spec};

/// Fields go by name, so one that has a default needs no new format.
const FORMAT: u32 = 1;

/// All that every format has in common. Earlier releases left it out.
#[derive(Deserialize)]
struct Heading {
    format: Option<u32>,
    /// The file ends with a checksum of all before that, which earlier releases pass over.
    #[serde(default)]
    has_checksum: bool,
}

#[derive(Serialize)]
struct Headed<'a> {
    format: u32,
    #[serde(with = "Since::<51>")]
    has_checksum: bool,
    #[serde(flatten)]
    record: &'a Record,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Record {
    pub key: Key,
    pub desired: Desired,
    /// None if it is removed, or if this node has only its caller. Earlier releases kept every name so.
    pub live: Option<Live>,
    /// Those that this copy has outlasted.
    #[serde(default)]
    pub purges: Vec<Purge>,
    /// The process that has tied this service to this node.
    #[serde(default)]
    pub caller: Option<Caller>,
    /// The identity of the register that last confirmed it.
    #[serde(default)]
    pub register: Option<u64>,
    #[serde(default)]
    pub confirmed: Option<Confirmation>,
}

/// When a copy was first confirmed since the register's latest reopening.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Confirmation {
    /// See `Reopening::id`.
    pub reopening: Option<u64>,
    pub revision: Revision,
    /// A point at which the register had the service. In a history without that, its absence is no removal.
    #[serde(default, with = "Since::<51>")]
    pub mark: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Live {
    pub spec: Arc<Spec>,
    pub owner: Owner,
    /// The node on whose word the owner is known, unless it is this machine's kernel's.
    pub vouched_by: Option<String>,
    /// As for a process: the nodes that could have tampered with it, or with any of its editions.
    pub came_through: Vec<String>,
    /// For each of the spec's doors on port 0, by its index, the port that it was given.
    pub ports: Vec<(usize, u16)>,
    /// The current edition and the one on trial, as far as they are here and are not the spec's own.
    #[serde(default)]
    pub updates: Vec<Edition>,
    /// As `Confirmation::mark`, but the earliest that any copy has passed on. A history that has it had the service.
    #[serde(default, with = "Since::<51>")]
    pub since: Option<Mark>,
}

impl Live {
    pub fn edition(&self, number: u64) -> Option<Edition> {
        match number {
            0 => self.spec.first_edition(),
            _ => self.updates.iter().find(|it| it.number == number).cloned(),
        }
    }

    pub fn add(&mut self, edition: Edition, came_through: &[String]) {
        self.updates.push(edition);
        add_nodes(&mut self.came_through, came_through);
    }

    /// Forgets the editions that no worker will start with again, and their environments.
    pub fn keep_only(&mut self, editions: Editions) {
        self.updates.retain(|it| editions.wanted().any(|number| number == it.number));
        if editions.current > 0 && !self.spec.plan.is_empty() {
            Arc::make_mut(&mut self.spec).plan = Default::default();
        }
    }
}

impl Record {
    pub fn new(key: Key, desired: Desired, live: Option<Live>) -> Self {
        Self {
            key,
            desired,
            live,
            purges: Vec::new(),
            caller: None,
            register: None,
            confirmed: None,
        }
    }

    pub fn remove(&mut self) {
        (self.desired, self.live) = (self.desired.removed(), None);
    }

    /// Deletes the copy if that node could have planted it. A service that began there has no honest copy.
    pub fn purge(&mut self, purge: &Purge, may_remove: bool) {
        let is_it = |node: &String| node.eq_ignore_ascii_case(&purge.node);
        let hit = self.live.take_if(|it| it.came_through.iter().any(is_it));
        if may_remove && hit.is_some_and(|it| it.came_through.first().is_some_and(is_it)) {
            self.remove();
        }
    }
}

pub(super) fn add_nodes(history: &mut Vec<String>, more: &[String]) {
    for node in more {
        if !history.contains(node) {
            history.push(node.clone());
        }
    }
}

/// No record means that the file is deleted.
type Change = (Key, Option<Record>);
type Outcome = (Change, io::Result<()>);
type Writer = (Sender<Change>, Receiver<Outcome>);

pub(super) struct Store {
    directory: PathBuf,
    waker: Arc<Waker>,
    /// Started for the first change.
    thread: Option<Writer>,
}

impl Store {
    pub fn new(directory: PathBuf, waker: Arc<Waker>) -> Self {
        Self { directory, waker, thread: None }
    }

    /// A file that cannot be read is left alone. Its service has other copies.
    pub fn load(&self) -> Vec<Record> {
        let paths = check_private(&self.directory).and_then(|()| fs::read_dir(&self.directory));
        if let Some(error) = paths.as_ref().err().filter(|it| it.kind() != io::ErrorKind::NotFound)
        {
            error!("cannot read {}: {error}", self.directory.display());
        }
        let paths = paths.into_iter().flatten().flatten();
        let paths = paths.map(|entry| entry.path());
        let read = |path: PathBuf| {
            let record = fs::read(&path).and_then(|bytes| decode(&bytes));
            record.inspect_err(|error| error!("cannot read {}: {error}", path.display())).ok()
        };
        paths
            .filter(|path| path.extension().is_some_and(|it| it == "msgpack"))
            .filter_map(read)
            .collect()
    }

    /// Its outcome follows. Changes are made in order.
    pub fn change(&mut self, change: Change) -> io::Result<()> {
        if self.thread.is_none() {
            let ((changes, asked), (reporter, outcomes)) = (mpsc::channel(), mpsc::channel());
            let (directory, waker) = (self.directory.clone(), self.waker.clone());
            let apply = move |change: Change| {
                let result = write(&directory, &change);
                reporter.send((change, result)).ok();
                waker.wake().ok();
            };
            thread::Builder::new()
                .name("services".into())
                .spawn(move || asked.iter().for_each(apply))?;
            self.thread = Some((changes, outcomes));
        }
        let is_sent = self.thread.as_ref().is_some_and(|(changes, _)| changes.send(change).is_ok());
        is_sent.then_some(()).ok_or_else(|| io::Error::other("the thread that writes has ended"))
    }

    pub fn next_outcome(&self) -> Option<Outcome> {
        self.thread.as_ref()?.1.try_recv().ok()
    }
}

fn encode(record: &Record) -> io::Result<Vec<u8>> {
    let headed = Headed { format: FORMAT, has_checksum: true, record };
    let body = rmp_serde::to_vec_named(&headed).map_err(io::Error::other)?;
    Ok([&body[..], &xxh3_64(&body).to_le_bytes()].concat())
}

fn decode(bytes: &[u8]) -> io::Result<Record> {
    let is_whole = |(body, sum): (_, &_)| xxh3_64(body) == u64::from_le_bytes(*sum);
    match rmp_serde::from_slice(bytes).map_err(io::Error::other)? {
        Heading { format: Some(format), .. } if format > FORMAT => Err(io::Error::other(format!(
            "it has format {format}, and this release reads only format {FORMAT}; run the release that wrote it"
        ))),
        Heading { has_checksum: true, .. } if !bytes.split_last_chunk().is_some_and(is_whole) => {
            Err(io::Error::other("it is damaged"))
        }
        _ => rmp_serde::from_slice(bytes).map_err(io::Error::other),
    }
}

/// A file there says as which user a program is to run, so whoever could make one could be anyone.
fn check_private(directory: &Path) -> io::Result<()> {
    let found = directory.symlink_metadata()?;
    if found.uid() != rustix::process::geteuid().as_raw() || found.mode() & 0o077 != 0 {
        return Err(io::Error::other("it must be the node's own, and have mode 700"));
    }
    Ok(())
}

fn write(directory: &Path, (key, record): &Change) -> io::Result<()> {
    if !directory.exists() {
        if record.is_none() {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        // Any of them may be new. One that cannot be opened is not.
        let parents = directory.ancestors().skip(1).filter_map(|it| File::open(it).ok());
        parents.for_each(|parent| drop(parent.sync_all()));
    }
    check_private(directory)?;
    let path = directory.join(format!("{}.{}.msgpack", key.owner, key.name));
    match record {
        Some(record) => {
            // It holds the user's environment.
            let fresh = path.with_extension("new");
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&fresh)?;
            file.write_all(&encode(record)?)?;
            file.sync_all()?;
            fs::rename(fresh, path)?;
        }
        None if path.exists() => fs::remove_file(path)?,
        None => {}
    }
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_opens_with_its_format_or_without_and_a_later_one_is_refused() {
        let desired = Desired { is_removed: true, version: 2, ..Desired::new(1, 3) };
        let record = Record::new(Key { owner: 0, name: "web".into() }, desired, None);
        assert_eq!(decode(&encode(&record).unwrap()).unwrap(), record);
        assert_eq!(decode(&rmp_serde::to_vec_named(&record).unwrap()).unwrap(), record);
        let later =
            rmp_serde::to_vec_named(&Headed { format: 2, has_checksum: false, record: &record })
                .unwrap();
        assert!(decode(&later).unwrap_err().to_string().contains("it has format 2"));
    }

    #[test]
    fn no_flipped_bit_changes_what_a_file_says_and_an_earlier_release_can_read_it() {
        let record = Record::new(Key { owner: 0, name: "web".into() }, Desired::new(1, 3), None);
        let file = encode(&record).unwrap();
        assert_eq!(rmp_serde::from_slice::<Record>(&file).unwrap(), record);
        for bit in 0..8 * file.len() {
            let mut file = file.clone();
            file[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&file).ok().is_none_or(|it| it == record), "bit {bit}");
        }
    }
}
