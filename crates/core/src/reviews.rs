//! Follows old trails to their ends, to find those that their nodes may forget.
//!
//! A trail is *spent* if it leads to a node that would say "gone" too, or if the reader and the inbox have
//! found each other. Any other review goes unanswered, and is made again later.

use std::collections::{BTreeMap, BTreeSet};

use crate::context::Context;
use crate::endpoints::Endpoints;
use crate::id::NodeId;
use crate::moving::Moves;
use crate::stream::{Epoch, Party, Successor};
use crate::wire::{Lead, Message, Review, Trail};

enum Finding {
    Needed,
    Spent,
    LeadsOn(Lead),
}

pub(crate) fn begin(cx: &mut Context, endpoints: &mut Endpoints) {
    let mut reviews = endpoints.inboxes.review_trails(cx.limits.trails);
    reviews.extend(endpoints.references.review_trails(cx.limits.trails));
    let mut findings =
        Vec::from_iter(reviews.into_iter().map(|it| (it, Finding::LeadsOn(it.lead))));
    // An end is known to its inbox before it leaves its first owner's node, or else it died there.
    for it in endpoints.inboxes.review_deliveries(cx.limits.trails) {
        let is_dead = cx.peers.is_dead(it.lead.node());
        findings.push((it, if is_dead { Finding::Spent } else { Finding::LeadsOn(it.lead) }));
    }
    pass_on(cx, cx.id, findings);
}

/// The nodes off the roster that trails lead to, once those take up half of the room. Only an operator can end them.
pub(crate) fn dead_ends(cx: &Context, endpoints: &Endpoints) -> Vec<NodeId> {
    let next = endpoints.inboxes.trail_nodes().chain(endpoints.references.trail_nodes());
    let dead_ends = Vec::from_iter(next.filter(|&node| !cx.roster.contains(node)));
    if dead_ends.len() > cx.limits.trails / 2 { dead_ends } else { Vec::new() }
}

/// These trails of the node `keeper` lead here.
pub(crate) fn on_reviews(
    cx: &mut Context,
    endpoints: &Endpoints,
    moves: &Moves,
    keeper: NodeId,
    reviews: Vec<Review>,
) {
    let findings = reviews.into_iter().map(|it| (it, follow(cx, endpoints, moves, it.lead)));
    let findings = findings.collect();
    pass_on(cx, keeper, findings);
}

pub(crate) fn on_spent(cx: &mut Context, endpoints: &mut Endpoints, spent: Vec<Review>) {
    let mut deliveries = BTreeMap::<_, BTreeSet<_>>::new();
    for review in spent {
        match review.trail {
            Trail::Inbox(place) => endpoints.inboxes.forget_trail(place),
            Trail::Reader(place) => endpoints.references.forget_trail(place),
            Trail::Delivery(place) => endpoints.inboxes.forget_delivery(place),
            Trail::DeliveryFrom(inbox, end) => _ = deliveries.entry(inbox).or_default().insert(end),
        }
    }
    for (inbox, ends) in deliveries {
        endpoints.inboxes.forget_deliveries_from(cx, inbox, ends);
    }
}

fn follow(cx: &Context, endpoints: &Endpoints, moves: &Moves, lead: Lead) -> Finding {
    let Endpoints { inboxes, references, .. } = endpoints;
    let next = match lead {
        Lead::Inbox(inbox, at) if inboxes.is_known_to_its_readers(inbox, at) => None,
        Lead::Inbox(inbox, _) if inboxes.knows(inbox) || inboxes.has_salvaged(inbox) => {
            return Finding::Needed;
        }
        Lead::Inbox(inbox, at) => {
            inboxes.trail(inbox).filter(|it| it.rank() > at.rank()).map(|it| Lead::Inbox(inbox, it))
        }
        Lead::Reader(_, reader) => {
            let id = reader.reference;
            match references.get(id).map(|it| &it.tether).filter(|it| it.ending().is_none()) {
                Some(tether) if tether.is_attached() && tether.epoch() >= reader.epoch => None,
                Some(_) => return Finding::Needed,
                None if moves.may_bring(id)
                    || moves.has_in_doubt(id)
                    || inboxes.may_carry(cx, id, reader.epoch.keeper) =>
                {
                    return Finding::Needed;
                }
                None => {
                    let delivered = || {
                        let Successor { node, keeper } = inboxes.true_keeper(reader)?;
                        Some((node, Party { epoch: Epoch::first(keeper), ..reader }))
                    };
                    let next = references.whereabouts(reader).or_else(delivered);
                    next.map(|(node, it)| Lead::Reader(node, it))
                }
            }
        }
    };
    next.map_or(Finding::Spent, Finding::LeadsOn)
}

fn pass_on(cx: &mut Context, keeper: NodeId, findings: Vec<(Review, Finding)>) {
    let (mut spent, mut batches) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (review, finding) in findings {
        match finding {
            Finding::Spent => spent.push(review),
            Finding::LeadsOn(lead) if cx.peers.is_declared_dead(lead.node()) => spent.push(review),
            Finding::LeadsOn(lead) if cx.roster.contains(lead.node()) => {
                batches.entry(lead.node()).or_default().push(Review { lead, ..review })
            }
            Finding::LeadsOn(_) | Finding::Needed => {}
        }
    }
    for (node, reviews) in batches {
        cx.send(node, Message::ReviewTrails { keeper, reviews });
    }
    if !spent.is_empty() {
        cx.send(keeper, Message::TrailsSpent(spent));
    }
}
