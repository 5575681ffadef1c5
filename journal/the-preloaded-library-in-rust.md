# The preloaded library in Rust

**Problem.** The library was the product's only C. It had to stay small, load into programs of any C library, and come from a plain `cargo build`.

**Choice.** `crates/preload` is `no_std`, with no dependencies. `crates/stage/build.rs` has rustc make one object of it, and links that against nothing. The port took 30 kB where the C took 35.

| option | outcome |
| --- | --- |
| A `cdylib` that Cargo builds | Stable Cargo cannot hand it to another crate, and it would name this machine's C library. |
| `--emit=obj` alone | Failed. rustc left `core`'s `memchr` out, and no program loaded. The build now also makes the archive, and proves by a trial link that nothing is missing. |
| `dlsym` for each function at the start, as the C did | It would now be over 200 calls in every process, and glibc before 2.34 may have no `dlsym`, so each function needed a fallback. |
| Look names up in the loader's own tables, at a function's first call | Chosen. It takes no lock, so a signal handler may do it. Tried with glibc 2.17 and 2.36, and musl. |

The code for aarch64 has not been compiled.
