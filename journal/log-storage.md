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

## As built at commit 9f978fd3

### Formats

Integers are big-endian and checksums are CRC32C.

    manifest = "NQMF" version:i32 Manifest checksum:i32      the checksum covers all earlier bytes
    segment  = batch* unused_bytes
    batch    = salt:i64 checksum:i32 total_bytes:i32 first_index:i64 entry*
    entry    = term:i64 payload_bytes:i32 payload            the checksum covers the batch from total_bytes on

`version` is 4 and applies to all files. Directories of versions 1 to 3 (releases 0.1.0 to 0.3.0) have the same layout. They become version 4 when a
controller opens them, and those releases then refuse them. `Manifest` is defined in `controller/src/main/protobuf/storage.proto`.

- **Manifest.** It is written to `manifest.tmp`, synced and renamed, and then the directory is synced.
  Votes, truncations, compactions and new snapshots all take effect through this one step.
- **Ranges.** A segment holds the entries from its first index up to the next segment's. A truncation
  or a restart starts a new segment, so a synced batch is never edited. A closed segment that is less than half full is cut to its used size.
- **Group commit.** A batch is one write and one `fdatasync` for all the entries that queued up during
  the previous one.
- **Recycling.** Segments are 8 MiB plus 32 KiB times the controller id, so that controllers change them at
  different times. They are zero-filled in the background and reused after compaction, with
  at most 16 spares. Each use has a new random salt, so older batches in the file are not recognized.
- **Torn tail or corruption.** A batch starts only after the previous one is durable. An invalid batch
  is therefore corruption if the salt occurs later in the file or the next segment needs its entries,
  and a torn tail otherwise. After 250 ms without work, and at shutdown, an empty batch follows the last one.

An entry of the reservation class holds a block of decisions, which have consecutive sequence numbers. A decision is a list of operations that take
effect together. `BlockWriter.java` lists their fields. Numbers in a block are varints, and hashes take 8 little-endian bytes.

    block    = 0 version first_sequence leader_time_ms decision*
    decision = cause cause_link controller_id has_token [token_id] (tag field*)* 0

New blocks have version 2. Those of version 1, from releases 0.2.0 and 0.3.0, lack the cause and the actor, and their time is ignored.
`leader_time_ms` is the leader's Unix time, and never decreases: after a clock was ahead, it stands still until the clock has caught up.

A controller stops if a committed decision is malformed, would overbook a link, or takes a slot, id, match or label that is in use.

A backup is a gzip stream. New backups have version 4, which earlier releases refuse. Version 1 implies the [first meter id](meter-ids.md#meters) 1.

    backup = "NQB1" version:i32 index:i64 max_epoch:i64 [first_meter_id:i32 from version 2] [lowest_meter_id:i32 from version 3] [bursts in version 3] reservation_snapshot
    bursts = count:i32 (meter_burst_ms:i32 meter_min_burst_kbit:i32)*

`CompatibilityTest` opens a data directory and a backup of each released version, from `cli/src/test/resources/fixtures`.
