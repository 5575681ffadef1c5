# What a stage left in its temporary directory was destroyed

Status: partly fixed

**Found by** an independent test of `run`, on nodes that do not share `/tmp`.

| how it showed | cause | fix | test in `temporary::` |
| --- | --- | --- | --- |
| A second `mkdir -p $TMPDIR/old; mv f $TMPDIR/old` gave 125, and the only `f` was gone. | `run` dropped the archive of a line that it failed. | It always unpacks that, and keeps beside its place whatever would replace another's file. | `a_line_that_fails_for_a_name_loses_no_file` |
| A background writer's file stayed half written, and a daemon's later files never came. | Each name was sent once, and `run` then left. | `run`'s second process waits for the last process. What has changed is sent again, and is written into a copy that nobody has touched. | `what_a_daemon_writes_there_later_arrives_too` |
| `TAR_OPTIONS=--exclude=...` dropped files. | `tar` had the caller's environment. | It lacks that variable. | `nor_do_the_callers_options_for_tar` |
| `mv result /tmp/` put the file on another machine. | Only a path below such a directory kept a stage with its caller. | So does the directory itself, also as the working directory. | `a_line_that_names_the_directory_itself_or_works_in_it_has_the_callers` |

A stage dies with its `run`, which a daemon must not. So one that only waits for its daemon goes on without it, and its later files then end with it: `a_daemon_outlives_the_process_that_waits_for_its_files`.

At first the later copy was renamed over the earlier one. A second independent test found that a caller which had that open then wrote to a file without a name.
Test: `a_file_that_comes_again_stays_the_one_that_the_caller_has_open`.

**Open.** That test found these too. Each has a test that is expected to fail.

- All the files are lost, and the line fails, if their archive does not fit in the caller's directory beside them, or under its `ulimit -f`, or if there are some 100,000 names: `files_arrive_if_each_of_them_fits`.
- A name at the top that a daemon removes, such as its lock, stays in the caller's directory: `a_name_that_the_daemon_has_removed_goes_too`.
- A path that the line has printed or linked to names the stage's directory, and leads nowhere: `a_path_that_a_line_has_printed_leads_to_its_file`.

**Cost.** Where `/tmp` is not shared, a line that leaves a daemon takes a second longer, and leaves a process of `run` on the caller's machine. A line such as `sort -T /tmp` runs on that machine.
