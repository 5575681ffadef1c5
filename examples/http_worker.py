"""Serves HTTP/1.1 on stdin and stdout, and knows nothing of Driftline.

    driftline serve --listen 127.0.0.1:8080 --churn 5 -- python3 examples/http_worker.py
    curl 127.0.0.1:8080/hello 127.0.0.1:8080/hello    # counts the requests of one connection
    curl 127.0.0.1:8080/blocks/1000 | wc -c           # 1,000 numbered blocks of 1 MB
"""

import sys

BLOCK_BYTES = 1_000_000


def respond(size, parts):
    sys.stdout.buffer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size)
    for part in parts:
        sys.stdout.buffer.write(part)
    sys.stdout.buffer.flush()


def serve():
    for count, request in enumerate(sys.stdin.buffer, 1):
        while sys.stdin.buffer.readline().strip():
            pass
        path = request.split()[1]
        if path.startswith(b"/blocks/"):
            blocks = int(path.removeprefix(b"/blocks/"))
            respond(blocks * BLOCK_BYTES, (b"%09d\n" % n * (BLOCK_BYTES // 10) for n in range(blocks)))
        else:
            body = b"request %d\n" % count
            respond(len(body), [body])


try:
    serve()
except ConnectionError:
    sys.stdout = None  # The client has left, and there is nobody to flush to.
