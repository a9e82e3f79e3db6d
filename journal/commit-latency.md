# Commit and read latency above the network's floor

## Problem and method

Commits were 30 to 40 ms above the floor at 20,000 writes/s, and reads with a small R only 6 times faster than with majorities.

The test cluster had 18 controllers on their own 8-core virtual machines in Seattle, Denver (the leader) and New York, with TLS, fsync and the batch
interval of 48 members. It had 12,000 switches in 12 emulators, 200,000 small reservations without conflicts, and 20,800 writes/s. The commit floors are 26, 26 and
40 ms. Each controller applies as much as at the reference size and serves 2.7 times as many requests; the leader gets about a third of the proposal messages.
Processors differ by up to a factor of 2 between these machines. All times are in ms.

My first comparison gave each setting 7 s. It was useless: the unchanged settings gave a p50 of 58, 52 and 52 in Denver. A temporary patch then
switched the settings of all controllers every 400 ms for 60 s, and attributed each request by its arrival. That resolves about 0.5 ms.
An earlier attempt with three emulators measured only their saturated threads.

## Where a commit's time goes

A write at a Denver follower, from temporary timestamps. The client's p50 was 53.

| Stage | Mean | p99 |
|---|---|---|
| Round trip to Seattle | 26 | |
| Eight hops through the machines' tunnels, at half of an in-region round trip of 2.5 | about 10 | |
| Follower's proposal pacer | 1.7 | 5.5 |
| Leader's pacer | 1.8 | 7.8 |
| Append to durable, of which the fsync is 1.1 | 1.8 | 8.3 |
| Relay's wait for its members, for the first acknowledgement of a batch | 3.3 | 9.3 |
| Commit to applied | 1.4 | 4.1 |
| Each hand-off to the log thread; 0.01 when it is idle | 0.3 | 3.1 |
| Each message, from its creation to the end of its system call | 0.14 | 2.0 |
| Parsing and storing a batch of about 110 entries | 0.09 | 0.3 |

I had expected wake-ups and the second parse of each entry to matter. They do not. No stage dominates, and the tunnels, which use 60 to 80% of one core per
controller, charge for every additional packet.

## Leads, each by itself

From arrival at the API to the reply, averaged over the 18 controllers. The mean floor is 30.7.

| Setting | Mean | p50 | p99 | Kept |
|---|---|---|---|---|
| Unchanged | 49.7 | 49.0 | 65 | |
| Relay waits 1 instead of 3 | 48.8 | 47.7 | 67 | Yes, unless the host is short of CPU |
| Direct fan-out | 48.2 | 47.3 | 67 | No: it gained nothing with 48 members |
| Log thread polls instead of sleeping | 48.5 | 47.8 | 66 | No: it costs a core |
| Apply after pending I/O, in slices of 1 instead of 10 | 49.5 | 48.3 | 69 | No |
| A sync request per append, without waiting for the previous completion | 49.5 | 48.4 | 72 | No |
| Proposals every 1 instead of 3 | 49.7 | 48.5 | 74 | No |
| Batches every 1.5 instead of 3 | 49.8 | 48.9 | 66 | No |
| Notices without pacing | 50.6 | 49.4 | 72 | No |
| All four delays shortened, and the sync requests | 49.3 | 47.9 | 73 | No |

A shorter delay sends more packets, which takes back its gain. A p99 of 12 above the floor is out of reach on these machines, where the hops alone take about 10.

A change of segment stalls the log for 4 to 18, and all replicas reached it at nearly the same entry. Segment sizes now differ by controller id. I did not
measure that by itself.

## Collection pauses

A commit passes through four or five processes, so their pauses set its tail. In each row, different controllers of one run had the two settings.

| Change | Median young pause per controller, before | After |
|---|---|---|
| `EntryCache` keeps bytes in reused pages instead of two objects per entry | 8.2 to 13.8 | 4.4 to 7.1, and about 50 MiB less |
| `MaxTenuringThreshold=1` | 7.6 to 13.3 | 6.1 to 9.0 |
| `MaxGCPauseMillis=5` as well | 6.1 to 9.0 | 5.1 to 7.0, but four of six grew from 0.6 to 0.95 GB; not kept |

The heap is so tight that G1 marks continuously, with a remark pause of 7 to 12 every 3 s. A fixed marking threshold of 75% and free ratios of 35 to 45% removed those: 375 to
710 of pauses per minute instead of 470 to 760, with 30,000 switches. Resident memory rose from 0.65 to 0.68 GiB to 0.81 to 0.91, too close to the target of 1 GiB, so I did not keep it.

## At the client

One run each, with the changes that were kept, in Seattle, Denver and New York:

| Workload | Commit p50 | Commit p99 | Installed p99 |
|---|---|---|---|
| Small reservations, 20,739 writes/s; a third of the controllers had the old cache | 46, 51, 61 | 73, 80, 92 | 155, 162, 173 |
| The same with no write waiting for its installation | 48, 53, 62 | 78, 133, 168 | |
| Links that fill, 20,250 writes/s, with a history that passed `check` (32efcf5) | 54, 56, 75 | 105, 100, 127 | 211, 212, 235 |
| 30,000 switches on the same machines, 20,600 writes/s, two runs | 56 to 82 | 165 to 306 | 1,034 to 1,157 |

The last row has 2.7 times the reference's switches per controller and per emulator, which is the likely cause of its tail; I did not isolate it.

## Reads

The round to the replicas, at 3,000 reads/s with (W, R) = (15, 4):

| Setting | Mean | p50 | p99 |
|---|---|---|---|
| Unchanged | 3.80 | 3.11 | 10.1 |
| No pacing | 3.87 | 3.14 | 11.2 |
| No pacing, one spare replica | 3.02 | 2.53 | 7.8 |
| No pacing, two spare replicas | 2.73 | 2.35 | 7.2 |
| The same with a polling log thread | 2.46 | 2.09 | 6.6 |

Two spares are in use, and the pacing stays. At the client, in Seattle, Denver and New York:

| (W, R) | p50 | Ratio of the means |
|---|---|---|
| (10, 9) | 30.2, 31.3, 43.7 | 1 |
| (15, 4) | 5.3, 5.9, 5.0 | 6.5 |
| (17, 2) | 4.9, 5.4, 4.7 | 7.0 |

The target of 10 is missed. A bare TCP connect from the client had p50 2.0 to 2.8 just after that run, a read needs two round trips, and `bench` starts a request
0.35 late. The client's leg alone took about 3.4, so a client that asks two controllers itself and awaits both would miss it too; I did not build that.
Round trips of 1 ms inside a region should meet it, which is not measured.

## Memory and restart

With 30,000 switches at 20,600 writes/s, and reservation records in flat pages, the controllers had 0.60 to 0.73 GiB resident and peaks of up to 0.77. Five restarts
under that load were ready after 5.0, 5.2, 6.0, 7.0 and 7.3 s. Earlier measurements had bypassed the launcher's AOT cache; at a third of the load, restarts took 3.3 and about 3.8 s with it, and 6.3 and
about 6.5 s without.

## ZGC again, with flat records

8 controllers with `wan.json` on 28 cores of one machine, 6,000 switches, 200,000 reservations, 20,000 writes/s, one run of 15 s each:

| Collector | Pauses | Commit p50, p99 | Installed p50, p99 | Proportional set size |
|---|---|---|---|---|
| G1 with the launcher's options | 6 to 34 | 63, 118 | 129, 207 | 0.54 to 0.58 GB |
| ZGC, soft limit 600 MB | Few above 3 | 60, 118 | 123, 210 | 0.79 to 0.84 GB |

I expected the p99 to fall by a pause. It did not: on this machine the log threads wait for a processor half as long as they run. G1 stays.

The leader's profile is still flat: applying 28%, ordering and predicting 26%, the kernel 24%, and no Java method above 6% by itself. The same cluster shape with the serial
collector at 9,000 writes/s had a commit p99 of 73 to 87 and an installed p99 of 139 to 150. With 48 controllers at 440 writes/s they were 66 and 130, so the
protocol alone misses the targets of 60 and 120 by a tenth, and the rest of the gap is queueing.
