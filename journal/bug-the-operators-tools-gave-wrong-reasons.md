# The operator's tools gave wrong reasons, or none

Status: fixed. Independent tests of those tools found all but the last, which a review of the design did.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With an expired administrator's key, or a clock that was 5 minutes off, `status` called every other node down. | A refused proof counted as a failed tunnel. | Nodes are asked for their state without the key, which that never needed. Other commands say that the key was refused. | `security::stolen::a_bad_administrators_key_makes_no_node_look_down` |
| `/readyz` was ok on a node whose certificate had expired. | It looked only at the duty and the last roster. | It looks at the certificate too. | `serving::a_node_whose_certificate_has_expired_is_not_ready` |
| On a node of another protocol, `run` spoke of a misplaced frame, and `serve` of no cluster. | The socket for clients takes any release, and `serve` dropped the control socket's error. | A command that joins a node first asks its control socket. That costs each `run` one local round trip. | `maintaining::so_do_commands_that_start_programs` |
| `quota-program-memory = "512"` passed `config check`, and then no program started. | Only a TOML integer was refused. | A bare number below 1 MiB is refused, for `shared-budget` too. To refuse all would stop a daemon whose stored file says `"67108864"`. | `routines::a_size_without_a_unit_is_refused_in_a_string_too` |
| `balance` left a move's target unused while its source stayed paused. | Only the questions to open nodes timed out. | So do all to a node that is no longer open. | `balance::tests::a_move_is_given_up_once_its_silent_source_has_left_the_roster` |
| A drain that waited for a dead node named neither that nor the remedy. | It showed only counts. | It names each node that is missed, and `declare-dead`. | `declaring::a_drain_names_the_dead_node_for_which_it_may_wait` |
