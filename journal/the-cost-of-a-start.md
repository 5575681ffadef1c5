# What a start costs

**Problem.** `run true` took about 50 ms. The targets are 10 ms, and 500 recipes a second from one caller. Neither is met.

## One start, traced

`strace -f` of three nodes and one `run true`, in the test profile on a crowded machine, so only the order and the shares mean anything. The whole took 234 ms.

| step | ms |
| --- | ---: |
| The client starts, and parses its arguments twice | 13 |
| `bash -n` checks the line | 23 |
| It forks, joins a node, makes its streams and its plan, and launches the stage | 74 |
| The node starts the warden, which parses its arguments twice and makes the namespaces | 24 |
| The warden mounts its tmpfs and three FUSE files, and installs the library | 37 |
| The cgroup, the filter and the adopter | 17 |
| `bash -c true` | 14 |
| The exit is reported, and the client's two processes end | 32 |

**Wrong guess.** The teardown of the namespaces is not on the path: the client's worker exits before the init has. The client, before any node starts anything, is nearly half of the time.
The floor is four `exec`s in a row (the client, the warden, the adopter and bash), and the round trips of the streams. It was not measured.

## What was removed

| change | processor time of the client, with the step | without |
| --- | ---: | ---: |
| No `bash -n` for a pipeline of simple commands | 43.0 ms | 39.3 ms |
| No compiling of the pattern for variables, if the line has no `$` | 42.6 ms | 38.7 ms |
| No second parse of the arguments, for a command that has no configuration file. The warden is spared it too. | 41.2 ms | 38.7 ms |

Each is the median of 25 runs of one binary, in turn, on two lines of which only one takes the step: `true;` and `true`, `true '$x'` and `true x`, `true node` and `true x`.
The load average was over 200 on 32 cores. Wall times ran from 94 to 426 ms, and showed no difference.

## Not tried

A spare warden that has made its namespaces ahead, for the node's latest user; making the client's streams in one round trip; and not asking for loads where the answer is unused.
