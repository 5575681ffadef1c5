# The preloaded library took other libraries' names

Status: fixed

**Found by** an independent test of `run` and make.

**How it showed.** A shared library with a variable called `times` crashed. A program built for an old glibc got the new `pthread_kill`, and hung.

**Cause.** The library exported some 270 names, nearly all without a version. The loader gives such a name to everybody who asks for it, whatever they meant.

**Fix.** Some 200 went with [the joining of stdio](bug-joined-stdio-lost-output.md). `crates/preload/exports.txt` lists the rest, each under glibc's own versions of that one function.
A reference to glibc names a version, and a reference to a library's own symbol does not.

| option | outcome |
| --- | --- |
| Default versions | Not built. glibc gives a name's only default to those who name no version. |
| Hidden versions only | Not built. musl ignores them, so its programs would lose the library. |
| Choose at load time, by an indirect function | Not built. Other libraries are relocated before this one, and musl has none. |
| Hidden versions, and two defaults | Chosen. musl takes the first default, and glibc takes neither. No linker makes that, so the build sets the bit. |

`dlsym` names no version either, and the tests that call `syscall` and `clock` through `ctypes` failed. So the library stands in front of that too.
The `stat` family, but for `stat` itself, and `clock_gettime` keep one default, for sanitizers and other preloaded libraries.
musl has no versions. Under it the library's constructor looks for its names in the other libraries, and redoes the relocations of any that it finds: `preload::so_it_does_under_musl` and `and_to_its_program`.
An independent test found that a library which only wraps a call then bypassed this one. So one that uses `dlsym` is left alone: `but_it_stays_in_front_of_one_that_only_wraps_a_call`. Expected to fail: `a_musl_library_that_uses_dlsym_keeps_its_names_too`.
A library that comes by `dlopen` is not mended. musl's own names come before its ones anyway.

**Test.** `preload::it_leaves_a_library_its_own_names`, `it_gives_an_old_program_the_old_version_of_a_call` and `it_exports_only_what_glibc_does_and_each_name_under_a_version`. Each fails at 9078b33a.

**Cost.** A sanitizer, or a library that is preloaded in front of this one, gets glibc's own `open` and `stat`. An independent test found that a sanitized program so saw a stream as a file, so the warden now corrects that as for a static one.

## No more guessing who wraps

That a library uses `dlsym` said nothing about whether its `times` is a wrapper. Now every library under musl gets its names back, and so comes first. A wrapper that asks for `RTLD_NEXT` is given this library's function, which goes on to the C library's.
Both orders then work, and nothing need be guessed. `but_one_that_only_wraps_a_call_does_not_bypass_it` replaces the test that asked who comes first: it checks that both functions have run.
If two libraries wrap one call, they bypass this one, since `dlsym` does not tell it who asks.
