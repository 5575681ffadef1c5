# A stage kept an old `/etc/hosts`

Status: partly fixed

**Found by** an independent test of `run` and make.

**How it showed.** After a name was pointed at another server, a running stage went on connecting to the old one. After `sed -i`, it could not look up its own host name.

**Cause.** A stage has a copy of the file with its own name added, which was made once. The kernel unmounts that if the file under it is replaced.

**Fix.** The warden looks twice a second, and renews the copy or mounts it again.

**Test.** `hosts::a_stage_follows_changes_of_its_machines_hosts_file_and_still_moves`, which fails without the fix.

**Cost.** Two `stat`s for each look.

**Open.** A change takes up to a second to show: `hosts::it_does_at_once` is expected to fail. No copy can be exact, and nothing can keep a mount on a file that is replaced.
If the file is renamed and a link to it takes its place, the warden takes its own mount for the program's. No fix has been tried. Expected to fail: `hosts::a_stage_moves_after_that_file_has_become_a_link`.

## Renewing it on demand

No copy can be exact by itself, but it need be only when it is read. The preloaded library now asks the warden to look before each lookup of a name, and before an `open` of that path, by a call that the filter reports.
`hosts::it_does_at_once` and `so_do_its_lookups` both fail at c7121f03. Each lookup costs one round trip to the warden. A static program still depends on the look by the clock.
