//! This member's copy of the register: its file, and the task that keeps that up to date.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread;

use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::Error;
use crate::background::raise_priority;
use crate::ledger::{Command, TICK};
use crate::register::contents::{Contents, Found};
use crate::service::Service;

const FILE: &str = "register";
const DRAFT: &str = "register.new";
/// The last file that was replaced by one that did not follow from it.
const REPLACED: &str = "register.replaced";

type Job = Box<dyn FnOnce(&mut Directory) + Send>;

/// One thread does all its work, in order. So a save that an ended generation has left behind cannot
/// overtake what the next one reads or saves.
#[derive(Clone)]
pub struct Disk(Sender<Job>);

struct Directory {
    path: PathBuf,
    /// Of the file, if it is known to be sound.
    lineage: Option<u64>,
}

impl Disk {
    /// Fails if the file cannot be read, or is of a later release.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let mut directory = Directory { path: path.to_owned(), lineage: None };
        directory.read().map_err(|source| Error::Register { path: path.join(FILE), source })?;
        let (jobs, queue) = mpsc::channel::<Job>();
        let work = move || {
            raise_priority();
            queue.into_iter().for_each(|job| job(&mut directory));
        };
        thread::Builder::new().name("register".into()).spawn(work).map_err(Error::Thread)?;
        Ok(Self(jobs))
    }

    /// Shows the file to a generation that is gathering them, and then saves each revision that it can.
    pub async fn serve(&self, service: &Service, seat: usize) -> Infallible {
        let mut revisions = service.revisions();
        if service.ledger().store().contents().is_none() {
            let found = self.run(Directory::read).await.unwrap_or_else(|error| {
                tracing::error!("cannot read this member's copy of the register: {error}");
                Found::Damaged
            });
            service.commit(Command::Found { seat, found }).await;
        }
        let mut last = None;
        loop {
            let is_unsaved = |it: &&Contents| last != Some(Ok(it.revision));
            let unsaved = service.ledger().store().contents().filter(is_unsaved).cloned();
            let Some(contents) = unsaved else {
                revisions.changed().await.expect("the service has the sender");
                continue;
            };
            let save = move |it: &mut Directory| it.save(&contents).map(|()| contents.revision);
            let result = self.run(save).await.map_err(|error| error.to_string());
            if last.replace(result.clone()).as_ref() != Some(&result) {
                if let Err(error) = &result {
                    tracing::error!("cannot save this member's copy of the register: {error}");
                }
                service.commit(Command::Saved { seat, result: result.clone() }).await;
            }
            if result.is_err() {
                sleep(TICK).await;
            }
        }
    }

    async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Directory) -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        self.0.send(Box::new(move |directory| drop(sender.send(job(directory))))).ok();
        result.await.expect("the register's thread has stopped")
    }
}

impl Directory {
    fn read(&mut self) -> io::Result<Found> {
        let found = match fs::read(self.path.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Found::Nothing,
            file => Found::decode(&file?).map_err(io::Error::other)?,
        };
        if found == Found::Damaged {
            tracing::error!("this member's copy of the register is damaged, and does not count");
        }
        self.lineage = found.contents().map(|it| it.lineage);
        Ok(found)
    }

    fn save(&mut self, contents: &Contents) -> io::Result<()> {
        let [file, draft, replaced] = [FILE, DRAFT, REPLACED].map(|it| self.path.join(it));
        if self.lineage != Some(contents.lineage) && file.exists() {
            fs::copy(&file, &replaced)?;
            // The rename below destroys the original.
            [&replaced, &self.path].into_iter().try_for_each(|it| File::open(it)?.sync_all())?;
            tracing::warn!("the register goes on without this member's copy, now {replaced:?}");
        }
        let mut new =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        new.write_all(&contents.encode())?;
        new.sync_all()?;
        fs::rename(draft, file)?;
        self.lineage = Some(contents.lineage);
        File::open(&self.path)?.sync_all()
    }
}
