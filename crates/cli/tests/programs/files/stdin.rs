//! A file on stdin that is not shared is the caller's, whatever another node has at its path.

use std::fs;

use super::Apart;
use crate::builds::{bash, driftline_as_nobody};

#[test]
fn a_copy_that_differs_is_not_read_in_its_place() {
    let apart = Apart::new();
    let script = format!(
        "nsenter -m -t {} sh -c 'cd $0; for _ in $(seq 12); do {} run \"head -n 1\" <local/copies/data; done' $PWD",
        apart.nodes[0].id(),
        driftline_as_nobody(&apart)
    );
    assert_eq!(bash(&apart, &script).finish().expect(0, &[]), "a\n".repeat(12));
}

#[test]
fn a_stage_that_nobody_serves_stays_with_it() {
    let apart = Apart::new();
    fs::create_dir(apart.path().join("local/copies")).unwrap();
    apart.write("local/copies/data", "the caller's\n");
    let script = format!(
        "exec <local/copies/data; export DRIFTLINE_SOCKET=cluster/sockets/n0.clients; d='{}'
        $d run --buffered-writes cat; $d attach $($d run --detach cat <local/copies/data)",
        driftline_as_nobody(&apart)
    );
    assert_eq!(bash(&apart, &script).finish().expect(0, &[]), "the caller's\n".repeat(2));
}

/// The kernel brings such a read in several requests.
#[test]
fn a_move_cuts_no_long_read_short() {
    let apart = Apart::new();
    let reader = "import os
while not os.path.exists('stop'):
    os.lseek(0, 0, 0)
    for it in os.read(0, 8 << 20), os.pread(0, 8 << 20, 256): assert it == bytes(range(256)) * (1 << 15), len(it)";
    apart.write("shared/reader.py", reader);
    fs::write(apart.path().join("local/image"), Vec::from_iter((0..=255).cycle().take(9 << 20)))
        .unwrap();
    let driftline = driftline_as_nobody(&apart);
    let script = format!(
        "cd shared; {driftline} run -v --churn 20 '/usr/bin/python3 reader.py' <../local/image"
    );
    let job = bash(&apart, &script);
    job.await_moves(10);
    apart.write("shared/stop", "");
    job.finish().expect(0, &[]);
}

/// The read needs 27 s of this network, and a stop is given up after about 7.
#[test]
fn nor_does_it_wait_for_the_end_of_one_or_let_a_handler_cut_it_short() {
    let apart = Apart::new();
    let reader = r#"
void tick(int it) {}
int main(void) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), write(1, "\n", 1), ualarm(5000, 5000);
    return read(0, malloc(64 << 20), 64 << 20) != 64 << 20;
}"#;
    crate::signals::compile(&apart, "shared/reader", reader);
    fs::File::create(apart.path().join("local/image")).unwrap().set_len(64 << 20).unwrap();
    crate::ways::slow_down_network();
    let driftline = driftline_as_nobody(&apart);
    let mut job = bash(&apart, &format!("cd shared; {driftline} run ./reader <../local/image"));
    job.read_line();
    let moved = apart.json(&apart.move_command("./reader"));
    crate::ways::speed_up_network();
    job.finish().expect(0, &[]);
    assert_eq!(moved["way"], "twin", "{moved}");
}

#[test]
fn it_has_its_own_mode_and_owner() {
    let apart = Apart::new();
    let script = format!(
        "echo >local/secret; chmod 640 local/secret; chown 65534:7 local/secret; cd shared
        {} run 'stat -Lc %a-%u-%g /dev/stdin' <../local/secret",
        driftline_as_nobody(&apart)
    );
    assert_eq!(bash(&apart, &script).finish().expect(0, &[]), "640-65534-7\n");
}

/// PHP follows the link by itself.
#[test]
fn its_link_leads_to_it() {
    let apart = Apart::new();
    let driftline = driftline_as_nobody(&apart);
    let script = format!(
        "echo one >local/file; cd shared; {driftline} run 'cat $(realpath /dev/stdin)' <../local/file"
    );
    assert_eq!(bash(&apart, &script).finish().expect(0, &[]), "one\n");
}
