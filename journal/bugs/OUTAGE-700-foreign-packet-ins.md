# OUTAGE-700: the owner received other writers' packet-ins

**Found by** an independent model tester who compared 0.4.0 with public reports and specifications. It is a regression: 0.3.0 subscribed to no packet-in.

**Symptom.** A foreign rule sent ARP to its controller. With 36 Mbit/s of broadcasts and a control connection of 20 Mbit/s, the switch was stale. With 144 against 10, a healthy link became `SUSPECT`, and a reservation left it.

**Cause.** Link probes need the packet-ins of reason `ACTION`, and the cookie was tested only on arrival. Open vSwitch ignores `max_len`, and discards packet-ins, but not replies, from a full queue.

| Option | Why not, or why |
|---|---|
| No verdict on a link while foreign packet-ins arrive | The connection stays full, and a host could hide a failed cable |
| A second connection for packet-ins | It shares the bottleneck, and still loses the probes |
| **A controller id of its own** | Chosen. The switch sends the connection no other packet-in, and other controllers no longer get the probes |

**Fix.** On Open vSwitch, from cluster version 5, the probe and discovery rules use `controller(id=0x4e51)`, and the connection sets that id before its MASTER request (`ControllerIds`).
A connection has one id, so it changes when the rules do. A probe between the two changes is lost and repeated, and a discovery that spans them skips the switch.
At version 4 both stay 0, since an owner of 0.4.0 must receive the probes of the same rules. The bug therefore lasts until `finalize-upgrade`.

**Tests.** `ControllerIdTest` checks both ids through an upgrade and a takeover. The switch model ignores the id, so only Open vSwitch shows its effect; the tests of real switches verify their links through it.

**Cost.** One message per connection of an owner, and one rewrite of each probe rule at the upgrade.

**Other places.** Discovery uses the id too. Standbys already subscribed to no packet-in. Not fixed: OpenFlow 1.3 has no such id, so another switch still sends foreign packet-ins, cut to their `max_len`.
If it discards probes for 3 s, `PortProber` still blames the cable. That was not reproduced, for lack of such a switch.
