//! Connections that a program makes to servers outside the cluster.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal};

use super::{Case, cluster, holds};
use crate::shell::open_to_all as rig;
use crate::{Rig, as_nobody};

#[test]
fn a_tcp_stream_is_whole_both_ways_through_twenty_moves() {
    holds(&rig(), "stream", "tcp");
}

#[test]
fn so_is_one_to_a_unix_server_of_the_machine() {
    holds(&rig(), "stream", "unix");
}

#[test]
fn so_are_a_hundred_tls_connections() {
    let rig = rig();
    let make = "req -x509 -newkey ed25519 -nodes -keyout key.pem -out certificate.pem \
                -subj /CN=localhost -addext subjectAltName=DNS:localhost";
    let mut openssl = Command::new("openssl");
    let made = openssl.args(make.split_whitespace()).current_dir(rig.path()).output().unwrap();
    assert!(made.status.success(), "{made:?}");
    holds(&rig, "tls", "mapped");
}

#[test]
fn connections_are_made_and_closed_between_moves() {
    holds(&rig(), "fresh", "tcp6");
}

#[test]
fn full_buffers_and_a_half_close_move() {
    holds(&rig(), "full", "tcp unix");
}

#[test]
fn they_also_do_on_nodes_that_are_not_root() {
    let rig = Rig::with(|sandbox| as_nobody(sandbox, "up --detach --nodes 3"));
    let mut case = Case::start(&rig, "--buffered-writes", "full tcp6");
    case.attend();
    case.finish(0);
}

#[test]
fn names_credentials_options_and_unread_bytes_are_the_same_after_a_move() {
    holds(&rig(), "state", "tcp tcp6 mapped unix abstract");
}

#[test]
fn a_move_cuts_no_call_short_that_waits_for_more_bytes() {
    holds(&rig(), "uncut", "tcp unix");
}

#[test]
fn a_reset_during_the_rest_of_such_a_call_is_left_for_the_next() {
    holds(&rig(), "cut", "tcp");
}

#[test]
fn a_peek_that_waits_for_all_gets_all() {
    holds(&rig(), "peeks", "tcp");
}

#[test]
fn so_does_one_with_a_timeout_and_one_that_a_handler_ends_keeps_its_count() {
    holds(&rig(), "peeks_on", "tcp");
}

#[test]
fn a_send_to_a_peer_that_has_closed_is_answered_by_a_reset_which_no_move_undoes() {
    holds(&rig(), "slow_writer", "tcp");
}

#[test]
fn a_close_with_bytes_unread_is_a_reset_also_after_a_half_close() {
    holds(&rig(), "unread_after_end", "unix");
}

#[test]
fn and_after_a_half_close_of_both_sides() {
    for case in ["both_ended", "both_ended_early", "both_ended_late", "both_ended_and_read"] {
        holds(&rig(), case, "unix");
    }
}

#[test]
fn a_stage_stays_while_its_own_connection_may_yet_be_reset_in_that_way() {
    holds(&rig(), "both_ended_at_home", "unix");
}

#[test]
fn that_reset_reaches_a_client_that_has_shut_down_both_ways() {
    holds(&rig(), "deaf", "unix");
}

#[test]
fn a_clients_close_with_bytes_unread_resets_its_server_after_a_half_close() {
    holds(&rig(), "aborts_after_end", "unix");
}

#[test]
fn so_it_does_over_tcp_before_the_server_sends_again() {
    holds(&rig(), "aborts_after_end", "tcp");
}

#[test]
fn a_unix_server_that_shuts_down_both_ways_before_its_client_reads_is_not_reset() {
    holds(&rig(), "reads_late", "unix");
}

#[test]
fn the_crash_of_another_process_leaves_an_open_connection_alone() {
    holds(&rig(), "bystander", "tcp unix");
}

#[test]
fn an_urgent_byte_never_joins_the_stream() {
    holds(&rig(), "urgent", "tcp");
}

#[test]
fn what_a_closed_socket_has_yet_to_send_moves_too() {
    holds(&rig(), "closed", "tcp unix");
}

#[test]
fn so_does_what_is_unread_in_a_connection_that_has_ended() {
    holds(&rig(), "ended", "tcp unix");
}

#[test]
fn a_servers_reset_and_its_close_reach_the_program() {
    let rig = rig();
    holds(&rig, "reset", "tcp unix");
    holds(&rig, "broken", "tcp unix");
}

#[test]
fn a_programs_crash_is_a_reset_for_its_server() {
    let rig = rig();
    let mut case = Case::start(&rig, "", "crash tcp");
    case.attend();
    case.finish(137);
}

#[test]
fn so_is_its_death_of_a_broken_pipe() {
    let rig = rig();
    let mut case = Case::start(&rig, "", "piped tcp");
    case.attend();
    case.finish(141);
}

#[test]
fn so_it_is_while_its_adopter_has_yet_to_pass_that_on() {
    let rig = rig();
    let mut case = Case::start(&rig, "", "piped_unreaped tcp");
    case.attend();
    let adopter = crate::large::figure(&rig.stage(super::COMMAND)["pid"], "status", "PPid:");
    let adopter = Pid::from_raw(adopter as i32).unwrap();
    rustix::process::kill_process(adopter, Signal::STOP).unwrap();
    case.job.feed(b"\n");
    // Long enough for an end that does not wait to have reached the server.
    std::thread::sleep(std::time::Duration::from_millis(500));
    rustix::process::kill_process(adopter, Signal::CONT).unwrap();
    case.finish(141);
}

#[test]
fn the_death_of_the_terminating_node_is_a_reset_after_every_saved_byte() {
    ["tcp", "unix"].into_iter().for_each(|family| holds(&cluster("--nodes 5"), "lost", family));
}

#[test]
fn as_many_are_saved_if_a_large_write_follows_a_short_one() {
    holds(&cluster("--nodes 5"), "lost_in_parts", "unix");
}

#[test]
fn a_unix_socket_shows_that_reset_after_a_half_close() {
    holds(&cluster("--nodes 5"), "lost_half_closed", "unix");
}

#[test]
fn a_unix_socket_shows_it_after_a_receive_that_was_waiting_for_more() {
    holds(&cluster("--nodes 5"), "lost_in_call", "unix");
}

#[test]
fn a_unix_socket_shows_it_after_a_later_receive_that_finds_only_a_part() {
    holds(&cluster("--nodes 5"), "lost_before_call", "unix");
}

#[test]
fn a_socket_for_messages_shows_it_after_a_half_close_and_the_saved_messages() {
    holds(&cluster("--nodes 5"), "lost_messages", "unix");
}

#[test]
fn its_half_close_is_a_clean_end_for_both_sides() {
    holds(&rig(), "half_closed_messages", "unix");
}

#[test]
fn a_refused_move_leaves_new_and_carried_connections_as_they_were() {
    holds(&rig(), "refused", "tcp unix");
}

#[test]
fn so_does_one_that_the_quota_of_streams_refuses() {
    holds(&cluster("--nodes 3 --quota-streams 100"), "too_many", "tcp");
}

#[test]
fn a_server_sees_the_user_and_not_the_node_and_the_program_gains_no_capability() {
    holds(&rig(), "credentials", "unix");
}

#[test]
fn streams_and_drain_say_which_node_terminates_a_connection() {
    let rig = cluster("--nodes 4");
    let mut case = Case::start(&rig, "", "shown tcp");
    case.attend();
    let origin = case.node();
    let mut drain = String::new();
    crate::eventually("the drain has moved the stage", || {
        let output = rig.run(&format!("drain {origin} --timeout 1s"));
        drain = crate::text(&[output.stdout, output.stderr].concat());
        assert!(!output.status.success(), "{drain}");
        case.node() != origin && drain.contains("connection of `python3` to 127.0.0.5:7000")
    });
    assert!(drain.contains("stays on the machine where it was made"), "{drain}");
    let streams = rig.list("streams");
    let ends = streams.iter().map(|it| &it["writers"][0]).filter(|it| it["terminates"] == true);
    assert_eq!(Vec::from_iter(ends.map(|it| &it["node"])), [&origin]);
    case.go_on();
    rig.ok(&format!("drain {origin} --timeout 60s"));
    case.finish(0);
}

#[test]
fn the_buffers_of_connections_stay_within_the_quota() {
    let rig = cluster("--nodes 2 --quota-memory 16MiB");
    let mebibytes = || -> Vec<u64> {
        let of = |node: serde_json::Value| {
            let status = fs::read_to_string(format!("/proc/{}/status", node["pid"])).unwrap();
            let rest = status.split_once("RssAnon:").unwrap().1;
            rest.split_whitespace().next().unwrap().parse::<u64>().unwrap() >> 10
        };
        rig.list("nodes").into_iter().map(of).collect()
    };
    let before = mebibytes();
    let mut case = Case::start(&rig, "", "hoard unix");
    case.attend();
    case.go_on();
    // With a whole chunk for each direction of each connection, they alone would take 50.
    let after = mebibytes();
    assert!(after.iter().zip(&before).all(|(now, then)| *now < then + 40), "{before:?} {after:?}");
    case.finish(137);
}

#[test]
#[should_panic(expected = "in pass_descriptor")]
fn a_descriptor_can_be_passed_to_a_server_after_a_move() {
    holds(&rig(), "pass_descriptor", "unix");
}
