# What the fixes since 0.2.0 cost

[The manual](../docs/performance.md#cost-of-the-fixes-since-020) has the command and the figures.

**Latency.** The median time until `INSTALLED` grew by 426 ms: 400 for the flow cache (WRONG-10), and the rest for the logged confirmation (WRONG-1).
The p99 grew by 640 ms. The probable cause is writes that queue behind another write of their id; that was not confirmed. The median time until the commit is unchanged at a low rate.

**Restoration** took 34% longer at p99, and the whole run 44% longer, with 44% more CPU time. The timed phases have a fixed length, so the run grew in the start or the preload. Neither was traced to a fix.

**Failed attempt.** With 8 controllers and 30,000 switches, `local up` did not finish in 5 of 6 runs, two of 0.2.0 and three of the new build: c6 reset every API connection.
The probable cause is a limit of 20,000 file descriptors, against the connections of owned and standby switches. That was not confirmed, and `local up` did not name it.

**Second measurement.** The paragraphs above describe commit 0f0bbc5, and the manual has fa6da4c. The longer run is the preload: 41 s instead of 11 s.
The commit p99 at 900 writes/s rose from 65 ms on 0f0bbc5 to 232 ms, in all three runs; its median did not change. That is about 10 of 965 samples, and it was not traced to a fix.
The descriptor limit became OUTAGE-47.

**Not measured:** the highest throughput. With 48 controllers there is one run of each build; see OUTAGE-54 and OUTAGE-55.
