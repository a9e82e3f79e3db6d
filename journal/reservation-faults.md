# Faults of a reservation, and paths around them

**Problem.** `INSTALLED` records one past confirmation. It stayed while an access port was down or absent, or the path was broken.
Searches also ignored what switches refused, and never used a damped link, even if it was the only one.

| Question | Rejected | Chosen |
|---|---|---|
| Where do faults live? | In the log: a storm would write an entry per reservation and event | Computed for each reply from the local view, with a few lookups per hop |
| Does a change of faults cause a watch event? | Yes: a watch resumes from a log index on any controller, which cannot tell what faults the watcher has | No |
| Is an absent access port refused? | Always: ports of virtual machines are often added later, and a refusal would depend on a weak view | Only above 65,279, which Open vSwitch can never accept |
| Is a slow port compared with one reservation? | Then 50 reservations of 1,000 Mbit/s on a 10,000 port show nothing | With all that is reserved on the link |
| Is a source or destination that refuses rules avoided? | Then a restoration, which replaces the ingress rule and so works on a full table, would end as `DOWN` | Only transit switches are avoided |
| How is a damped link the last resort? | A delay penalty: the search index has fixed weights, and the delay bound must stay exact | A second search after a failure. If its path has several damped links, one more search for each tries to do without it |

A `NO_CAPACITY` refusal lists full links for the state machine to check. Links into an avoided switch are left out of that list,
as links that are down are. Labels are replicated state, so a link without a free label is listed and checked.

A `DOWN` reservation was retried only every 300 ms. It is now also retried when a link changes state, within the scanner's time budget.
With a 50 ms outage of the only link every 3 s, the reservation was `DOWN` in 3 of 240 samples, against 212 of 240 before.

A JSON page of about 10,000 reservations on 600 switches took a median of 94 ms, against 89 ms in release 0.1.0 (60 alternating reads each, on a busy machine).

## Paths that followed every flap

Allowing damped links as a last resort had a cost that its unit tests did not show. A reservation without a stable alternative went `DOWN` and
returned, or moved between two flapping links, at every flap. The small storm scenario (6 controllers, 90 switches, outages of 300 ms) allows
32 writes of one ingress rule, and failed with 40.

Such a reservation now keeps its path for up to 1.5 s while only damped links break it, with the wait that already existed for stale links.
Its traffic resumes with the link and without a commit, and it keeps its bookings. The cost is 1.5 s more when a flapping link fails for good and
the only detour is damped too.

| Most writes of one ingress rule | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Without the wait | 10 | 50 | 99 |
| With it | 5 | 4 | 11 |
