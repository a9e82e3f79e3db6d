# The evidence of revalidation under faults

**Question.** Does a packet take an old rule after `INSTALLED` or `confirmed: true`, or does a confirmation hang, when a fault interrupts the [sequence of signals](revalidation-evidence.md)?

**Method.** Three controllers and two daemons of Open vSwitch 3.1 with the userspace datapath, on four shared cores. Six to 64 clients reserve and release on one ingress.
Each sends a packet before a write, which caches the old rule, and one right after the reply. A packet of another reservation on the same ports then shows that the switch has processed it.

| Trial | Result |
|---|---|
| Control: `flow_cache_lag_ms` 0 with 20,000 cached flows | A packet passed after 29 of 45 releases, and was lost after 20 of 49 reserves |
| Up to 20,000 cached flows, with rounds of 0.05 to 3.3 s; killed and paused controllers, and reconnects | No stale packet. A write took about three rounds |
| 64 clients; `max_rules` 40; a full table 0; room for 0, 1, 2 or 5 sentinels; deleted sentinels; a round trip of 30 ms | No stale packet |
| A killed or paused daemon; a restart with `flow-restore-wait` and restored rules; deletion of all rules | No packet after a confirmed release. Four were lost around the kills, probably because the daemon was dead |

Writes completed again after every fault.

**A wrong guess.** Eight packets passed after a release around a reconnect. The client had got `confirmed: false`, repeated the release without a `request_id`, and taken `NOT_FOUND` for a confirmation, which it is not.

## Open: sentinels that never mature (MINOR-60)

A deleted sentinel is added again at once, and is usable after 1 s. With deletions every 0.35 to 1.05 s, and then faster, writes waited for 9 and 16 s in two runs. With deletions every 1.5 to 4.5 s, the longest write took 1.4 s.
The pool counts as available, so no timer takes over, and no request times out, so nothing is logged. Confirmations resumed when the deletions ended.
A timer would confirm without evidence; a problem in `status` would be the better remedy, and is not built.
