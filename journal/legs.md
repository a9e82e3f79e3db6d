# Legs, options and one change of format

## Problem

A record had one list of paths, whose last element was the current one, and one confirmed revision. Two-way services need a second ingress
with its own confirmations, and standby paths need two current paths at once. Priorities, exclusions, tenants, shared segments and a history
each add fields too. Every change of the stored format needs an upgrade with all controllers stopped, so all of them were made at once,
before the features exist.

## Options

| Option | Cost | Result |
|---|---|---|
| One record per leg, linked by slot | A decision changes up to four records, and a listener sees half of a move. The id, the match and the revision are repeated | Rejected on paper |
| Four fixed legs in each record | 6 ints of confirmed revisions, a label and 4 path counts in every record, of which nearly all have one leg | Rejected on paper |
| One flat list of paths, each with a role; further legs and options only where present | 3 ints more in a plain record: the leg flags and the time | Chosen |

The flat list kept every loop over "all paths of a record" correct without a change: labels, bookings, the index and the memory estimate.
The role and a flag for segments share an int with the hop count.

## Rules that were not obvious

- **A leg needs its own active flag.** The first draft derived it from the record's phase. A `DOWN` record whose standby path is not yet
  confirmed as unused, and that gets only a primary path, would then have made its dead standby path current again.
- **Bookings.** One ingress feeds one of its paths at a time, so all paths of a direction, primary or standby, share a link at the largest
  booking. The two directions have different ingresses. If a move reverses a link, the old forward and the new reverse path cross it in the
  same direction at once, so the directions add (`LegsTest.directionsAddOnALinkThatTheMoveReverses`).
- **Old blocks have a time, but it must be ignored.** Blocks of version 1 hold the leader's time, and snapshots of 0.3.0 do not. Using it
  would give one record a `changed_at` on a replica that replays the block, and none on a replica that had it in a snapshot.
- **The cause precedes the operations**, although the leader knows it last. A history is a listener of record changes, and needs the cause
  while they are applied. The writer moves it to the front. It costs 4 bytes per decision, and 12 with a token.
- **The time never decreases**, so a clock that was once far ahead stops `changed_at` until real time has caught up. The alternative,
  following the clock, lets a later change have an earlier time after each change of leader.
- **Default options hash to nothing** in the key of a request, so that a retry across the upgrade finds its outcome.

`changed_at` is RFC 3339 text. `google.protobuf.Timestamp` would need a special case in both JSON codecs, which stream the wire format.

The figures of this change and of the indexes are in [reservation-indexes.md](reservation-indexes.md).
