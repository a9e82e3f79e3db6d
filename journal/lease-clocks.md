# Which clock times a lease

## Problem

The starting design took elapsed time to be the larger of the monotonic and the wall clock's progress, so that a
holder whose monotonic clock stops in a suspend still sees its lease expire. The first implementation used that clock
at the leader too. There it errs in the unsafe direction: a forward step of the leader's wall clock ends its wait
while an unreachable holder still reads with the small R.

2,000 random seeds with clock steps did not find this, because the step must fall inside the wait of a lowering
during a partition that leaves R holders together. It was found by reading, and a scripted trace with a 700 ms step
confirmed it: "c4 holds a lease for W = 4, but visible entry 12 is on 3 disks".

## Options

1. A second clock in `Scheduler`. Exact, but every adapter and test double would carry it for one caller.
2. Capping each observed advance of the clock. Each step would still consume part of the drift margin.
3. Counting the leader's 50 ms ticks. Timers run on the monotonic clock and are never early, so the count is a lower
   bound on elapsed time. It costs up to one tick of extra wait, and more if the leader is paused.

## Choice

Ticks: a lease lasts 590 ms at its holder and 14 ticks (650 to 700 ms) at the leader.

Leases have no messages of their own. Every acknowledgement is a request, named by its send time; grants travel in the
next append after a later round has confirmed the term; an append that offers no lease revokes it, and acknowledging
that round returns it. A replica takes lease fields only from a round newer than any it has seen, so a delayed grant
cannot revive a returned lease.

## A lease must name its members

Because grants travel in heartbeats, they reach a replica whose log lags. The simulator found a stale read from this,
once in about 70,000 seeds: a replica that still believed in (W, R) = (6, 1) of 6 members took a lease for W = 7 of 8,
and asked only itself. A grant now carries the membership index and is ignored under any other. A fault that drops
entries but not heartbeats was added, so that random runs reach such states more often.
