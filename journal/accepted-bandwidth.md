# Accepted bandwidth on an overfull network

On one rings trace the cluster accepted about 98% of sequential admission's bandwidth, against a target of 99%. Release 0.1.0 does the same, and so does
sequential admission itself when concurrent writes are reordered. The cause is the trace generator's feedback, so admission was not changed.

## Method

    bin/netquorum topology generate --shape rings --switches 800 --regions 5 --seed 6 rings.json
    bin/netquorum bench trace --topology rings.json --output feedback --rate 800 --duration 20 --seed 101
    bin/netquorum bench trace --topology scaled.json --output independent --rate 800 --duration 10 --warm-up 2 --seed 7 --bandwidth-mbps 17454

`scaled.json` is `rings.json` with every `capacity_mbps` multiplied by 100, so capacity does not influence the independent trace. 17,454 Mbit/s is the mean
of the feedback trace's reserves. The feedback trace has about 28,700 writes, of which 25% get `NO_CAPACITY` (10% of the timed ones); the independent trace has about 13,950, with 14 to 15%.

Release 0.1.0 and commit a0b828f ran alternately, each time in a new cluster of 4 controllers without WAN delay, at a load average of 32 to 86 on 32 cores.
Every history passes `check`. Each history was also replayed through `SequentialAdmission` in five shuffled orders: every write takes a uniformly random time
between its recorded start and reply, and writes to one id keep their order. All ratios are against sequential admission in order of start.

## Results

| Trace | Build | Cluster, per run | Shuffled sequential admission, mean per run |
|---|---|---|---|
| Feedback | 0.1.0 | 98.00, 97.42, 97.81% | 97.22, 96.60, 96.63% |
| Feedback | a0b828f | 97.86, 97.92, 96.97% | 96.97, 97.02, 96.67% |
| Independent | 0.1.0 | 99.59, 99.51, 99.43% | 99.58, 99.63, 99.56% |
| Independent | a0b828f | 99.87, 99.99, 99.77% | 99.59, 100.08, 99.92% |
| Feedback, preload paced at 1,000/s | a0b828f | 98.69, 98.74% | 98.67, 98.62% |

The builds' means on the feedback trace, 97.74% and 97.58%, differ by less than the runs of either build. Three runs cannot exclude a difference of a few tenths of a point.

## Hypotheses

| Hypothesis | Evidence |
|---|---|
| `OVERLOADED` after deferred refusals | Rejected. In all 14 histories every write ended with success, `NO_CAPACITY`, `NO_PATH` or `NOT_FOUND`. |
| Bandwidth that is not yet freed | Not needed to explain the loss, and not measured separately. The shuffled replay frees bandwidth immediately, and on the feedback trace accepts no more than the cluster. |
| Reordering, with the trace's feedback | Confirmed. The shuffle costs sequential admission about 3 points on the feedback trace, and 0.3 on the independent one. |
| The preload's 1,024 concurrent writes | About half of the loss: pacing the preload and the warm-up raises the ratio to 98.7%. |

`bench trace` resizes and releases only what sequential admission accepted in the trace's order, which favours exactly that order. In the paced histories the
baseline gets no `NOT_FOUND`, and the cluster about 200. Delaying each write there by a random amount of up to 2, 8 or 64 positions leaves sequential admission with
99.6%, 98.8% or 98.0% of its own total. On this trace, 99% therefore requires an order that concurrent clients in several regions do not have.
