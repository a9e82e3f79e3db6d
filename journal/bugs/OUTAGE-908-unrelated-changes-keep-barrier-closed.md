# OUTAGE-908: one waiting high priority stopped the restoration of all lower ones

**Found by** an independent model tester of the limits. It was a regression, and never released.

**How it showed.** Priority 0 waited for slow victims. In another part of the network, 1,000 paths of priority 4 with a free detour stayed broken for that whole wait, if a client released 20 of them per second.
In random runs with eight priorities, thousands of broken paths stayed queued for 14 to 19 s.

**Cause.** `PriorityBarrier` opens when the priority that it waits for makes no progress. But it took the end of any pending record's wait for progress, also that of a blocked one.

**Fix.** Only a record of the highest pending priority restarts the timeout.

**Test.** `RestorationSchedulingTest.waitingWinnerDelaysLowerPrioritiesOnlyBriefly`. **Cost.** None.

**What remains.** The priorities are restored one after another, with one commit each. With 48 controllers on 8 saturated cores, eight priorities took 7.1 s and one took 1.7 s. That is the price of the promised order.
