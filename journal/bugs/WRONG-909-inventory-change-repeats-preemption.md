# WRONG-909: an unrelated inventory change made a preemption interrupt its victim twice

**Found by** an independent model tester of the clients and tools.

**How it showed.** An operator changed a tenant while a reserve waited for its victim. The victim was restored and preempted again, and the winner waited twice. Repeated changes kept it from succeeding.

**Cause.** A first attempt must have searched the newest inventory, since a change may have preceded the request. The winner was tested for that again after its hold, and was refused just as its hold ended.

**Fix.** A preemption starts only after that test, so every later change is concurrent with the request. Its route is checked against the new inventory, as that of a second attempt is.

**Test.** `PreemptionPlanningTest.inventoryChangeDuringAHoldDoesNotRepeatThePreemption`. Its case of a resize on its own path passed before too. **Cost.** None.
