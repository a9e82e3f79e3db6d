# Resizes refill the meter

**Problem.** Open vSwitch fills a meter's bucket at each modification, and OpenFlow has no flag against that. A smaller burst only shrinks the
effect: at 600 kbit, 100 resizes per second would still admit 60 Mbit/s more than was booked.

| Option | Result |
|---|---|
| One meter per rate, and change the rule | Not built. The idle meter fills too |
| A lower rate or burst for a while | Not built. Restoring it is another refill, and conforming packets are dropped meanwhile |
| A minimum interval between changes | Not built. An excess of 10% at 1 Mbit/s needs 6 s |
| **Count the refills, and keep the lower rate before an increase until they are repaid** | Chosen. The increase is not `INSTALLED` until then, so no promised packet is dropped |

A sender offered 10 Mbit/s to a reservation that alternated between 2 and 3 Mbit/s, on userspace Open vSwitch 3.1, once per cell.

| Resizes | 0f80cf2 | With the burst and the pacing |
|---|---|---|
| 1 s after each reply | 4.93 Mbit/s | 2.81 |
| Back to back | 10.00 | 2.63 |

**What remains.** Up to three extra bursts are outstanding, and the count expires at 1% of the rate. A wait ends after 2 s, so a larger configured
burst, or a long series of decreases, is not repaid in full. A new meter starts full: that of a new reservation, and of a restoration from `DOWN`.
Those are not delayed. A resize that moves is paced since [SECURITY-617](bugs/SECURITY-617-moves-refill-meters.md).
