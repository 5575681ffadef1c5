# Slow clients stop a service for all others

Status: open

**Found by** an independent test of 0.2.0.

**How it shows.** A server under `--port` sends downloads to 300 clients that have stopped reading, with TCP's buffers capped at 64 KiB. A further client is never accepted, and `status` is healthy. With default buffers it did not show.

It depends on timing. The script passed once at 20ddcc4e, so the bug was taken for gone. Later it failed there three times of three, and three times of four at 5ab0fbf3.

**Cause, by reading.** Near its quota the worker's writes are refused as `Overloaded`. Each refusal puts the whole stage to rest anew, its relays try again by timers of their own, and it accepts only while it does not rest.

No fix has been tried. To rest only the stream that was refused should do. There is no test here yet.
