# Writes while feeds run late

**Problem.** A controller that is short of CPU verifies its switches and relays feeds late. A local cluster of the reference size has a calm age of 330 to 375 ms, so a delay of 100 to 150 ms makes a feed stale.
A write that needed such a feed searched again and again, and each search required a report of the last 475 ms. While a feed stayed 200 ms late, no search could succeed: the write slept, got `STALE_VIEW` after 1.5 s,
and came back from its client. Its wait was the length of the overload, not the lateness of the feed.

## Options

| Option | Verdict |
|---|---|
| A watermark per probe phase | Not built. It tolerates at most one more probe period, 260 ms, while the measured ages were 620 to 1,280 ms. A path needs the phases of all its switches at once, and below a fresh share of a half, two phases may never be fresh together |
| Reports that bypass queued work | Not built. Echoes already overtake rule changes, which run in slices of 1 ms ([switch-thread-cost.md](switch-thread-cost.md)). What remains is the wait for a core and for collections, at both ends, which no queue order removes |
| Use the last reports of live owners, as restorations do | Rejected. A request could get a link that had failed 2 s before it was sent |
| **Measure ages at the arrival of the request** | Chosen |

## The invariant

A search uses a link state only if it was verified no earlier than 475 ms before the request arrived. A search at the arrival, in a fresh view, could have had exactly that, and nothing bounds the time from a search to its commit.
A caller therefore cannot tell the two apart. The search still reads the newest reports, so it never uses a link that is known to be down. The wait of 1.5 s is unchanged.

The switch thread publishes the watermarks of the live feeds in each tick. A watermark stays valid for later reports, so a search thread needs no lock. While no live feed is stale, requests use the table itself, at no cost per link.
The feed of a failed owner, and a single excluded switch, stay stale for all requests. So do the searches of the leader's conflict repair.

The arrival is the time at which the write object is created. The request's start time would be wrong: it is a lower bound, which precedes the arrival by a whole pause of the process.

## Results

A sixth of the standard run on 5 cores: 5,000 switches, 3 controllers, seed 4511. One build with the change switched on and off, on a host with a load average of 90 to 105. Times are p50 / p99 in ms.

| | Without | With |
|---|---|---|
| Searches repeated for a stale view | 14,979 | 4,186 |
| Requests that failed with `STALE_VIEW` | 12 | 0 |
| Commit in the storm | 311 / 3,680 | 56 / 927 |
| Installed in the storm | 1,246 / 4,854 | 141 / 2,269 |
| Commit at the peak | 1,062 / 3,732 | 237 / 1,095 |
| Installed at the peak | 1,840 / 4,592 | 661 / 1,912 |
| Installed in the failure | 204 / 1,850 | 149 / 1,367 |

That is one pair, and the host was busier during the run without the change.

The standard run on 32 idle cores, seed 4405, three alternating runs of commit 50e32f67 with and without this change:

| Installed, ms | Without | With |
|---|---|---|
| p99 in the storm | 2,550; 2,056; 1,677 | 2,595; 1,722; 1,891 |
| p99 in the failure | 1,527; 999; 1,196 | 1,458; 1,009; 1,414 |
| p50 at the peak | 1,838; 1,020; 846 | 1,080; 691; 1,047 |
| p99 at the peak | 5,730; 2,279; 1,717 | 2,200; 1,251; 2,290 |
| Refused at the peak | 34,000, on a noisy host; 0; 0 | 0; 0; 0 |

**There the storm gains nothing, and the peak's gain is within the noise.** The change helps where feeds stay late for seconds, as on a starved host.

## Wrong guess

I expected the storm's tail to be the wait for a fresh view, as the earlier profile had found. With that wait shortened, the small run's commits took at most 1.1 s, and its installations up to 3.5 s, on healthy links too.
Most of the remaining tail thus follows the commit, in the first 4 s, while the storm's restorations change rules. Whether those writes wait for a switch's rule rate or for the switch threads was not traced. The target of 400 ms is missed.

## Partitions and failover

`failure-scenario failover partition` with the change: 6 controllers, 1,200 switches, 300 requests/s, seed 4531, on 5 cores of a host with a load average of up to 146. One run, and none without the change. Both histories passed `check`.

No request failed while two controllers were cut off, but the installed p99 reached 3.6 s in one interval, against a target of 2 s. Five of 18,615 requests timed out, all after the even split. All switches were reconciled 2.2 s after a pause; the target is 1.2 s.
At this size no switch has all its controllers in the minority, so the run says nothing about the redialing that failed 2.7% of the requests on separate machines. A switch without an owner is not late, and this change does not help it.
