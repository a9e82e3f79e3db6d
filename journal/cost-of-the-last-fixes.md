# What the fixes since 0.2.0 cost

The last section has the command and the figures.

**Latency.** The median time until `INSTALLED` grew by 426 ms: 400 for the flow cache (WRONG-10), and the rest for the logged confirmation (WRONG-1).
The p99 grew by 640 ms. The probable cause is writes that queue behind another write of their id; that was not confirmed. The median time until the commit is unchanged at a low rate.

**Restoration** took 34% longer at p99, and the whole run 44% longer, with 44% more CPU time. The timed phases have a fixed length, so the run grew in the start or the preload. Neither was traced to a fix.

**Failed attempt.** With 8 controllers and 30,000 switches, `local up` did not finish in 5 of 6 runs, two of 0.2.0 and three of the new build: c6 reset every API connection.
The probable cause is a limit of 20,000 file descriptors, against the connections of owned and standby switches. That was not confirmed, and `local up` did not name it.

**Second measurement.** The paragraphs above describe commit 0f0bbc5, and the manual has fa6da4c. The longer run is the preload: 41 s instead of 11 s.
The commit p99 at 900 writes/s rose from 65 ms on 0f0bbc5 to 232 ms, in all three runs; its median did not change. That is about 10 of 965 samples, and it was not traced to a fix.
The descriptor limit became OUTAGE-47.

**Not measured:** the highest throughput. With 48 controllers there is one run of each build; see OUTAGE-54 and OUTAGE-55.

## The figures, as the manual of 0.3.0 had them

    bin/netquorum topology generate network.json --switches 12000 --seed 13
    bin/netquorum local up --directory cluster --topology network.json --controllers 8 --wan wan.json
    bin/netquorum bench --directory cluster --report report.json --seed 13 --controllers-per-region 1 --skip-audit \
        --preload 80000 --rate 1000 --max-in-flight 200000 --warm-up 5 --fail 10000=busiest-switch \
        --phase name=calm,duration=10 --phase name=failure,duration=8 --phase name=peak,duration=12,rate=20000

Three alternating runs of each build, each in a new cluster. Cells are the median and the range, in ms. No request timed out or got `OVERLOADED`.

| | 0.2.0, commit 40f6dde | Commit 5d0c342 |
|---|---|---|
| Commit p99 at 900 writes/s | 60 (58 to 60) | 60 (59 to 61) |
| Installed p50 at 900 writes/s | 68 (67 to 69) | 493 (493 to 494) |
| Installed p99 at 900 writes/s | 110 (107 to 111) | 564 (555 to 568) |
| Writes/s at 20,000 requests/s | 17,867 | 17,868 |
| Commit p99 at that rate | 299 (260 to 507) | 169 (163 to 244) |
| Installed p50 at that rate | 100 (82 to 105) | 517 (517 to 530) |
| Installed p99 at that rate | 360 (328 to 580) | 640 (633 to 755) |
| Restored p99 for 8,000 reservations | 698 (470 to 738) | 661 (660 to 759) |
| Preload of 80,000 reservations, s | 10 (9 to 10) | 41 (41 to 41) |

Both builds kept up with the offered rate, so this does not compare their highest throughput.
