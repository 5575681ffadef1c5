//! The calls of one user's programs, and the deadlines of those that are owed success.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::Poll;

use driftline_core::{
    Account, CallError, CallId, Direction, Endpoint, InboxId, MoveOutcome, ProcessId, Reply,
    Request,
};
use fastrand::Rng;

use super::plan::Plan;
use super::{PROMISED, State};
use crate::failure::Failure;
use crate::scenario::End;
use crate::time::{MS, Micros};
use crate::world::{Machine, without_payloads};

/// A refusal that may be retried is retried after this.
const RETRY: Micros = 100 * MS;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum User {
    /// It stays on the healthy machines and within its share, so every call must succeed.
    Modest = 1,
    /// These two take all that they can get, and are owed nothing.
    Hoarder,
    Flooder,
    /// It stays on the healthy machines, and may have to wait for its own share of a node's time.
    Crowd,
}

/// Why a program has ended early.
pub(super) enum Stop {
    Failed(Failure),
    /// A call has failed that was owed nothing.
    Excused,
}

pub(super) type Step<T = ()> = Result<T, Stop>;

#[derive(Clone, Copy)]
pub(super) struct Client<'a, 'w> {
    state: &'a RefCell<State<'w>>,
    pub plan: &'a Plan,
    user: User,
    /// How long its calls may take, if they are owed success.
    patience: Option<Micros>,
}

/// One thing that a program wants done, however often it has to ask.
struct Wish {
    what: String,
    since: Micros,
    inboxes: Vec<InboxId>,
}

impl From<Failure> for Stop {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl<'a, 'w> Client<'a, 'w> {
    pub fn new(state: &'a RefCell<State<'w>>, plan: &'a Plan, user: User) -> Self {
        let is_owed = matches!(user, User::Modest | User::Crowd);
        Self { state, plan, user, patience: is_owed.then(|| PROMISED + plan.allowance()) }
    }

    /// For calls that may wait so much longer for the user's own share.
    pub fn allowing(self, more: Micros) -> Self {
        Self { patience: self.patience.map(|it| it + more), ..self }
    }

    /// For calls that wait for another program.
    pub fn unhurried(self) -> Self {
        self.allowing(self.plan.end)
    }

    pub fn draw<T>(self, draw: impl FnOnce(&mut Rng) -> T) -> T {
        draw(&mut self.state.borrow_mut().rng)
    }

    pub fn any_healthy(self) -> Machine {
        self.draw(|rng| rng.usize(self.plan.healthy.clone()))
    }

    pub async fn sleep(self, span: Micros) {
        let until = self.state.borrow().world.now() + span;
        poll_fn(|_| ready((self.state.borrow().world.now() >= until).then_some(()))).await;
    }

    pub async fn start(self, on: Machine) -> ProcessId {
        let account = Account(self.user as u32);
        poll_fn(|_| {
            let world = &mut self.state.borrow_mut().world;
            ready(world.is_up(on).then(|| world.start_process_of(account, on)))
        })
        .await
    }

    /// Makes the call until it is no longer refused.
    pub async fn call(self, process: ProcessId, request: Request) -> Step<Reply> {
        let mut wish = self.wish(process, without_payloads(&format!("{request:?}")));
        loop {
            let call = self.begin(&mut wish, process, &request).await?;
            match self.wait(&mut wish, |it| it.results.remove(&call)).await? {
                Ok(reply) => return Ok(reply),
                Err(error) if is_retried(&error) => self.retry(&mut wish, &error).await?,
                Err(error) => return Err(self.fail("no error", &wish, &format!("got {error:?}"))),
            }
        }
    }

    pub async fn open(self, process: ProcessId, request: Request) -> Step<End> {
        let Reply::Opened(opened) = self.call(process, request).await? else { unreachable!() };
        Ok(End { process, descriptor: opened.descriptor })
    }

    pub async fn open_fifo(self, on: Machine, name: &str, end: Direction) -> Step<End> {
        self.open(self.start(on).await, Request::OpenFifo { name: name.to_owned(), end }).await
    }

    /// A new process inherits the descriptor, and moves.
    pub async fn hand_over(self, end: End, to: Machine) -> Step<End> {
        let spawn = Request::Spawn { give: vec![end.descriptor] };
        let Reply::Spawned(process) = self.call(end.process, spawn).await? else { unreachable!() };
        self.move_to(process, to).await?;
        Ok(End { process, descriptor: driftline_core::Descriptor(0) })
    }

    pub async fn move_to(self, process: ProcessId, to: Machine) -> Step {
        let mut wish = self.wish(process, format!("the move to machine {to}"));
        while self.state.borrow().world.machine_of(process) != to {
            self.wait(&mut wish, |it| it.world.can_act(process).then_some(())).await?;
            let tag = self.state.borrow_mut().world.ask_move(process, to)?;
            match self.wait(&mut wish, |it| it.outcomes.remove(&tag)).await? {
                MoveOutcome::Completed => {}
                outcome => self.retry(&mut wish, &outcome).await?,
            }
        }
        Ok(())
    }

    pub async fn write(self, end: End, bytes: u64) -> Step {
        // A refused write may be made again only with other bytes, which the history can tell apart.
        let mut wish = self.wish(end.process, format!("a write of {bytes} bytes"));
        loop {
            let data = self.state.borrow_mut().world.payload(bytes as usize);
            let write =
                Request::Write { to: end.descriptor, data, pass: Vec::new(), chained: false };
            let call = self.begin(&mut wish, end.process, &write).await?;
            match self.wait(&mut wish, |it| it.results.remove(&call)).await? {
                Ok(_) => return Ok(()),
                Err(error) if is_retried(&error) => self.retry(&mut wish, &error).await?,
                Err(error) => return Err(self.fail("no error", &wish, &format!("got {error:?}"))),
            }
        }
    }

    /// Reads exactly so many bytes.
    pub async fn read(self, end: End, mut bytes: u64) -> Step {
        while bytes > 0 {
            let read = Request::Read { from: end.descriptor, max: bytes.min(1 << 20) as u32 };
            let Reply::Data { chunks, .. } = self.call(end.process, read).await? else {
                return Err(self.fail(
                    "no error",
                    &self.wish(end.process, "a read".into()),
                    "met the end",
                ));
            };
            bytes -= chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        }
        Ok(())
    }

    fn wish(self, process: ProcessId, what: String) -> Wish {
        let world = &self.state.borrow().world;
        let inboxes = world.process(process).descriptors.values().flat_map(|end| match *end {
            Endpoint::Stream { reads, writes } => [reads, writes],
            Endpoint::Listener(_) => [None; 2],
        });
        let what = format!("{what} by {process} on machine {}", world.machine_of(process));
        Wish { what, since: world.now(), inboxes: inboxes.flatten().collect() }
    }

    async fn begin(self, wish: &mut Wish, process: ProcessId, request: &Request) -> Step<CallId> {
        self.wait(wish, |it| it.world.can_act(process).then_some(())).await?;
        Ok(self.state.borrow_mut().world.call(process, request.clone(), None)?)
    }

    async fn retry(self, wish: &mut Wish, refusal: &impl std::fmt::Debug) -> Step {
        let what = wish.what.split(", last").next().unwrap_or_default();
        wish.what = format!("{what}, last refused with {refusal:?},");
        let until = self.state.borrow().world.now() + RETRY;
        self.wait(wish, |it| (it.world.now() >= until).then_some(())).await
    }

    async fn wait<T>(self, wish: &mut Wish, found: impl Fn(&mut State) -> Option<T>) -> Step<T> {
        poll_fn(|_| {
            let state = &mut *self.state.borrow_mut();
            let now = state.world.now();
            // A slow link is no fault, and may delay the streams that have a copy behind it. It excuses no other.
            let is_slowed =
                |inbox| state.world.needs_copy_on(inbox, &state.slow, self.plan.healthy.len());
            if now > wish.since + RETRY && wish.inboxes.iter().copied().any(is_slowed) {
                wish.since = now;
            }
            if self.patience.is_some_and(|it| now > wish.since.max(state.struck + PROMISED) + it) {
                let evidence = format!("has waited from {} to {now} us", wish.since);
                return Poll::Ready(Err(self.fail("success in time", wish, &evidence)));
            }
            ready(found(state).map(Ok))
        })
        .await
    }

    fn fail(self, rule: &'static str, wish: &Wish, how: &str) -> Stop {
        let evidence = format!("{:?}: {} {how}", self.user, wish.what);
        self.patience.map_or(Stop::Excused, |_| Stop::Failed(Failure { rule, evidence }))
    }
}

/// Runs both at once.
pub(super) async fn both<A, B>(
    first: impl Future<Output = Step<A>>,
    second: impl Future<Output = Step<B>>,
) -> Step<(A, B)> {
    let (mut first, mut second) = (std::pin::pin!(first), std::pin::pin!(second));
    let (mut a, mut b) = (None, None);
    poll_fn(|cx| {
        if a.is_none()
            && let Poll::Ready(result) = first.as_mut().poll(cx)
        {
            a = Some(result?);
        }
        if b.is_none()
            && let Poll::Ready(result) = second.as_mut().poll(cx)
        {
            b = Some(result?);
        }
        ready((a.is_some() && b.is_some()).then(|| Ok(a.take().zip(b.take()).expect("both"))))
    })
    .await
}

/// A listener whose sharers cannot be reached for a moment may refuse a connection, which is then made again.
fn is_retried(error: &CallError) -> bool {
    error.may_be_retried() || *error == CallError::ConnectionRefused
}

fn ready<T>(value: Option<T>) -> Poll<T> {
    value.map_or(Poll::Pending, Poll::Ready)
}
