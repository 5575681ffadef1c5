//! The programs of the four users.

use driftline_core::{Direction, Framing, Reply, Request};

use super::Task;
use super::client::{Client, Step, User, both};
use super::plan::{PRELUDE, Plan};
use crate::scenario::End;
use crate::time::{MS, SECOND, spread};
use crate::world::Machine;

/// So little is within the share of every user, even if nobody waits to read it.
const UNREAD_BYTES: u64 = 128;
const CROWDS_WRITE_BYTES: u64 = 64;

/// The writing end, and the reading ends.
type Stream = (End, Vec<End>);

pub(super) fn start<'a, 'w: 'a>(
    plan: &'a Plan,
    client: &dyn Fn(User) -> Client<'a, 'w>,
) -> Vec<Task<'a>> {
    let mut tasks = Vec::<Task>::new();
    for number in 0..plan.streams {
        tasks.push(Box::pin(use_streams(client(User::Modest), number)));
    }
    for writer in 1..=plan.spokes {
        tasks.push(Box::pin(use_spoke(client(User::Modest), writer)));
    }
    for (number, &bytes) in plan.hoards.iter().enumerate() {
        tasks.push(Box::pin(hoard(client(User::Hoarder), number, bytes)));
    }
    for &machines in &plan.floods {
        tasks.push(Box::pin(flood(client(User::Flooder), machines)));
    }
    (0..plan.chatters).for_each(|_| tasks.push(Box::pin(chatter(client(User::Flooder)))));
    if plan.crowd > 0 {
        tasks.push(Box::pin(serve_crowd(client(User::Crowd))));
        (0..plan.crowd).for_each(|_| tasks.push(Box::pin(join_crowd(client(User::Crowd)))));
    }
    tasks
}

/// Makes one stream after another, of every kind, and uses each for a while.
async fn use_streams(client: Client<'_, '_>, number: usize) -> Step {
    for round in 0.. {
        let name = format!("modest-{number}-{round}");
        let machines = [(); 3].map(|()| client.any_healthy());
        let (writer, readers) = match client.draw(|rng| rng.u8(..5)) {
            4 => pipe(client, machines[0], &machines[..1]).await?,
            0 => pipe(client, machines[0], &machines[1..2]).await?,
            1 => pipe(client, machines[0], &machines[1..]).await?,
            2 => fifo(client, &name, machines[0], &machines[1..]).await?,
            _ => connection(client, name, machines[0], machines[1]).await?,
        };
        let ends = Vec::from_iter(readers.iter().copied().chain([writer]));
        for _ in 0..client.draw(|rng| spread(rng, 1..=30)) {
            let (reader, mover) = client
                .draw(|rng| (readers[rng.usize(..readers.len())], ends[rng.usize(..ends.len())]));
            match client.draw(|rng| rng.u8(..8)) {
                0 => client.move_to(mover.process, client.any_healthy()).await?,
                1..4 => {
                    client.write(writer, UNREAD_BYTES).await?;
                    client.sleep(client.draw(|rng| spread(rng, MS..=SECOND))).await;
                    client.read(reader, UNREAD_BYTES).await?;
                }
                4 => pass(client, writer, reader, client.plan.write_bytes / 8 * 8).await?,
                _ => {
                    pass(client, writer, reader, 8 * client.draw(|rng| spread(rng, 1..=512)))
                        .await?
                }
            }
            client.sleep(client.draw(|rng| spread(rng, 50 * MS..=2 * SECOND))).await;
        }
        for end in ends.into_iter().rev() {
            client.call(end.process, Request::Exit).await?;
        }
    }
    Ok(())
}

async fn use_spoke(client: Client<'_, '_>, writer: Machine) -> Step {
    let (writer, readers) = pipe(client, writer, &[0]).await?;
    loop {
        pass(client, writer, readers[0], 8).await?;
        client.sleep(client.draw(|rng| rng.u64(SECOND..6 * SECOND))).await;
    }
}

/// Its first reader is on any machine, so a victim may hold it. The other keeps its bytes worth saving.
async fn hoard(client: Client<'_, '_>, number: usize, bytes: u64) -> Step {
    let anywhere = || client.draw(|rng| rng.usize(..client.plan.setup.zones.len()));
    let machines = [anywhere(), anywhere(), client.any_healthy()];
    let (writer, _) = fifo(client, &format!("hoard-{number}"), machines[0], &machines[1..]).await?;
    let chunk = (bytes / 8 / 8 * 8).max(8);
    for _ in 0..bytes / chunk {
        client.write(writer, chunk).await?;
        client.sleep(client.draw(|rng| spread(rng, MS..=2 * SECOND))).await;
    }
    Ok(())
}

async fn flood(client: Client<'_, '_>, [writer, reader]: [Machine; 2]) -> Step {
    let (writer, readers) = pipe(client, writer, &[reader]).await?;
    loop {
        pass(client, writer, readers[0], client.plan.write_bytes).await?;
        client.sleep(300 * MS).await;
    }
}

/// Its reader always has a read waiting, so the links of that node never run empty.
async fn chatter(client: Client<'_, '_>) -> Step {
    let (writer, readers) = pipe(client, 1, &[0]).await?;
    let write = async {
        loop {
            client.write(writer, 8).await?;
        }
    };
    both::<(), ()>(write, client.read(readers[0], u64::MAX)).await.map(drop)
}

/// It lets the writers pile up first, and is then owed a write whenever they have all had a turn.
async fn serve_crowd(client: Client<'_, '_>) -> Step {
    let client = client.allowing(client.plan.crowds_turn());
    let reader = client.open_fifo(0, "crowd", Direction::Read).await?;
    client.sleep(2 * PRELUDE).await;
    loop {
        client.read(reader, CROWDS_WRITE_BYTES).await?;
        client.sleep(100 * MS).await;
    }
}

/// The writers of the holder's own node never wait for their share, so there are none.
async fn join_crowd(client: Client<'_, '_>) -> Step {
    let client = client.unhurried();
    client.sleep(SECOND).await;
    let machine = client.draw(|rng| rng.usize(1..client.plan.healthy.end));
    let writer = client.open_fifo(machine, "crowd", Direction::Write).await?;
    loop {
        client.write(writer, CROWDS_WRITE_BYTES).await?;
        client.sleep(SECOND).await;
    }
}

/// One write, for which a reader waits.
async fn pass(client: Client<'_, '_>, writer: End, reader: End, bytes: u64) -> Step {
    both(client.write(writer, bytes), client.read(reader, bytes)).await.map(drop)
}

async fn pipe(client: Client<'_, '_>, writer: Machine, readers: &[Machine]) -> Step<Stream> {
    let process = client.start(readers[0]).await;
    let Reply::Pair(reading, writing) = client.call(process, Request::Pipe).await? else {
        unreachable!()
    };
    let writer = client.hand_over(End { process, descriptor: writing.descriptor }, writer).await?;
    let mut ends = vec![End { process, descriptor: reading.descriptor }];
    for &machine in &readers[1..] {
        let duplicate = client.open(process, Request::Duplicate(reading.descriptor)).await?;
        ends.push(client.hand_over(duplicate, machine).await?);
    }
    Ok((writer, ends))
}

async fn fifo(
    client: Client<'_, '_>,
    name: &str,
    writer: Machine,
    readers: &[Machine],
) -> Step<Stream> {
    let mut ends = Vec::new();
    for &machine in readers {
        ends.push(client.open_fifo(machine, name, Direction::Read).await?);
    }
    Ok((client.open_fifo(writer, name, Direction::Write).await?, ends))
}

async fn connection(
    client: Client<'_, '_>,
    name: String,
    from: Machine,
    to: Machine,
) -> Step<Stream> {
    let (server, caller) = (client.start(to).await, client.start(from).await);
    let listen = Request::Listen { name: name.clone(), framing: Framing::Bytes, backlog: 8 };
    let listener = client.open(server, listen).await?;
    let (writer, reader) = both(
        client.open(caller, Request::Connect { name }),
        client.open(server, Request::Accept(listener.descriptor)),
    )
    .await?;
    Ok((writer, vec![reader]))
}
