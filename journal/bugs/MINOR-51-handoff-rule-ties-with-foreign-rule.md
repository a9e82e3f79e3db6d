# MINOR-51: the handoff rule ties with a new foreign rule of priority 0

**Found by** the [tests on Open vSwitch](../switch-test-finds.md). It is not fixed.

**Cause.** OpenFlow has no priority below 0, and version 1.3 announces no added rule. The handoff rule therefore competes with such a rule until the next count of rules.

| Option (compared by reasoning) | Result |
|---|---|
| Write the handoff rule only while the handoff table has rules | The first rule in the documented table would lose its packets for as long instead |
| Count the rules more often | Shortens the loss, at a cost on every switch |
| A flow monitor of Open vSwitch | Would shorten it to a round trip, on that switch only |

**Test.** An expected failure of `UnknownLabelTest`.
