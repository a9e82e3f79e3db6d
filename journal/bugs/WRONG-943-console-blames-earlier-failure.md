# WRONG-943: the web page lists the victims of a later failure under an earlier one

**Found by** an independent model tester of the clients and tools, in Chromium. It is a remainder of WRONG-712.

**How it showed.** A failure said "1 moved", and its table listed ten reservations that were created after the repair. A later failure of another link had moved them.

**Cause.** The table ended only at the next failure of the same link, and accepted every path that had left the link.

**Fix.** One failure lists only the events that name its link, which are those that `LINK_FAILED` counts.

**Other places.**
- The table of preemptions ended 10 s after the last such event, so it included those of the later failure. It now ends 10 s after the failure's own last hit.
- The row of a removed link lists a reservation that an earlier removal had released. That is unchanged: its heading is "Changed by the operator", for the link at any time, and the events of a removal's detours name no link.

**Test.** `WebPageIncidentTest.failureListsNoVictimsOfALaterFailureOfAnotherLink`, in Chromium.

**Cost.** Finding the last hit takes up to 10 requests instead of 1.
