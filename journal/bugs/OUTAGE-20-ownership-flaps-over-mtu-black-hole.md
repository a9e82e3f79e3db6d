# OUTAGE-20: ownership flaps over mtu black hole

**Found by** an independent model tester of earlier bug reports.

**How it showed.** An MTU black hole between a switch and one controller changes its owner endlessly.

**Cause.** Small packets keep an idle connection alive, and `AssignmentPlanner.rebalanceOwners` returned the switch at once to the owner that had lost it.

**Fix.** `OwnerBackoffs` counts these losses per switch and controller. From the second on, that controller is chosen last and gets nothing by rebalancing, for a time that doubles.
Failover uses it too, since two such controllers would otherwise pass the switch between them.

**Test.** `AssignmentPlannerTest.switchDoesNotKeepReturningToControllersThatLoseItsConnection`, which had 170 epochs without the backoff. The original script has 3 changes of owner.

**Cost.** After two lost connections within 10 minutes, a switch stays for a minute or more with an owner that may be in another region. The faulty controller is still tried again after each backoff,
since only owning the switch tests the path.
