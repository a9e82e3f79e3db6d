# OUTAGE-540: degradations keep the switches moving at the national size

**Seen** in one run on 48 separate machines that lost up to 3.9 of their 6 cores ([the fourth table](../where-the-time-goes.md)). One to five controllers were degraded per phase, and most returned after 10 to 40 s.
In 40 s at 10,000 writes/s, 28,000 switches got a new owner, a takeover took up to 18 s, and the installed p99 was 4.0 s. No answer was wrong.

**Cause, inferred.** Each degradation and each return moves about 2,000 switches, whose takeover loads hosts that are themselves short of CPU. The log does not say whether the round trips or the [late feed](../slow-hosts.md) degraded a controller.

At the reference size, a partition failed as many requests without the late-feed signal (the fifth table). That was not tried at the national size.

**Partly fixed.** Logs at the reference size confirmed the loop, and showed that the leader was degraded for the load of its role. [paced-owner-changes.md](../paced-owner-changes.md) has the rules, tests, figures and costs.
Three runs at that size then drained no degraded controller.

**Other places.** Rebalancing, the timeout of an unready follower, oscillating verdicts and repeated proposals had the same mistake, and are fixed. Interim owners are needed, and stay.

**Open.** The national size was not run again. A host that is slow for 2 s, again and again, still loses and regains its switches each time, at doubling intervals (`SlowHostTest.hostThatIsSlowRepeatedlyLosesItsSwitchesOnce`).
A process that stops for 700 ms loses them all at once, which moved about 40,000 switches in one run on a saturated machine.
