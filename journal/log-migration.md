# Commands of release 0.1.0 in a log of decisions

## Problem

A cluster of 0.1.0 that is stopped or killed has commands after its snapshots. Some are committed, some are not, and each controller has other ones. Clients have received
the outcomes of the committed ones, so a replay must give the same outcomes, slots and labels.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Require a snapshot before the upgrade | A killed cluster has none |
| Rewrite each controller's entries as blocks at its first start | It rewrites durable files, which must be atomic across a crash, and still needs the old rules |
| Pass the commands to admission's rules, with a version field | Three rules already depended on that field, and each new feature would risk changing an old outcome |
| Keep the entries, and decide each with a frozen copy of the old rules when it is applied | Chosen. Consensus and storage need no change. The 230 lines write ordinary operations, so the one applier checks them |

The replay still shares the checks of inventory changes, the choice of free slots and labels, and the capacity of the request history with the current code. `LegacyReplayTest` guards those.

## Evidence

`RecordCommands.java` applies random commands to the state machine of the release, and records them with its snapshots. They include duplicates, stale revisions, refusals, restorations
and removals. The replay must reach equal records, labels, inventory and request history. The test suite has 5,000 commands. A run with 18 million, in which the history
evicted outcomes and 895,000 retries expired, was equal too. Neither recording contains `LABELS_EXHAUSTED`, or the refusal of a link whose port is still in use.

Five controllers of the release, with WAN delays, were killed 30 ms apart at 1,000 requests/s and started with the new version, while `bench` continued. Their logs ended at
9,555, 24,646, 24,691, 24,698 and 24,707. The first had been upgraded 8 s earlier; meanwhile both sides named the protocol version as the reason for refusing each other.
`check` found no violation of P1 to P4 in 44,538 calls, and the final rules and bookings matched. It reported seven rules that were written after their installation. Their times fit
the first takeover, which overwrites the rules of 0.1.0 in place, and `check` does not know about that conversion.

Wrong guess: that the emulator of the release could stay for this test. It refuses the `set_queue` action, so in a first run no path was installed after the upgrade. No write was lost in that run either.

## As built at commit 9f978fd3

### Logs of release 0.1.0

Release 0.1.0 logged commands, which every controller decided when it applied them. These entries stay in the log, committed or not, until a snapshot replaces them.
The `migration` package decides each one by the rules of that release, and applies the result as a decision whose sequence number is the entry's log index.
Existing revisions therefore keep their values, and new ones are higher.
