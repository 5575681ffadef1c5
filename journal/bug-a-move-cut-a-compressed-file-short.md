# A move cut a compressed file short

Status: fixed

**How it showed.** In an independent test of the libraries, a movable Python program appended records to files of `gzip`, `bz2` and `lzma`, and was moved once. One file lacked 60 of 100 records, and two could not be read.

**Cause.** Open files are flushed before a move, but a compressor writes its last bytes only at its close.

**Fix.** The move is refused while a file on disk is open for writing through any wrapper but those of `io`, or through a zip or tar archive. To close it instead could not be undone if the move failed.

**Test.** `python::it_stays_while_it_writes_a_compressed_file`.
