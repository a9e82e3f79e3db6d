# WRONG-422: the web page reads a tenant's reduced status as a full one

**Found by** opening the page in Chromium with the token of a named tenant, and then with an operator's.

**How it showed.** The header was a green "ready" while the operator's said "2 problems". The healthy controller was red and "unconfirmed", in "term 0".
By reading, a reservation was also green while the view was stale, since the view's age read as 0.

**Cause.** The status of a named tenant has only the readiness, and JSON replies include default values. The page ignored `readiness_only`.

**Fix.** The page shows such a token no totals or controllers, and says that problems and faults are unknown. Sending the view's age would let it show green reservations, but tells a tenant of the faults of switches that it does not use.

**Test.** `ConsoleTest.tenantSeesNoHealthThatItsStatusOmits`.
