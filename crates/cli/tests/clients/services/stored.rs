//! The services that an earlier release has left on a node's disk start in this one.
//!
//! The release with protocol 39 wrote the files in `format-1/`. Never write them anew.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;

use driftline_node::control::service::{Request, Response};

use super::*;

crate::tests! {
    a_stored_service_runs_and_a_stored_removal_is_known,
}

const FILES: [(&str, &[u8]); 2] = [
    ("0.kept.msgpack", include_bytes!("format-1/0.kept.msgpack")),
    ("0.gone.msgpack", include_bytes!("format-1/0.gone.msgpack")),
];

fn a_stored_service_runs_and_a_stored_removal_is_known() {
    let rig = start(3, ArbiterKind::Embedded);
    rig.0.kill(0);
    let directory = ClusterDir::new(rig.0.dir()).state("n0").join("services");
    DirBuilder::new().recursive(true).mode(0o700).create(&directory).unwrap();
    FILES.iter().for_each(|(name, bytes)| fs::write(directory.join(name), bytes).unwrap());
    rig.0.restart(0).unwrap();

    let is_whole = |it: &Value| it["ready"] == 3 && it["doors"][0]["state"] == "open";
    let service = eventually("it runs", || list(&rig).pop().filter(is_whole));
    assert_eq!((&service["name"], &service["desired"]), (&"kept".into(), &3.into()));
    let answer = io::read_to_string(connect(([127, 0, 0, 1], 7000).into()).unwrap());
    assert_eq!(answer.unwrap(), "stored\n");

    let listed = rig.ask(0, driftline_node::control::Request::Service(Request::List(None)));
    let driftline_node::control::Response::Service(Response::Replicas(all)) = listed else {
        panic!("{listed:?}")
    };
    let names: Vec<_> = all.iter().map(|it| (&*it.key.name, it.desired.is_removed)).collect();
    assert_eq!(names, [("gone", true), ("kept", false)]);
}
