# SECURITY-612: `egress_port` 65546 delivered to another customer's port 10

**Found by** an independent model tester of the data plane, on Open vSwitch.

**How it showed.** A refused reserve of an Ethernet service was repeated while the destination's reports were late. One attempt was accepted, and its frames left on port 10, which another service held.

**Cause.** The check refused a port above 65,279 only if the view knew it as absent, and passed it while the switch was stale. The egress rule keeps the port in 16 bits of the metadata.

**Fix.** `TrafficMatch.isDeliverablePort` says which numbers a rule can name, whatever the view: up to 65,279 for Ethernet, and no reserved port but LOCAL for IPv4. Another high port of a stale switch gets `STALE_VIEW`.
The egress rule of a stored reservation with such a port drops its packets.

**Other places.** The `in_port` of a two-way service is an egress too, and has the same check. An IPv4 reservation could name FLOOD or NORMAL in the same way, and 65532 became ALL; both are covered. Tenant endpoints compare all 32 bits, so they were bypassed only by the truncation.

**Test.** `HighPortTest` and `HopRuleTest`.

**Cost.** None.
