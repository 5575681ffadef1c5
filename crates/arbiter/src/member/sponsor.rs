//! What a serving member does for one that joins: it changes etcd's membership for it.
//!
//! There is one learner at a time (etcd sees to that), and a voter is removed only while there are as
//! many voters as seats. The number of seats is odd, so a quorum is always most of the seats, and
//! cannot survive the founding of another generation. Both steps are safe to repeat.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::grpc::EtcdMember;
use super::peers::Peers;
use super::tenure::Tenure;
use crate::service::Service;
use crate::state_machine::{Command, StateMachine};
use crate::wire::member::{Applicant, Incarnation};

const PATIENCE: Duration = Duration::from_secs(1);

/// Makes the applicant a learner, and returns all of etcd's members.
pub async fn admit(
    tenure: &Tenure,
    peers: &Peers,
    applicant: Applicant,
) -> io::Result<Vec<Incarnation>> {
    let steps = async {
        let (_, members) = current_members(tenure, applicant).await?;
        if members.iter().all(|member| member.incarnation != applicant.incarnation) {
            let statuses = peers.statuses();
            for learner in members.iter().filter(|member| member.is_learner) {
                // A learner that died while it caught up would keep all other learners out.
                let status = statuses.get(learner.incarnation.seat).copied().flatten();
                if !status.is_some_and(|status| status.claims(learner.incarnation)) {
                    tenure.grpc.remove(learner).await?;
                }
            }
            tenure.grpc.add_learner(applicant.incarnation).await?;
        }
        Ok(tenure.grpc.members().await?.iter().map(|member| member.incarnation).collect())
    };
    timeout(PATIENCE, steps).await?
}

/// Passes the vote of a dead incarnation to the applicant, and returns the state for it to go on from.
pub async fn promote(
    tenure: &Tenure,
    peers: &Peers,
    applicant: Applicant,
) -> io::Result<StateMachine> {
    let steps = async {
        let (service, members) = current_members(tenure, applicant).await?;
        let listed = members.iter().find(|member| member.incarnation == applicant.incarnation);
        let listed = listed.ok_or(ErrorKind::NotFound)?;
        if listed.is_learner {
            let voters: Vec<_> = members.iter().filter(|member| !member.is_learner).collect();
            if voters.len() >= peers.addresses().len() {
                let superseded = superseded(&voters, peers, applicant.incarnation.seat);
                tenure.grpc.remove(superseded.ok_or(ErrorKind::NotFound)?).await?;
            }
            tenure.grpc.promote(listed).await?;
        }
        Ok(service.state_machine().clone())
    };
    timeout(PATIENCE, steps).await?
}

async fn current_members(
    tenure: &Tenure,
    applicant: Applicant,
) -> io::Result<(Arc<Service>, Vec<EtcdMember>)> {
    let service = tenure.service().filter(|_| tenure.generation == applicant.generation);
    let service = service.ok_or(ErrorKind::NotConnected)?;
    // etcd lists its members from its own copy, which may lag.
    if !service.commit(Command::Barrier).await {
        return Err(ErrorKind::NotConnected.into());
    }
    Ok((service, tenure.grpc.members().await?))
}

/// The seat's earlier voter. If a promotion was once interrupted the seat may have none, and then
/// some other seat has two.
fn superseded<'a>(voters: &[&'a EtcdMember], peers: &Peers, seat: usize) -> Option<&'a EtcdMember> {
    let statuses = peers.statuses();
    let disowned = |incarnation: Incarnation| {
        let status = statuses.get(incarnation.seat).copied().flatten();
        status.is_some_and(|status| !status.claims(incarnation))
    };
    let own = voters.iter().find(|voter| voter.incarnation.seat == seat);
    own.or_else(|| voters.iter().find(|voter| disowned(voter.incarnation))).copied()
}
