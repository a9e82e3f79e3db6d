# What a large W costs

## Problem

The policy minimized the mean of read and commit latency. With 16 controllers on one machine, against plain majorities, that gave point reads of 5 instead of 31 ms. But
the installed p50 was 127 instead of 102 ms, and restoration with two controllers killed took 555 to 696 ms instead of 188 to 409. Neither cost was in its model.

## Options

| Option | Judgment |
|---|---|
| Never raise W while there are writes | Gives up reads that are ten times faster at 95% reads |
| Always leave a region beyond W | Makes reads wait for their whole region, also at high rates ([policy-stability.md](policy-stability.md)) |
| **Weigh writes, and charge for the risk** | Chosen; only this one was built |

A write waits for W twice, and each wait counts double because it delays the main job. The risk is charged as 300 ms of read latency per second, divided by the
number of live controllers beyond W. Both constants are judgments, not measurements. For scale, one daily failure that holds 14,000 switches and paths for the 0.7 s of
the leases amounts to about 110 ms/s.

## Decisions in `PolicyTest`, with 48 controllers

| Load | Before | After |
|---|---|---|
| 2,000 reads/s and 2,000 writes/s | (43, 6) with a write weight of 1 | (25, 24) |
| 30 reads/s | (47, 2) | (43, 6): five controllers may fail together |
| 240 owner reads/s | (47, 2) | (45, 4) |
| 7,400 reads/s and 400 writes/s | (47, 2) | (47, 2) |

The effect on installation and restoration was not measured on processes. The model still predicts from minimum round trips, so it does not see a
replica that is slow but not stalled.
