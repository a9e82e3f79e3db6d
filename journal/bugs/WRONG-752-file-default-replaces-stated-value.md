# WRONG-752: a file's default replaces the value that an edge states

**Found by** an independent model tester of the operator's tools.

**How it showed.** An edge of "100 Mbps" got the 10,000 of the GraphML key `capacity_mbps`, and took 5,000 Mbit/s.

**Cause.** Defaults were applied by key, and the standard key overrides all others.

**Fix.** A default applies only if the element states no value of that quantity. A distance counts as a delay.

**Failed attempt.** The first fix also treated all keys of a GraphML list as one value, which dropped a default risk group. An independent model tester found that.

**Test.** `PartialFileTest.defaultDoesNotReplaceAValueUnderAnotherKey`.

**Cost.** None.
