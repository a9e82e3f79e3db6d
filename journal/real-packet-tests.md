# Real packets on both datapaths

## Problem

Every test passed while the kernel datapath, the default of Open vSwitch, dropped all tagged reserved traffic. The only
test with real packets used the userspace datapath, one daemon for all bridges, and its own set-up. The emulator
delivered a packet to any port number, ignored tags and meter bursts, and reconnected within 100 ms.

## One contract, run by the guide's commands

`DatapathContract` runs on both datapaths. Each switch has its own namespace and daemons, so one can be killed. The
configuration comes from the code blocks of docs/deployment.md, so a setting that the guide omits makes a test fail. Only
the controllers' addresses are replaced, without TLS; `DeploymentIT` runs the same blocks with TLS.

The kernel datapath runs in QEMU without hardware virtualization, so the tests need neither a module nor `/dev/kvm`.
Starting a process is the main cost there:

| Guest | `ovs-ofctl dump-flows` | Empty script |
|---|---|---|
| Default kernel options | 0.35 s | 0.14-0.17 s |
| `norandmaps tsc=reliable` (not measured separately) | 0.14-0.20 s | 0.06 s |

One Python process therefore sends and counts all frames. Waiting for two revalidations on four switches took 4 s per
assertion, so the tests purge the flow caches instead. On a busy machine the kernel class took 200 s, 235 s when
confined to two cores, and 345 s at a load average of 150 on 32 cores. The userspace class took 105 to 130 s.

A move in these tests loses no frame even without a grace period, since a cache of a few flows is updated at once. The
test therefore also checks how old the new ingress rule is when the old path's rule disappears: 0.09 s without the
grace period, against the 0.27 s that a large cache needs. In QEMU the commands are too slow for that check to fail.

## What the queues needed

The first version of the guide had two HTB classes with default leaf queues. A flood of unreserved frames showed two
faults of the userspace datapath:

- The backlog stopped at 93 frames, with no drop in the queue. All ports share one packet socket, and queued frames
  count against its send buffer. Queue 0 is now short, and the guide names `net.core.wmem_default`. That sysctl is
  global, so the tests leave it alone and keep their backlog below the default.
- With a short `pfifo`, a conforming stream lost 1 to 9 frames in 3 of 16 runs. The first guess, an overflow of a receive
  socket, was wrong: their drop counters were 0. The ingress rule had counted the frames, and the queue had never seen them.
  The likely cause is that Open vSwitch abandons a batch at the first frame that a full queue refuses. With
  `pfifo_head_drop`, which refuses none, 24 of 24 runs lost nothing.

BFD packets have no queue of their own, so a filter puts them into the reserved one.

## The BFD interval

At 100 ms, BFD detects silent loss in under 0.3 s, but it runs in `ovs-vswitchd`, so a stall of that length fails every
link of the switch. The guide uses 300 ms, whose 0.9 s is close to the 1 s of silence after which an owner declares a switch
unreachable anyway. This is reasoning; the rate of false failures at 100 ms was not measured.

## The emulator

- It models the order in which Open vSwitch commits header changes, and does not merely recognize the two working
  action sequences. A rule that saves and restores the tag without the commit in between still drops the packet.
- If all switches lagged by the same 270 ms, an old ingress rule and its transit rules would disappear together, and
  no loss would show. A `cached` trace therefore lags only at the first switch.
- Access ports could be listed in the topology file, appear when a rule names them, or be a fixed range. The first breaks
  every existing file, and with the second no port is ever absent. Ports 1 to 64 need no configuration. Since idle
  access ports are normal, `status` no longer reports a port without a link or a reservation.
- It is still more forgiving in three ways: access ports have no counters, links have no MTU or queue, and a packet has
  at most one tag.

## Three frames lost in the move of foreign rules

CI once counted 327 of 330 frames in `upgradeAndMoveOfSharedTablesLoseNoFrameAndNoForeignRule`. That could be a gap of 43 ms in the move, or an overflow in the testbed:
the userspace datapath reads each port through a packet socket of 208 KiB, about 90 full-size frames, and this test alone sends six streams into one port. A stall of 220 ms fills it.

| Runs | Socket buffer | `ovs-vswitchd` stopped for 260 ms | Lost per stream | Socket overflows |
|---|---|---|---|---|
| 2 | Default | No | 0 | 0 |
| 2 | Default | Yes | 3 or 4 of 335 to 376 | 19 and 21 |
| 2 | 16 MiB | Yes | 0 | 0 |
| 14 | 16 MiB | No | 0 | 0 |

The stall reproduces the figure of CI, so the testbed was at fault, as far as one sample can tell. It now enlarges those buffers; the streams and the assertion of no loss are unchanged.
A failure names the missing frames and the overflows, which tells the two causes apart.

## A guest that hangs while it boots

One CI run waited five minutes for the first call to the virtual machine, with an empty console. A loop of boots on a loaded host hung once in 77, after "Loading compiled-in X.509 certificates", long before any code of the project runs.
My guess is that the kernel patches its own code there while the second emulated processor executes it. The guest now boots on one processor, and starts the second after its modules are loaded.
260 boots then had no hang. With the old rate that has a probability of 3%, so it supports the guess and does not prove it.
