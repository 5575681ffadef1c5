# A garbage collection made a Python call fail, and lost good streams

Status: fixed

**How it showed.** On Python 3.12, a program that ended normally had its streams lost, and printed `RuntimeError: OrderedDict mutated during iteration`. A drop, or the first call after one, could fail in the same way.

**Cause.** The library keeps the collector's latest phase as the last key of an ordered dictionary, and read it with `next(reversed(...))`. From 3.12 on a collection can come between those two calls,
and on any version another thread's can.

**Fix.** The dictionary is compared with a fixed one, which is a single step.

**Test.** "a drop between collections", among the clean ends of `python/tests/test_endings.py`.

**Cost.** None.
