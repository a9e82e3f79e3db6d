# Link discovery

**Problem.** An operator had to write every link by hand. The switches of an unknown network have no owner, no epoch and no static rules.

| Option | Why not |
|---|---|
| Probe all ports all the time, and keep the results in the feeds | A permanent way from access ports to the controller, which needs a meter. A host could return a probe with any stamp. Unknown switches have no place in the feeds |
| Give unknown switches provisional owners | Connecting a switch would change replicated state and its tables |
| **One run per call, in which the far switch reports the frame** | Chosen. It costs nothing between calls, and no single host can forge both directions |

A run has four steps, each finished on all controllers before the next. An unknown switch dials three controllers, and the first step assigns it to one; otherwise each frame would be sent and reported three times.

`OFPFF_CHECK_OVERLAP` would refuse the rule beside any overlapping rule of its priority, and a listing first would be a race. A match on a random address overwrites nothing and needs neither.
An owner passes the rule through its reconciler, since an audit would otherwise delete it during the run.

Delay is not estimated. The control connections' round trips vary by more than most links' delays, and an invented value would become a promise.

**Measured** on a local cluster of 3 controllers with 5,000 switches, on 4 busy cores. From an empty inventory, three calls each found all 20,000 links, in 2.7 to 3.8 s, and `topology load` accepted the file.
With the whole inventory a call took 1.8 to 2.4 s and found none. Two calls soon after a restart skipped 75 and 50 switches, probably those that were changing owners; on a settled cluster none was skipped.
