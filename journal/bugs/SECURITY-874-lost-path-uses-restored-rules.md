# SECURITY-874: after a restore, a lost reservation delivers over the shared rules of the backup (open)

**Found by** an independent model tester of restores, by reading. Release 0.4.0 has the same rules.

**How it shows.** A lost service has the path and the egress port of a restored one, and another VLAN. Until its source connects, its frames arrive in that VLAN, which the restored cluster can give to another customer.

**Cause.** Only the source tells the two services apart. Behind it they have the same labels, and the service rule matches no VLAN.

| Design, none of which was built | Objection |
|---|---|
| Close the links of each unlisted switch, or give the service rules new labels | It cuts that switch's valid reservations at every restore |
| Refuse new reservations on each port that lost traffic can reach | One dead switch would block them on nearly all ports. It also misses a VLAN that the backup grants and the lost history has reassigned |
| A service rule per port and VLAN | It covers most cases, but changes the stored rules and the table bookings of all services, and not those of an older backup |

**Expected failure.** `HistoryBreakTest.lostServiceReachesANewOneOverTheRulesOfTheBackup`.
