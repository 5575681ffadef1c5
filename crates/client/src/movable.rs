//! Programs that can move.

use std::cell::RefCell;
use std::io;
use std::ops::ControlFlow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::greeting::{Greeting, Which};
use crate::session::{Mode, OnDrop, Session};
use crate::{Node, asynchronous, endpoint};

/// A program that can move, as a state and a step that it takes again and again.
///
/// A step does the reading, writing and accepting, in plain blocking code, but cannot change the
/// state: it returns what is to change. So at any moment of a step, blocked or not, the state is
/// still whole, and a move needs no help from the program. On the target the same command line is
/// started, and the step runs again from its top. The calls that it had already made are not
/// repeated: they return what they returned before.
///
/// This leaves one rule. **A step's calls must depend only on the state and on their own results.**
/// Read clocks, draw random numbers, print and write files in [`Movable::apply`], which happens
/// exactly once for each step. A step that makes other calls on the target is caught before the move
/// commits, and the process stays where it was. The state must have no `Cell` that a step changes.
pub trait Movable: Serialize + DeserializeOwned + 'static {
    /// What a step has found out.
    type Outcome;

    /// The first step, which makes the state. Streams and listeners can be kept in it.
    fn start(node: &Node) -> io::Result<Self>;

    /// Should be short in bytes, since what it reads is kept until it ends. It may wait for ever.
    fn step(&self, node: &Node) -> io::Result<Self::Outcome>;

    /// `Break` ends the program.
    fn apply(&mut self, outcome: Self::Outcome) -> ControlFlow<()>;

    /// An error refuses the move, and is its reason.
    fn save(&self) -> io::Result<Vec<u8>> {
        postcard::to_stdvec(self).map_err(io::Error::other)
    }

    /// An error leaves the process on its source. Use serde to get streams and listeners back.
    fn restore(saved: &[u8]) -> io::Result<Self> {
        postcard::from_bytes(saved).map_err(io::Error::other)
    }
}

/// Starts the program, or restores it if it has moved here, and runs it to its end. Call this first
/// thing in `main`. When the program moves away, this OS process exits with status 0.
///
/// If a step fails, the process is lost to its peers, so that none takes its output for complete.
pub fn run<P: Movable>() -> io::Result<()> {
    let mut greeting = Greeting::exchange(&Which::Default, true)?;
    let arrived_with = greeting.state.take();
    let session = Session::open(greeting, Mode::Movable)?;
    let node = Node(asynchronous::Node(session.clone()));
    let program = Rc::new(RefCell::new(None::<P>));
    let ended = live(&node, &program, arrived_with.as_ref());
    if let Err(error) = &ended {
        session.refuse(&error.to_string());
    }
    // What the state still holds is for the exit to close.
    session.with(|books| books.on_drop = OnDrop::Close);
    let mut over = program.borrow_mut();
    drop(over.take());
    let exited = ended.and_then(|()| Ok(node.exit()?));
    session.stop_saving();
    exited
}

fn live<P: Movable>(
    node: &Node,
    program: &Rc<RefCell<Option<P>>>,
    arrived_with: Option<&Bytes>,
) -> io::Result<()> {
    let session = &node.0.0;
    let ours = Rc::downgrade(program);
    let saver = Rc::new(move || ours.upgrade().map_or(Ok(None), |program| save(&program)));
    let first = match session.become_movable(saver, arrived_with)? {
        Some(saved) => {
            let restored = endpoint::restoring(session, || P::restore(&saved))?;
            program.replace(Some(restored));
            session.on_restored();
            step(node, program)?
        }
        None => {
            let started = P::start(node)?;
            program.replace(Some(started));
            session.on_step_ended()?;
            ControlFlow::Continue(())
        }
    };
    let mut flow = first;
    while flow.is_continue() {
        session.between_steps();
        flow = step(node, program)?;
    }
    Ok(())
}

fn step<P: Movable>(node: &Node, program: &RefCell<Option<P>>) -> io::Result<ControlFlow<()>> {
    const STARTED: &str = "steps come after the start";
    let outcome = program.borrow().as_ref().expect(STARTED).step(node)?;
    node.0.0.on_step_ended()?;
    // While this is held no move can come, for what happens now could not be replayed.
    let mut program = program.borrow_mut();
    let flow = program.as_mut().expect(STARTED).apply(outcome);
    node.0.0.release_dropped();
    Ok(flow)
}

fn save<P: Movable>(program: &RefCell<Option<P>>) -> Result<Option<Bytes>, String> {
    let program = program.try_borrow().map_err(|_| "it was waiting outside a step; try again")?;
    let Some(program) = &*program else { return Ok(None) };
    let saved = catch_unwind(AssertUnwindSafe(|| program.save())).map_err(|_| "`save` panicked")?;
    saved.map(|state| Some(state.into())).map_err(|error| error.to_string())
}
