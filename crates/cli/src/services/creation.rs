//! Starting a service on the nodes of this machine, and tying it to this command.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use driftline_client::Node;
use driftline_cluster::ClusterDir;
use driftline_local::socket_beside;
use driftline_node::control::service::{Definition, Desired, Key, Request};
use driftline_node::control::{self, Client, ClientError, Incoming};
use driftline_node::service::{CONTROLLER_KIND, creation};

use super::{POLL, ask, survey};
use crate::survey::TIMEOUT;

const TIE_RETRY: Duration = Duration::from_millis(200);

pub fn create(dir: &ClusterDir, home: &str, definition: &Definition) -> Result<()> {
    let id = dir.client(home)?.info(TIMEOUT)?.identity.id;
    let node = Node::connect_at(socket_beside(&dir.socket(home)))?;
    let (answer, writer) = node.pipe()?;
    let title = format!("service {}", definition.name);
    node.launch(CONTROLLER_KIND, &title, &creation(definition), vec![writer.into()], id.0)?;
    if let Some(refusal) = answer.receive(usize::MAX)? {
        bail!("{}", String::from_utf8_lossy(&refusal.data));
    }
    Ok(node.exit()?)
}

/// From now on `home` removes the service when this command ends, also after a restart of that node.
pub fn tie(dir: &ClusterDir, home: &str, key: &Key, id: u64) {
    let (dir, home, request) = (dir.clone(), home.to_owned(), Request::Tie(key.clone(), id));
    // Never through a tunnel, whose end would not mean that this command has gone.
    let connect = move || -> Result<_, ClientError> {
        let mut client = Client::connect(&dir.socket(&home))?;
        client.send(control::Request::Service(request.clone()));
        client.flush().map(|()| client)
    };
    let mut client = connect();
    thread::spawn(move || {
        loop {
            // It waits however long the node is silent, since to hang up would end the service.
            match client.as_mut().map(|client| client.wait(TIMEOUT)) {
                Ok(Ok(None | Some(Incoming::Reply(_, Ok(_))))) => {}
                _ => {
                    thread::sleep(TIE_RETRY);
                    client = connect();
                }
            }
        }
    });
}

/// Does what this command's end would, and waits until the nodes that answer have closed their doors.
pub fn untie(dir: &ClusterDir, nodes: Vec<String>, key: &Key, desired: Desired) {
    let told =
        dir.visit(nodes, |client| ask(client, Request::Change(key.clone(), desired.removed())));
    let nodes: Vec<_> = told.into_iter().filter(|it| it.answer.is_ok()).map(|it| it.name).collect();
    let runs = || {
        let service = survey(dir, nodes.clone(), Some(key)).unwrap_or_default().pop();
        service
            .is_some_and(|it| it.desired.id == desired.id && it.current().any(|it| it.1.is_running))
    };
    let began = Instant::now();
    while runs() && began.elapsed() < TIMEOUT {
        thread::sleep(POLL);
    }
}
