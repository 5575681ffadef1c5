//! Takes mail to a process wherever it is, exactly once.
//!
//! A node replies to mail when the process has had it, or else says that it has not. So mail goes
//! out at once, to where the process was last seen, and only what comes back is sent on.

use driftline_core::NodeId;
use driftline_node::control::Request;
use rustc_hash::FxHashMap;

use super::control::{Asked, Control};
use super::world::{Life, MemberId, World};
use crate::process::{Mail, encode};

#[derive(Default)]
pub struct Post {
    boxes: FxHashMap<MemberId, Mailbox>,
}

#[derive(Default)]
struct Mailbox {
    waiting: Vec<Mail>,
    unanswered: u32,
}

impl Post {
    pub fn send(&mut self, world: &World, control: &mut Control, to: MemberId, mail: Mail) {
        self.boxes.entry(to).or_default().waiting.push(mail);
        self.release(world, control, to);
    }

    /// Sends what was waiting for the member to be seen running.
    pub fn release(&mut self, world: &World, control: &mut Control, to: MemberId) {
        self.release_to(world, control, to, world[to].node);
    }

    /// The process had the mail, or its node died, and it may have.
    pub fn answered(&mut self, world: &World, control: &mut Control, to: MemberId) {
        if let Some(mailbox) = self.boxes.get_mut(&to) {
            mailbox.unanswered = mailbox.unanswered.saturating_sub(1);
        }
        self.release(world, control, to);
    }

    /// The process did not have the mail. Unless it is known where else to try, the mail waits.
    pub fn returned(&mut self, world: &World, control: &mut Control, returned: Returned) {
        let Returned { to, mail, by, went_to } = returned;
        let mailbox = self.boxes.entry(to).or_default();
        mailbox.unanswered = mailbox.unanswered.saturating_sub(1);
        mailbox.waiting.push(mail);
        let named = went_to
            .and_then(|id| (0..world.workload.nodes).find(|&n| world.node_id(n) == Some(id)));
        if let Some(node) = named.or(Some(world[to].node)).filter(|&node| node != by) {
            self.release_to(world, control, to, node);
        }
    }

    /// Takes the mail that was waiting for a member that is gone.
    pub fn undeliverable(&mut self, to: MemberId) -> Vec<Mail> {
        self.boxes.remove(&to).map(|mailbox| mailbox.waiting).unwrap_or_default()
    }

    fn release_to(&mut self, world: &World, control: &mut Control, to: MemberId, node: u32) {
        let (Life::Running, Some(process)) = (world[to].life, world[to].process) else { return };
        let Some(Mailbox { waiting, unanswered }) = self.boxes.get_mut(&to) else { return };
        // A stop goes last and alone, or a probe that came back could find its source closed.
        waiting.sort_by_key(|mail| matches!(mail, Mail::Stop(_)));
        waiting.retain(|&mail| {
            let held = matches!(mail, Mail::Stop(_)) && *unanswered > 0;
            let request = || Request::Message { process, message: encode(&mail) };
            let sent = !held && control.ask(node, Asked::Mail(to, mail), request());
            *unanswered += u32::from(sent);
            !sent
        });
        if waiting.is_empty() && *unanswered == 0 {
            self.boxes.remove(&to);
        }
    }
}

pub struct Returned {
    pub to: MemberId,
    pub mail: Mail,
    pub by: u32,
    pub went_to: Option<NodeId>,
}
