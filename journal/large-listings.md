# Listings and backups of 200,000 reservations

`benchmarks/time-interfaces` showed 1.9 s for a listing by gRPC, 2.5 s by HTTP, 4.1 and 5.4 s by the CLI, and 1.7 s for a backup.
The figures below are milliseconds, with one controller, 3,000 disconnected switches and 199,938 reservations. The
controller and the client shared 4 cores of a busy machine. The JSON has 118 MB.

## Profile

| Part | CPU time per listing |
|---|---|
| Decoding records on the log thread | 33, or 1.6 per page of 10,000 |
| Building messages | 90 |
| Serializing and sending them, on the API's event loop | 310 |
| Garbage collection in the controller | 250 |
| JSON by protobuf's reflection | 900 |
| Garbage collection in the CLI, which kept all messages | 700 to 1,000 |

The log thread was not the problem, and is unchanged. Nearly half of the gRPC figure is Python's decoding: 2,000 with it and
1,120 without. Compression was four fifths of a backup.

## Controller

Three alternating restarts, with the median of three calls after each:

| Change | Call | Before | After |
|---|---|---|---|
| gzip level 1; the file grows from 12.85 to 12.99 MB | Backup | 2,773, 1,628, 1,680 | 946, 945, 975 |
| `EncodedPage`: each reservation is serialized at once on a background thread | gRPC, not decoded | 1,087, 906, 1,071 | 968, 932, 928 |
| That, and `JsonTranscoder`: JSON from the wire format | HTTP | 2,528, 2,689, 2,050 | 3,164, 2,198, 2,133 |

The HTTP calls came first after each restart, and one of the three always took 4.4 to 6.5 s, so that row shows no gain. The
third calls took 2,528, 2,689 and 1,894 before, and 1,969, 1,472 and 1,738 after. On a warm controller, not alternated, the median of five went from 1,839 to 1,505,
and the CPU time of the JSON from 900 to 420.

Wrong guess: `EncodedPage` would remove most garbage collection. It rose to 355 in the one profile, which included a full
collection and heap growth; a page's decoded records and bytes still survive a young collection. It is kept because it halves the time on the
event loop (310 to 140), which other calls share.

Not built: writing the wire format straight from the records' int arrays. It would avoid most of the remaining encoding (360)
and garbage, but would be a second encoder of reservations.

## CLI

The client now requests the next page before it consumes the current one. `list` keeps one string or byte array per reservation, and
prints in pieces. These were measured together, as the median (range) of three alternating runs against the new controller; the output is identical.

| Command | Before | After | With transparent huge pages (not kept) |
|---|---|---|---|
| `list` | 3,779 (3,713-3,822) | 2,735 (2,407-2,779) | 4,315 |
| `list --json` | 4,410 (3,797-6,622) | 3,109 (2,870-3,180) | 4,522 |

"Before" already has the [faster start-up](cli-startup.md).

## Watch snapshot

A snapshot took 1.6 to 2.7 s without decoding, for about 750 of CPU time outside the collector. The likely cause of the rest is the feed's
10 ms sleep whenever the stream is not ready, before each of 100 messages. It was not changed here.
