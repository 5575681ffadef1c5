//! A command that calls another machine's node with a pass has the rights that a tunnel would give it.

use driftline_cluster::ClusterDir;
use driftline_node::Identity;
use driftline_node::remote::Dialler;
use socket2::{Domain, Socket, Type};

use super::*;

crate::tests! {
    a_pass_carries_a_users_rights_and_no_more,
    a_pass_and_its_connections_end_with_its_issuers_certificate,
    idle_connections_from_its_machine_keep_no_pass_out,
    a_command_whose_node_has_stopped_calls_no_revoked_node,
}

fn pass_from_n0(rig: &Rig, user: User) -> std::io::Result<Dialler> {
    Dialler::new(&mut user.control(rig, 0), PATIENCE)
}

fn n1(rig: &Rig) -> Identity {
    ROOT.control(rig, 1).info(PATIENCE).unwrap().identity
}

fn a_pass_carries_a_users_rights_and_no_more() {
    let rig = Rig::with(USERS);
    let (n1, _bobs) = (n1(&rig), BOB.node(&rig, 1));
    assert_says(pass_from_n0(&rig, STRANGER).err().unwrap(), "may not use this node");

    let pass = pass_from_n0(&rig, ANN).unwrap();
    let node = ANN.does(|| Node::connect_over(pass.client_socket(&n1).unwrap()).unwrap());
    let mut control = pass.control(&n1).unwrap();
    let [only] = &control.processes(PATIENCE).unwrap()[..] else { panic!("she sees Bob's") };
    assert_eq!((only.id, only.owner, only.pid), (in_core(node.process()), Some(ANN.uid), None));
    assert_eq!(only.came_through, ["n0"]);
    assert_says(Dialler::new(&mut control, PATIENCE).err().unwrap(), "permission denied");

    assert!(matches!(ask(&mut control, Request::Cordon), Err(Refusal::Denied(_))));
    for user in [ANN, ADMIN, ROOT] {
        let mut passed = pass_from_n0(&rig, user).unwrap().control(&n1).unwrap();
        let mut tunnel =
            user.does(|| Client::connect_through(&rig.0.node(0).socket, "n1").unwrap());
        let [passed, tunnelled] = [&mut passed, &mut tunnel].map(|it| ask(it, Request::Subscribe));
        assert_eq!(passed, tunnelled);
    }
    let misnamed = Identity { name: "n2".into(), ..n1 };
    assert_says(pass.client_socket(&misnamed).unwrap_err(), "certificate");
}

fn a_pass_and_its_connections_end_with_its_issuers_certificate() {
    let rig = Rig::with(USERS);
    let (n1, pass) = (n1(&rig), pass_from_n0(&rig, ANN).unwrap());
    let node = Node::connect_over(pass.client_socket(&n1).unwrap()).unwrap();
    let pki = ClusterDir::new(rig.0.dir()).pki();
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "--revoke", "n0"]).unwrap();
    rig.0.reload().unwrap();
    eventually("its connection ends", || node.nodes().err());
    assert_says(pass.client_socket(&n1).unwrap_err(), "revoked");
}

/// Until it has shown its pass, a caller is known only by its address.
fn idle_connections_from_its_machine_keep_no_pass_out() {
    let rig = Rig::with(USERS);
    let (n1, pass) = (n1(&rig), pass_from_n0(&rig, ANN).unwrap());
    let mut machine = ROOT.control(&rig, 0).info(PATIENCE).unwrap().identity.address;
    machine.set_port(0);
    let mut idle = Vec::new();
    for _ in 0..500 {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&machine.into()).unwrap();
        socket.connect(&n1.address.into()).unwrap();
        socket.send(&[0xD9]).unwrap();
        idle.push(socket);
        assert!(pass.control(&n1).is_ok(), "it is kept out");
    }
}

fn a_command_whose_node_has_stopped_calls_no_revoked_node() {
    let rig = Rig::with(USERS);
    let (n1, pass) = (n1(&rig), pass_from_n0(&rig, ANN).unwrap());
    let before = Node::connect_over(pass.client_socket(&n1).unwrap()).unwrap();
    rig.0.kill(0);
    let pki = ClusterDir::new(rig.0.dir()).pki();
    ROOT.runs(&rig, &["certs", "--out", pki.to_str().unwrap(), "--revoke", "n1"]).unwrap();
    rig.0.reload_arbiter().unwrap();
    eventually("its expulsion", || {
        let Response::Roster(nodes) = rig.ask(2, Request::Roster) else { panic!() };
        nodes.iter().all(|it| it.id != n1.id).then_some(())
    });
    assert!(pass.client_socket(&n1).is_err(), "it has called one");
    eventually("its earlier connection ends", || before.nodes().err());
}
