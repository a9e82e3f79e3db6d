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

## As built at commit 9f978fd3

### Discovery

```sh
netquorum topology discover found.json   # then add delay_us and region, and rename new switches
netquorum topology load found.json
```

`GET /v1/discovered-links` (`discoverLinks` in Java) needs the operator role. It takes half a second, or 3 s for 20,000 links, and changes no inventory. It works with an empty one, once the switches are connected.

| Field | Content |
|---|---|
| `links` | The cables that the inventory lacks. `capacity_mbps` is the lower speed of the two ports, if they state one. Probes measure no delay |
| `nodes` | Their switches, and every connected switch that the inventory lacks. A new one has the id `dpid-` and 16 hex digits, and no region |
| `skipped_switches` | Switches whose cables may be missing: they are unreachable, took over 2 s for a step, refused the rule or were flooded |

`topology load` gives omitted values [its defaults](../docs/topology-files.md). The file leaves out a cable whose port has another link in the inventory; remove that link first.

Each call sends frames from all ports that have a carrier and no verified link, access ports included. For that time their switches get one rule, which matches a random address and so
replaces no other rule. A switch that the inventory lacks gets it through the role EQUAL, with a timeout of 60 s.
A cable is listed only if a frame arrived in each direction and neither port leads anywhere else, so a single host cannot invent one. A host that floods the rule ends its switch's part.
While another controller's discovery runs, the call gets `OVERLOADED`.
