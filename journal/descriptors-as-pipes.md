# Making a FUSE file pass for a pipe

Date: 2027-01-04. Commits: `b59d488`. Numbers: `cargo test -p driftline --test programs descriptors::`.

`cp` of a sparse file to a stage's stdout delivered 1 MiB of 5 and exited 0, and `tail -f f | head -1` never ended. A differential test
against kernel pipes (`cargo test -p driftline --test programs descriptors::`) then found more of the kind: `git hash-object --stdin` printed the
hash of an empty file for a shared input, and exited 0. All have one cause. `fstat` says "regular file", and programs believe it.

## Options

- **A descriptor of another type.** A FUSE inode that claims to be a FIFO becomes a kernel pipe, whose writes cannot be held. A CUSE device would be a
  character device, which by our reading CRIU does not dump. Neither was built.
- **Refuse what a pipe refuses, and serve `poll`.** Necessary, and built. It makes `cp` fail loudly, but cannot end `tail -f`: GNU tail polls its output
  only if `fstat` has called that a FIFO.
- **`SIGPIPE` as soon as the reader goes.** It would kill `{ echo x; sleep 1; touch done; } | head -1`, which a pipe lets finish. Not built.
- **Intercept `fstat` with seccomp or ptrace.** CRIU without privilege refuses a process with a filter, and cannot seize one that is traced. Not built.
- **Preload a library that changes `fstat`'s answer.** Built, on top of the second. It carries no bytes and holds no state, so a program that it misses
  is no worse off than without it. The tests run each case both with and without it.

## The size of an input

At size 0 the kernel answers `splice` and `sendfile` with 0, the end of the input, without asking us. So an input now claims to be huge, and refuses the
reads by which the kernel would fill its page cache. Our first size, `i64::MAX`, was a wrong guess: `wc -c` printed 0 and exited 0, since it reads only a
file whose size is a whole number of pages. It is now 2^62.

## `O_NONBLOCK`

A strict write must wait for its round trip even so. It is made with a timeout of zero, which fails only if the stream has no room or the reader cannot
take it now. As that can also happen while a reader moves, the first 64 KiB of a stream are never refused: no pipe would refuse them.
