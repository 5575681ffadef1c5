# Protection keys kept Node.js from moving

Status: fixed

**Found by** an independent test of `run`. On a processor with protection keys, Node.js 20 never moved, even while it slept. `9078b33a` moved it.

**Cause.** V8 allocates a key as it starts, and gives it to the code of WebAssembly. A twin declines that, and CRIU drops the key and the memory's marks. `9078b33a` let that pass in silence. The comparison after CRIU then began to refuse it.

**Fix.** After CRIU, the target allocates the same keys, marks the same memory, and gives each thread its rights (`twin/state/keys.rs`). If it cannot, as on a processor without keys, the move is refused.

To overlook a key that marks no memory would not do: V8 marks memory with it later.

**Test.** `carried::protection_keys_keep_their_numbers_their_memory_and_each_threads_rights`, which failed without the fix.

**Cost.** One more reading of `smaps` on each side, for a process that has a key. It still goes by CRIU, and not by a twin.
