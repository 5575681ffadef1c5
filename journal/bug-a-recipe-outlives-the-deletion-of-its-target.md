# Make took a stale or half-made target for up to date

Status: partly fixed

## After an interrupt

**How it showed.** A recipe that appended to its target made it again after Ctrl-C, in 3 runs of 4 while make's node was drained, and the next `make` called the fragment up to date.

**Cause.** Make deletes its targets first, once, and waits for its children afterwards. The signal takes time to reach the recipe. An earlier fix only shortened that time.

**Options.** Make does not tell its shell the target's name.

- *`SHELL='driftline sh --target=$@'`* is exact, but nobody would have it by default.
- *Ask `make -n`.* That runs `$(shell)` and remakes makefiles.
- *Watch what the recipe writes.* Fanotify's modes that report names do not work on NFS in Linux 6.1. The other holds each file open while its event is queued, and NFS then cannot remove the directory.
- *Search the tree for new files.* That cannot tell a recipe's file from an editor's.
- *Take the files that the recipe names or has open.* Chosen. These were only weighed, and none of the others was built.

**Fix.** `driftline sh` first stops the recipe. Of the files that the line or a script in it names, or that it has open for writing, it takes those that were written since the interrupt. A new one is renamed, and an older one
is backdated. Only then does the recipe get the signal, so what its handlers write is left alone. Nothing is deleted, since `gzip` or `sed -i` may have made the only copy just then.

The kernel does not say when a signal was sent, and a starved process learns of it late. So the command notes every 50 ms that none has come, and counts from the last such note.

**That look back harmed sources.** A source that was saved up to 60 ms before the interrupt was renamed or dated 1970, and make then took what depends on it for up to date. A tool that restarts a build at each save would do just that.
Now only a file that the recipe has open for writing, or names after `>`, `-o` or `of=`, is judged from that note. Any other is judged from one tick of the clock after the command has seen the signal.
To judge all files so would miss a recipe that appends in a loop.

**A hang that was not ours.** With ten tests on three cores, the recipe `while :; do echo line >>out; sleep 0.02; done` outlived its interrupt in 8 runs of 138. The first guesses were a race between `fork` and `exec`, and our stop.
But bash 5.2 takes an interrupt for handled if its child then exits normally, as one does that had begun to exit. Without Driftline, on the same cores, it survived 63 of 500 plain interrupts, 71 of 500 that came during a stop,
and none of those 1,000 with a trap. So the test's recipe now has a trap.

## When a paused node wakes

**How it showed.** A recipe's daemon was stopped for 13 s. Make was told of the loss and deleted the target, and the recipe wrote on.

**Fix.** A program runs on a lease of 3.5 s, which its node renews twice a second. When that ends the warden stops it. It goes on only once a report has been saved at the client, which shows that it was not given up.
`SIGSTOP` is used, and not the hold of a move: that gives up on a thread that waits for FUSE, as threads do while their daemon is paused.
The user's signals wait until the lease is granted again. At first they did not, and the warden's `SIGCONT` undid a Ctrl-Z.

## On NFS

**How it showed.** With default options, make's machine kept the old time of a file that a recipe had rewritten, and left what depended on it stale.

**Options.** To require `actimeo=0` would slow every user of the mount. To refresh files one by one takes their names. `drop_caches` is for the whole machine.

**Fix.** Reconfiguring a mount, with no change, drops its unused names, and every later lookup brings fresh attributes. A warden does that before its program starts or arrives, and the caller's node once the stages have exited.
It costs each of the two machines its cached lookups on the shared mounts, once for each recipe.

## Open

- A program that works its target's name out for itself, and opens and closes the file between the interrupt and the stop, is not noticed.
  Expected to fail: `interrupts::nor_is_one_whose_name_the_recipe_works_out_and_that_it_has_closed`.
- Nor is a target that is named only as an argument, if it is written and closed within 10 ms of the command's seeing the signal. No test.
- A source that is saved between the interrupt and the stop is still renamed or backdated. That lasts seconds only if a node is paused or lost.
  Expected to fail: `interrupts::so_is_one_that_is_saved_while_the_interrupt_is_held_up`.
- A parent hears that the lease has stopped its child. On that news `script` stops itself, and stays so. The freezer of cgroups would not show, but not every stage has a cgroup.
  Expected to fail: `interrupts::a_parent_does_not_hear_that_its_child_was_stopped_for_that_pause`.
- If a whole machine is suspended, warden and recipe wake together, and the recipe can write until the warden has run. Only the file server could prevent that. No test.

**Test.** `crates/cli/tests/programs/interrupts.rs`, and under `scripts/test-in-vm`, `make_sees_what_its_recipes_have_rewritten_on_another_node`.
