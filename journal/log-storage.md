# The layout of the log on disk

## Problem

Recovery must drop a torn tail but never mistake corruption for one, in segments that are preallocated
and reused, where the file size says nothing and old valid records follow the tail.

## Options

| Question | Rejected (by reasoning, not measured) | Chosen |
|---|---|---|
| Unit of checksum | One per entry. Sectors of one unsynced write persist in any order, so a valid entry after an invalid one proves nothing | One per fsync. A later batch proves that the earlier one was durable |
| Old content of a reused file | Zero it again, which doubles the bytes written | A random 64-bit salt per use, which also keeps a payload from imitating a batch |
| Truncation | Edit the segment, which needs its own crash protocol | Start a new segment; the manifest defines the ranges |
| Which files exist | List the directory, which cannot notice a deleted last segment | One atomic manifest, which also holds the vote and the snapshot's checksum |

The manifest costs two fsyncs and a rename per vote and per 8 MiB of log. Its damage invalidates the whole
directory, which peers then repair.

## Wrong guesses

- The empty batch that follows the last real one was first meant to be written without an fsync. The next
  batch could then reach the disk before it, and a plain power loss would look like corruption. It is
  synced, and written only after 250 ms without work so that it stays off the busy path.
- Recovery first wrote `CORRUPT` together with the new segment. If the missing file was the last segment,
  the new file could get its number, and a crash between the two steps left a directory that looked clean.
  The condition is now written first.

## Measurements

One process on a shared 32-core machine (load average 15), 6,000 sequential syncs of 20 entries of
200 bytes, from `append` to the callback, including segment changes:

| Run | p50 | p99 | Maximum |
|---|---|---|---|
| 1 | 276 us | 748 us | 14.9 ms |
| 2 | 253 us | 572 us | 4.0 ms |
| 3 | 253 us | 551 us | 4.2 ms |

A test flips one bit in every byte of every file: each flip is reported or loses nothing. Without the
search for a later batch, that test fails, because synced entries are dropped as a torn tail.
