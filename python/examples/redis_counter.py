"""Appends 1, 2, 3... to the Redis list `numbers` until the key `stop` exists. Move it as you like:
it keeps its one connection.

    driftline door out --allow 127.0.0.1:6379
    python3 redis_counter.py out 127.0.0.1:6379 &
    driftline ps
    driftline move ID
"""

import sys

import driftline


class Counter(driftline.Movable):
    def __init__(self, node):
        host, port = sys.argv[2].rsplit(":", 1)
        self.redis = node.dial(sys.argv[1], (host, port))
        self.count = 0

    def step(self, node):
        self.count += 1
        self.redis.write(b"RPUSH numbers %d\r\nEXISTS stop\r\n" % self.count)
        length, stop = self.redis.readline(), self.redis.readline()
        assert length == b":%d\r\n" % self.count, f"the list has {length} items"
        return stop == b":0\r\n"


driftline.run(Counter)
