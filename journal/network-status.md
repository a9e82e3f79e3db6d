# Failed links and switches in the status

## Problem

With a link down or a switch dead, `status` said "no problems", and no metric or log line changed. It counted only stale links, and a link
that is freshly reported as down is not stale. Problems of a switch were known only to the controllers that it was connected to.

## Options

| Option | Result |
|---|---|
| Log each link event where it is applied | Not built: a storm has 40,000 events/s, on the thread that keeps the view fresh |
| Ask all controllers for their problems at each `status` | Not built: it needs a deadline, and fails during the partitions in which it is needed |
| Scan the local view, and carry switch conditions in the feeds (chosen) | Every controller already holds every link state. A scan runs only if the view's change counter has moved |

The log compares two scans a second apart, so it has at most five lines per second, and misses an outage that ends between them.
A line names 10 elements, and the metrics 100 per kind of fault.

## Counts before the log is applied

Omitting the counts from the reply would have been the most direct, but programs that poll `switch_count` during a start would fail on
the missing key. The reply has `caught_up` instead; the CLI prints "unknown", and the metrics are NaN.

## A wrong first version

The inventory's new fields were first declared with proto3's `optional`. The protoc in Debian 12's grpcio-tools rejects that keyword, so
the audit and the Python example could no longer compile the schema. A `oneof` with one field has the same wire format.
