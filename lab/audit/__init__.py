"""An audit of a real cluster from the outside, which shares no code with the project's own checker.

`scripts/audit` runs it, and journal/audit.md lists what it holds the cluster to.
"""
