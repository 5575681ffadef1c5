"""Prints the package's copy of the protocol's numbers, for a test to compare with the node's."""

from driftline import Cause
from driftline._wire import Kind

for kind in Kind:
    print(kind.name.title().replace("_", ""), kind.value)
for cause in Cause:
    print(cause.name.title().replace("_", ""), cause.value, cause.errno)
