# A move scrambled listings and walks of `$TMPDIR`

Status: fixed

**How it showed.** `os.scandir` of 5,000 files gave 3,978 different ones, and `find -xdev` 1,000 of 10,000, both with status 0. `cp` and `rm -r` failed if a move fell between two of their looks at a file.

**Cause.** The target makes `$TMPDIR` anew: in another order, on another device, and with other inode numbers for the files that are not open.

**Fix.** Every file and directory there gets its old inode number (`warden/inodes.rs`). No device number can be chosen, so the preloaded library shows the first node's, for shared paths too. A stage stays while it has a directory of `$TMPDIR` open, or has files there and a program that the library does not reach. Any other open directory must have the same numbers on the target, and be at an end of its listing unless it is shared.

**Test.** `state::a_listing_of_tmpdir_is_not_scrambled`, `state::files_in_tmpdir_keep_their_device_and_inode_numbers_and_odd_names`, `state::a_program_that_would_see_its_tmpdir_on_another_device_stays`, `files::a_walk_through_a_copy_does_not_go_on_in_another_copy`.

**Cost.** Those refusals, which keep a static or Go program with temporary files where it is, as they do a stage that has made a million and keeps one. Stages with `--buffered-writes` now have the library too. The tunnel has one more kind of part.
