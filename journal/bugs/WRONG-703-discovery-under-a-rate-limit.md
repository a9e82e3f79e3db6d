# WRONG-703: discovery omitted cables under a packet-in rate limit

**Found by** an independent model tester who compared 0.4.0 with public reports and specifications.

**Symptom.** With `controller_rate_limit=100`, discovery listed 25 to 33 of 48 cables, and skipped no switch.

**Cause.** Each port sent two frames at once, and nothing noticed their loss.

| Option | Why not, or why |
|---|---|
| Pace the sender | The limit is the receiver's, whose frames come from many switches |
| Repeat all frames | The same frames are lost again, or random ones, so no round is known to be the last |
| **Repeat only the frames that have not arrived** | Chosen. Each round that passes a frame makes progress |

**Fix.** The reply to SEND lists the new arrivals, and the coordinator passes their senders on with the next SEND. Two rounds without a new arrival end that.
After 3 s and at least two rounds it ends too, since a client waits 6 s, and `skipped_switches` names the switches at which new frames still arrived.
Controllers of 0.4.0 ignore the lists and answer each SEND, so their switches can still lose cables during an upgrade.

**Failed attempt.** A timeout of 6 s. The simulated client then abandoned and repeated each call.

**Tests.** `LinkProbeTest.discoveryFindsAllCablesUnderAPacketInLimit` and `discoveryNamesTheSwitchesAtWhichFramesStillArrive`.

**Cost.** One more round of 250 ms if no cable is found, and otherwise two. A host's port gets two frames per round.

**Other places.** Link probes are repeated five times. If the limit discards all large ones, `verified_mtu` is too low until the next round, 10 to 60 s later, which errs on the safe side. That is unchanged.
