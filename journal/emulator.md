# The switch emulator and local clusters

## Problem

30,000 switches share one machine with 48 controllers. They answer 190,000 echoes/s and up to
300,000 commands/s. An owner echoes every 160 ms and a view may be 500 ms old, so a stall of
340 ms in an emulator makes reads fail, and looks like a controller bug. The emulator must also be no
more permissive than Open vSwitch.

## One thread per process

Traces, link failures and traffic all cross switches. With several event loops per process each
would need locks or handoffs, and the limit of 20,000 file descriptors already forces several
processes. So one thread owns all switches of a process, and the work is divided by process. Only
this design was built.

One process with 2,500 of the 30,000 switches was driven by a mock controller, with one echo per
switch every 160 ms and two commands and a barrier per write. Other work kept the 32 cores at a load
average above 100, so latencies are upper bounds.

| Load | Cores | Per write from the controller |
|---|---|---|
| 15,625 echoes/s | 0.29-0.33 | 20 us |
| plus 25,000 commands/s in 12,500 writes | 0.51-0.57 | 17 us more |

A write with two commands and a barrier costs no more than an echo, so the cost is per read and write
(the loopback send runs the receiver's TCP path too), and not per command. Twelve such processes take
about 3.7 cores when idle and 6.3 at full load. Fewer, larger writes from the controllers would
lower that; io_uring is untried. A rule costs four small objects; echoes and barriers use only pooled buffers.

## The collector

The first guess was SerialGC, as for the controllers. It was wrong: nearly everything that the
emulator allocates survives as a rule, and a young collection copies it. The same load, all four at
once, echo round trip in the two warm 8 s intervals:

| Collector | p99, ms | Maximum, ms | Resident, MB |
|---|---|---|---|
| Serial, 128 MB young | 15, 147 (326 in an earlier run) | 189 (372) | 380 |
| Serial, 16 MB young, immediate promotion | 80, 63 | 169 | 349 |
| G1, 16 MB young | 36, 43 | 174 | 410 |
| ZGC | 7, 18 | 47 | 502 |

CPU use was equal within noise. ZGC is the default from 100 switches on. It cannot use the start-up
cache, which matters more for tiny clusters. This is one run per collector.

## Port counters without packets

Walking every path for a statistics request would take 1.5 million table lookups. Instead, each
(directed link, label) has a rate, a rule change pushes the difference downstream, and a counter
integrates its rate when it is read. Rates that leave a process are sent to its peer every 200 ms as
absolute values, so a retry is harmless. In a forwarding loop the sum would grow without bound; rates
are capped at the link's capacity, which is also what a real loop does.

## No coordination between processes

The client sends a failure to the processes at both ends, and carries a trace from process to
process. A flap storm is a function of the request and the wall clock, so both ends follow the same
schedule without messages.

## Event logs

A file of all commands would write 14 MB/s to the disk whose fsync latency is being measured. The logs
are bounded rings instead, and report overwritten events. For fencing, only the first command after
a change of sender or role matters, so a separate log keeps those and covers a whole run.

## Compared with Open vSwitch 3.1

Invalid commands and role requests were sent to a real bridge. The error codes for unknown, duplicate
and zero-rate meters, missing or late prerequisites, inconsistent actions and oversized labels, and the
bytes of the role-status message, were the emulator's; the tests assert most of them. Open vSwitch accepts
output port 0, which the emulator refuses. [Real packets](real-packet-tests.md) later showed differences
in forwarding, which that entry describes.

## Local clusters

- Ports from `bind(0)` are in the ephemeral range, where one of 90,000 outgoing connections can take
  the port of a killed controller. Listeners use blocks outside that range.
- 23 dead controllers would cause 43,000 refused connections/s if each switch redialed every second.
  A process sends one probe per 100 ms to a controller that refused, and redials the rest once it accepts.
- The partition state is a memory-mapped file, so it applies at once and nothing polls.

## As built at commit 9f978fd3

### Starting and stopping

`local up` returns when every controller is ready, every switch is fenced and reconciled, and every
link is fresh and probed. If a process exits, or nothing progresses for 120 s, it stops what it started and
reports the cause. `local down` kills the processes whose pid and start time it recorded, and keeps
the files. `local up` on a stopped cluster restarts it with its data. It loads the topology file again, as `topology load` does, only if the file has changed. The first start on the directory of an earlier release keeps the stored inventory.
The emulators have the switches of the files that `local up` has loaded, and the links that the inventory had between them at its last load. `topology load` connects no emulated link.

| Option | Meaning |
|---|---|
| `--topology FILE` | Node-link JSON, GraphML or GML |
| `--controllers N` | Spread evenly over the regions of the topology |
| `--wan FILE` | `{"regions": [...], "round_trip_ms": [[...]]}`. Half the round trip is added in each direction between any two controllers, and between a switch and a controller of another region. API clients are not delayed |
| `--emulators N` | Emulator processes; by default one per 2,500 switches |
| `--tls` | Mutual TLS for peers and switches; TLS and tokens for the API |

With `--wan`, switches without a region are spread over the WAN regions. A topology region that the
WAN file does not list takes the delays of an unused WAN region. A topology that is one unlisted
region gets controllers in all WAN regions.

| File in the directory | Content |
|---|---|
| `cluster.json` | Addresses and pids, for the client commands, `bench` and scripts |
| `c1/`, `c2/`, ... | Each controller's configuration and data directory |
| `logs/` | The output of each process |
| `java-options.json` | The JVM options, sized for the topology and the cores. `NETQUORUM_JAVA_OPTIONS` is appended; any `-Xm` option in it replaces all computed heap sizes |
