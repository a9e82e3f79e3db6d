# WRONG-756: nested access ports, limits and risk groups are ignored

**Found by** an independent model tester of the operator's tools.

**How it showed.** Under `properties` they loaded without a message, and 5,000 Mbit/s were admitted toward a port of 100.

**Cause.** The patterns for unread keys were anchored at the start of the key.

**Fix.** They match at any depth.

**Test.** `PartialFileTest.limitOrRiskGroupUnderAnotherKeyIsRefused`.

**Cost.** None.
