# WRONG-23: web page shows false health

**Found by** an independent model tester of the web page.

**How it shows.** The web page omits a reservation's faults, shows old health as current, and can hide its token form after a wrong token.

**Cause,** as reported; no patch has confirmed it. `console.js` never reads `faults`. Not traced: a paused leader stays "ready" for 8.5 s; the age chart has no gap for an outage; the token form stays hidden after a mistyped token; a late reply replaces the selected reservation.

**Fix.** Not reached.

**Test.** `known-issues/run WRONG-23` is an expected failure. It covers one case.
