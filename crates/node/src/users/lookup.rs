//! What this machine's own database says of the users that other nodes speak for.
//!
//! A node's key can claim any groups, so only those count in which this machine has the user too. The
//! database may be a server that is slow or down, so it is asked by a thread of its own.

use std::ffi::CString;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use mio::Waker;
use nix::unistd::{Gid, Group, Uid, User, getgrouplist};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Owner, SYSTEM_IDS_BELOW, Source};

/// A change to a user's groups counts after this long, or after a reload.
const KEPT_FOR: Duration = Duration::from_secs(30);
const USERS_KEPT: usize = 4096;
/// The group that owns nothing.
const NOGROUP: u32 = 65_534;

/// A user's groups, the primary one first, or why the database did not say.
type Found = Result<Vec<u32>, String>;

type Answers = Receiver<(u32, Found)>;

pub(crate) struct Lookups {
    known: FxHashMap<u32, (Instant, Found)>,
    asked: FxHashSet<u32>,
    waker: Arc<Waker>,
    /// Started for the first question.
    thread: Option<(Sender<u32>, Answers)>,
}

impl Lookups {
    pub fn new(waker: Arc<Waker>) -> Self {
        Self { known: FxHashMap::default(), asked: FxHashSet::default(), waker, thread: None }
    }

    /// The claim without the groups that the user lacks here. `None` means that the database has
    /// yet to answer: try again after `hear`.
    pub fn check(&mut self, claim: &Owner) -> Option<Result<Owner, String>> {
        let Source::Claimed(node) = &claim.source else { return Some(Ok(claim.clone())) };
        let mut user = Owner { source: Source::Peer(node.clone()), ..claim.clone() };
        // Root needs no group, and a program of the node's own user has the node's.
        if user.uid == 0 || user.uid == rustix::process::geteuid().as_raw() {
            return Some(Ok(user));
        }
        let Some((_, found)) = self.known.get(&user.uid).filter(|it| it.0.elapsed() < KEPT_FOR)
        else {
            return self.ask(user.uid).err().map(Err);
        };
        Some(found.clone().map(|groups| {
            user.groups.retain(|group| groups.contains(group));
            if !groups.contains(&user.gid) {
                user.gid = groups[0];
            }
            user
        }))
    }

    /// Takes in the answers that have come, and says whether there were any.
    pub fn hear(&mut self) -> bool {
        let Some((_, answers)) = self.thread.as_ref().filter(|_| !self.asked.is_empty()) else {
            return false;
        };
        let waiting = self.asked.len();
        if self.known.len() > USERS_KEPT {
            self.known.clear();
        }
        for (uid, found) in answers.try_iter() {
            self.asked.remove(&uid);
            self.known.insert(uid, (Instant::now(), found));
        }
        self.asked.len() < waiting
    }

    pub fn forget(&mut self) {
        self.known.clear();
    }

    fn ask(&mut self, uid: u32) -> Result<(), String> {
        if self.asked.len() >= USERS_KEPT {
            return Err("this machine's database of users is not answering".to_owned());
        }
        if self.thread.is_none() {
            let ((questions, asked), (answerer, answers)) = (mpsc::channel(), mpsc::channel());
            let waker = self.waker.clone();
            let answer = move |uid| {
                let failed = |error| format!("cannot look up user {uid}: {error}");
                answerer.send((uid, groups_of(uid).map_err(failed))).ok();
                waker.wake().ok();
            };
            let builder = thread::Builder::new().name("lookups".into());
            builder.spawn(move || asked.iter().for_each(answer)).map_err(|it| it.to_string())?;
            self.thread = Some((questions, answers));
        }
        if self.asked.insert(uid) {
            self.thread.iter().for_each(|(questions, _)| _ = questions.send(uid));
        }
        Ok(())
    }
}

/// A user whom this machine does not know has only a group that is nobody else's.
fn groups_of(uid: u32) -> nix::Result<Vec<u32>> {
    let Some(user) = User::from_uid(Uid::from_raw(uid))? else {
        let is_free = uid >= SYSTEM_IDS_BELOW && Group::from_gid(Gid::from_raw(uid))?.is_none();
        return Ok(vec![if is_free { uid } else { NOGROUP }]);
    };
    let name = CString::new(user.name).map_err(|_| nix::Error::EINVAL)?;
    Ok([user.gid].into_iter().chain(getgrouplist(&name, user.gid)?).map(Gid::as_raw).collect())
}
