# OUTAGE-7: endless takeovers

**Found by** an independent model tester of large states.

**How it shows.** Far below the state limit (650,000 reservations on 4 cores), the view goes stale and takeovers never end.

**Cause,** as reported; no patch has confirmed it. Not traced; the emulator's share is not ruled out. With 3 controllers and 300 switches, no link was fresh at 651,575 reservations. After a follower's pause of 2 s, 0 of 26 reserves succeeded in 100 s.

**Traced so far.** With the same set-up, every link was stale from 278,000 reservations on. The emulator's only switch thread was saturated, and no controller thread was. Its stacks
showed the meter audit, which queries the meters of a large switch one by one, and the rule audit's pages. The emulator scanned all meters for each query. Those queries are newer than
the report, so they are not its cause, but that of the report may be the same thread.

**Fix, in part.** The emulator looks a single meter up. The view then went stale at 350,000 reservations in one run, since each page of the rule audit scanned a whole table.
With an index by the low bits of the cookie it collapsed at 730,000, where a profile showed the two periodic rule counts. They now use a count per cookie prefix. The emulator's heap may grow to 16 GiB instead of 2.

One run on 4 cores then loaded 700,000 reservations without an error. After a follower's pause of 2 s, 26 of 28 reserves were `INSTALLED`, and the status had no problem from 25 to 90 s.

**What remains.** In that run the view was stale for over a minute once `bench` began its workload, while simulator tests shared the cores. That was not traced. It was stale again 93 s after the pause,
when a controller's serial collector was busy. The emulator's collector takes most of a core, presumably because its soft heap limit is far below the live data. The documented limit of 4,400,000 was not tried.

**Test.** `FlowTableTest` checks the index and the counts. Without the index, its listing fails with 852,608 visits instead of 13,322.
Its count case fails if a removal is not counted, but passes with a scan, so no test guards the speed of the counts. The remainder has none, since the preload takes six minutes.

**Cost.** A reference and an integer per emulated rule.

## At 1,300,000 reservations

The stale view at the start of `bench`'s workload was [OUTAGE-290](OUTAGE-290-meter-audit-rereads-tables.md), and the endless takeovers can come from [rebalancing](../rebalancing-rate.md). The rule audit also [blocked the thread](../national-failure.md).

With these fixed, three controllers and the emulator shared 5 cores of a host with a load average of 60. After a restart, 936 switches were rebalanced in 135 rounds, and none moved back.
A run of 150 s at 2,000 requests/s then had a stale view in its first 25 s, presumably while the JVMs compiled, and once more when 21 watchers started. That run had no flight recording, so neither cause is confirmed.

**Expected failure.** `TakeoverWorkTest.taskThatComparesAListingDoesNotGrowWithTheReservations` shows why a large takeover blocks the view: `RuleTable.attach` is one task.
It allocates 0.7 MB for 100 reservations and 4.8 MB for 1,000. Slicing it was not tried, since changes of the desired rules would then meet a half-attached table. The stale view under load still has no test.
