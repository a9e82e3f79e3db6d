# OUTAGE-54: overload lowers the throughput of 48 controllers more than in 0.2.0

**Found by** a model developer, with `benchmarks/failure-scenario overload --overload-rate 40000` after the first three scenarios.

**How it shows.** Successful writes fell from 4,168/s to 1,623/s during the overload. Release 0.2.0 made 11,019/s and 15,255/s on the same machine, but had 43,918 unknown outcomes against 2,763.
That is one run of each build. The history passed `check`, and no request failed from 15 s after the overload.

**Cause.** Not confirmed. 712,282 requests got `OVERLOADED`, but the controllers counted no refused reserve. So the Java client's `CallQueue`, from the fixes of OUTAGE-1 and OUTAGE-46, probably shed them unsent.
Its window may be too small for writes that wait 400 ms for the flow cache. With 8 controllers, the same build keeps up with 20,000 requests/s.

**Fix.** Not reached.

**Test.** None in CI. The scenario misses two expectations.
