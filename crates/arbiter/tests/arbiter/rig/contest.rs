//! Nodes that keep proposing themselves for the same questions, new and old, and a referee who
//! requires that no question ever gets two verdicts.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use driftline_core::{Answer, Era, NodeId};

use super::{Node, Rig, eventually, question};

pub struct Contest {
    referee: Arc<Mutex<Referee>>,
    over: Arc<AtomicBool>,
    contestants: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Referee {
    verdicts: HashMap<(Era, u64), NodeId>,
    decided: Vec<(Era, u64)>,
}

impl Contest {
    /// Two contestants know every member. One more for each member knows only that one, so that a
    /// member that has gone astray is sure to be heard.
    pub fn start(rig: &Rig) -> Self {
        let (referee, over) = <(Arc<Mutex<Referee>>, Arc<AtomicBool>)>::default();
        let lists = rig.addresses.chunks(1).chain([&rig.addresses[..]; 2]);
        let contestants = lists.enumerate().map(|(index, arbiter)| {
            let mut node = Node::start(&rig.authority, arbiter, &format!("contestant{index}"));
            node.wait("it is registered", |node| node.era.is_some());
            let (referee, over) = (Arc::clone(&referee), Arc::clone(&over));
            thread::spawn(move || {
                while !over.load(Relaxed) {
                    play_round(&mut node, &referee);
                    thread::sleep(Duration::from_millis(2));
                }
            })
        });
        let contestants = contestants.collect();
        let contest = Self { referee, over, contestants };
        contest.await_progress();
        contest
    }

    pub fn await_progress(&self) {
        let decided = || self.referee.lock().expect("the referee saw a foul").decided.len();
        let goal = decided() + 50;
        eventually("new questions get verdicts", || (decided() >= goal).then_some(()));
    }

    /// A stranger asks every decided question again. Those of the generation that serves must keep
    /// their verdicts, and all others must be refused.
    pub fn finish(mut self, rig: &Rig) {
        self.await_progress();
        self.over.store(true, Relaxed);
        for contestant in self.contestants.drain(..) {
            contestant.join().expect("the referee saw a foul");
        }
        let mut stranger = rig.node("stranger");
        let serving = stranger.era.unwrap().generation;
        let referee = self.referee.lock().unwrap();
        for batch in referee.decided.chunks(200) {
            let ask = |&(era, serial)| stranger.ask(question(era, serial));
            for (id, &(era, serial)) in batch.iter().map(ask).collect::<Vec<_>>().iter().zip(batch)
            {
                let answer = match stranger.answer(*id) {
                    Answer::Unavailable => stranger.insist(question(era, serial)),
                    answer => answer,
                };
                let verdict = Answer::Verdict(referee.verdicts[&(era, serial)]);
                assert_eq!(
                    answer,
                    if era.generation == serving { verdict } else { Answer::Refused }
                );
            }
        }
    }
}

impl Drop for Contest {
    fn drop(&mut self) {
        self.over.store(true, Relaxed);
    }
}

/// Asks the next open question, the latest decided one, and a random decided one.
fn play_round(node: &mut Node, referee: &Mutex<Referee>) {
    let questions = {
        let decided = &referee.lock().unwrap().decided;
        let random = getrandom::u64().unwrap() as usize % decided.len().max(1);
        [Some(&(node.era.unwrap(), decided.len() as u64)), decided.last(), decided.get(random)]
            .map(|question| question.copied())
    };
    let ask = |(era, serial)| ((era, serial), node.ask(question(era, serial)));
    for (asked, id) in questions.into_iter().flatten().map(ask).collect::<Vec<_>>() {
        match node.answer(id) {
            Answer::Verdict(winner) => referee.lock().unwrap().note(asked, winner),
            Answer::Refused | Answer::Unavailable => {}
            answer => panic!("{answer:?} is no answer to a proposal"),
        }
    }
}

impl Referee {
    fn note(&mut self, question: (Era, u64), winner: NodeId) {
        match self.verdicts.insert(question, winner) {
            Some(earlier) => assert_eq!(earlier, winner, "two verdicts on {question:?}"),
            None => self.decided.push(question),
        }
    }
}
