//! The target's side of a move: building a twin as the source orders.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::os::fd::OwnedFd;
use std::process::Command;

use crate::memory::{self, Layout, PAGE, Receiver};
use crate::puppets::Puppets;
use crate::state::{Builder, Moment};
use crate::trace::Thread;
use crate::wire::{self, Answer, CHUNK_PAGES, Order, Outbox};
use crate::{Site, Usages};

/// Dropping one leaves its processes stopped, for the caller to kill.
pub struct Twin {
    puppets: Puppets,
    builder: Builder,
    memories: BTreeMap<Thread, Receiver>,
    moment: Option<Moment>,
}

impl Twin {
    /// The twin gets all that the command would: its user, namespaces, process group and seccomp filter.
    /// That must include `CAP_CHECKPOINT_RESTORE`. The command's program never runs. `given` has a file
    /// for each of the source's `external` names. The caller must have one thread.
    pub fn spawn(command: Command, pid: i32, given: Vec<(String, OwnedFd)>) -> io::Result<Self> {
        let (puppets, builder) = (Puppets::spawn(command, pid)?, Builder::new(given));
        Ok(Self { puppets, builder, memories: BTreeMap::new(), moment: None })
    }

    /// Returns once the source has sent everything. It fails if the pages come to over `bytes_max`.
    pub fn follow(&mut self, site: &mut impl Site, bytes_max: u64) -> io::Result<()> {
        self.obey(site, bytes_max).inspect_err(|error| _ = answer(site, &Err(error.to_string())))
    }

    /// `more` has a file for each name that was added for `Source::finish`. Returns the threads, with what
    /// building them has used. Each is traced and stopped, with every signal blocked, and lacks only its general registers.
    pub fn finish(
        mut self,
        site: &mut impl Site,
        more: Vec<(String, OwnedFd)>,
    ) -> io::Result<BTreeMap<Thread, Usages>> {
        let is_filled = self.puppets.processes().eq(self.memories.keys().copied());
        let moment = self.moment.filter(|_| is_filled).ok_or(io::ErrorKind::InvalidData)?;
        self.memories.values_mut().try_for_each(|it| it.complete(&self.puppets, site))?;
        let give_memory = |process, script: &mut _, next_file| {
            let memory = self.memories.get(&process).ok_or(io::ErrorKind::InvalidData)?;
            memory.give_rest(script, next_file)
        };
        let threads = self.builder.finish(moment, more, give_memory, &mut self.puppets, site)?;
        self.puppets.cut_strings().map(|()| threads)
    }

    fn obey(&mut self, site: &mut impl Site, bytes_max: u64) -> io::Result<()> {
        let mut chunk = vec![0; (CHUNK_PAGES * PAGE) as usize];
        while self.moment.is_none() {
            match wire::receive(site)? {
                Order::Vdso(digest) if digest != memory::vdso_digest()? => {
                    return Err(io::Error::other("the target has another build of the kernel"));
                }
                Order::Size(pages) if pages > bytes_max / PAGE => {
                    return Err(io::Error::other("the target has too little memory for it"));
                }
                Order::Vdso(_) | Order::Size(_) => {}
                Order::State => {
                    self.builder.apply(wire::receive(site)?, &mut self.puppets, site)?;
                    let (new, all) =
                        (self.puppets.take_newborn(), Vec::from_iter(self.puppets.processes()));
                    self.memories.retain(|it, _| all.contains(it) && !new.contains(it));
                }
                Order::Layout(pid, layout) => self.lay_out(Thread(pid), *layout, site)?,
                Order::Pages(pid, pages) => {
                    let memory =
                        self.memories.get_mut(&Thread(pid)).ok_or(io::ErrorKind::InvalidData)?;
                    let bytes = &mut chunk[..(pages.pages().min(CHUNK_PAGES) * PAGE) as usize];
                    site.read_exact(bytes)?;
                    memory.write(&pages, bytes)?;
                }
                Order::Confirm => site.end_round().and_then(|()| answer(site, &Ok(())))?,
                Order::Finish => self.moment = Some(wire::receive(site)?),
            }
        }
        Ok(())
    }

    fn lay_out(&mut self, process: Thread, layout: Layout, site: &mut impl Site) -> io::Result<()> {
        let memory = match self.memories.entry(process) {
            Entry::Occupied(memory) => memory.into_mut(),
            // The pid is another node's word, and could be the caller's own.
            Entry::Vacant(place) if self.puppets.processes().any(|it| it == process) => {
                place.insert(Receiver::new(process, &layout)?)
            }
            Entry::Vacant(_) => return Err(io::ErrorKind::InvalidData.into()),
        };
        memory.apply(layout, &self.puppets, site)
    }
}

fn answer(site: &mut impl Site, answer: &Answer) -> io::Result<()> {
    let mut outbox = Outbox::default();
    outbox.post(answer)?;
    outbox.flush(site)
}
