# WRONG-58: the web page showed a stale switch's reservations as healthy

**Found by** a model developer, from a lead of an earlier test. With a paused Open vSwitch, a reservation lost its faults three times, for 0.4 to 1.2 s: before the switch counted as unreachable, and at each change of its owner.

**Cause.** A stale switch has no faults, as documented, and the page showed every `INSTALLED` reservation without faults in green until its next poll.

**Fix.** The page reads the status together with the reservations. Unless the controller is ready and its view is fresh, the label says "faults unknown" and is not green.

**Test.** `WebPageTest.reservationIsGreenOnlyWhileTheViewIsFresh` fails without the fix.

**Cost.** Two more status reads per poll. One stale switch affects the labels of all reservations.

**Limit.** The two reads are concurrent but not atomic, so a change of freshness in the milliseconds between them is missed for one poll.
