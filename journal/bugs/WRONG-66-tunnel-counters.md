# WRONG-66: the load of tunnel and patch links was wrong

**Found by** an independent model tester. On a VXLAN link of Open vSwitch 3.1, a constant 8 Mbit/s read as 0 or up to 81, with an age under 220 ms.

**First cause.** A tunnel or patch port has no device counters. It gets the bytes of cached flows when the revalidators run, every 500 ms, and the owner divided by about 120 ms.

| Option | Why not |
|---|---|
| Average over several seconds | The rate is right, but the counters are up to 500 ms older than labelled |
| Date each reading by the last change of the counter | BFD changes it in between, an idle link could never be fresh, and the switches of a wide read are never fresh together |
| Tell operators to set `max-revalidator` | Its minimum is 100 ms, and the controller cannot see it |
| **Cause a revalidation** | Chosen. Any flow-mod does, even the deletion of an absent rule |

The counters are read 20 ms after the flow-mod. Their age starts at the *previous* flow-mod, which holds even if a revalidation takes a whole poll period; earlier measurements gave up to 48 ms for 16,000 cached flows and 266 ms for 64,000.
Rule changes cause further revalidations, so the rate is a mean over up to 8 readings. Such ports are recognized by being up without a speed.

**Wrong guess.** That this was the only cause. A patch port was then right, but the tunnel read as a steady 16.4 Mbit/s. Without any load read, the sending port had counted 10,044 packets where the rule had 4,981
and the receiving port 4,970: the userspace datapath counts each packet into a tunnel twice.

| Option | Why not |
|---|---|
| Halve it | OpenFlow names neither the datapath nor the port's type |
| Halve it while every packet count rises by an even number | A guess that is wrong for the first readings |
| Sum the counters of the rules with that output | They vanish with their rules, and omit `NORMAL` |
| **Use the receiving port's counter** | Chosen. A sample names its virtual ports, and the reader then also asks for the far switch |

**Result.** The VXLAN link reads as a median of 8.0 and at most 8.2 Mbit/s in 60 reads, with ages up to 379 ms.

**Tests.** `LoadViewTest`, and `UserspaceDatapathTest.constantTrafficOnAPatchPortReadsAsItsRate` with real packets.

**Cost.** Such a switch revalidates 6 to 8 times a second while it is read. A read that needs a far switch takes one more attempt. Each sample carries 4 more bytes per port.
The rate omits what the tunnel loses. Above about 30,000 cached flows the age can be too low, since nothing shows the end of a revalidation.

## The end of a revalidation

The age above assumed that a round ends within one poll period. The [evidence for confirmations](../revalidation-evidence.md) shows a complete round that began after a flow-mod, and such a round has credited every earlier packet.
A poll therefore waits for the same `FlowCache` as a confirmation, and its age starts at its own flow-mod. The timer of 20 ms is gone.

| Option | Why not, or why |
|---|---|
| Read at once, and date by the last completed evidence | Adds a poll period to the age of every switch, and the first reading has no age |
| One refresh at a time | With rounds of 100 ms a reading is 200 ms old and the next follows 200 ms later, which is too late for a reader |
| **Overlapping refreshes, each followed by a reading** | Chosen. The age is two or three rounds, and a reading follows each round |

**Test.** `RevalidationEvidenceTest.countersOfVirtualPortsAreNoNewerThanTheStartOfACompleteRound`, with rounds of 5.5, 180 and 900 ms.

**Cost.** A polled switch uses about 16 sentinels a second. A switch that is too slow for the age bound now gets `STALE_VIEW`, where it got a false age.
