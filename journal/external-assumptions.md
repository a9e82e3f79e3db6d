# Assumptions about OpenFlow, Open vSwitch, gRPC and Netty

The emulator and the fake switch were written with the same beliefs as the controller, so their tests
cannot find a wrong belief. This review compared the code with outside sources.

| Key | Source |
|---|---|
| Run | Open vSwitch 3.1.0, driven by `ovs-ofctl` and `ofproto/trace`, or by `OpenVSwitchTest` |
| OVS | Its source (`ofproto/connmgr.c`, `lib/dpif-netdev.c`; not the 3.1 tag) and `ovs-actions(7)` |
| Spec | The OpenFlow 1.3 constants as published in `openflow.h` and openflowj. The PDF was not available |
| Armeria | The 1.35.0 source: `FramedGrpcService`, `StreamingServerCall`, `UnaryServerCall`, `AbstractServerCall`, `Http2RequestDecoder`, `InboundTrafficController` |
| gRPC | `GRPC_DEFAULT_MAX_RECV_MESSAGE_LENGTH` in gRPC core |
| Code | Only this project's code and tests |

## Mismatches that were fixed

| Assumption | Fact | Source | Fix |
|---|---|---|---|
| An enabled port with a carrier forwards | `NO_FWD` drops all output, and the port keeps its carrier. `NO_RECV` and `BLOCKED` also stop traffic | Run, Spec | These ports are down |
| A failed link sets `LINK_DOWN` | A failed BFD session only clears `LIVE` | Run | `LIVE` is required once the switch has set it on any port. Requiring it always would disable switches that never set it |
| Every port counts bytes | An unsupported counter is all ones, which became a load of 0 | Run (other counters) | The port is left out of the load |
| A meter that no rule uses is our orphan | The listing includes `controller` and `slowpath`, so each takeover deleted an operator's control-plane limit | Run | See (b) |
| A timer can open a socket on its event loop | Netty 4.2 runs due timers during shutdown, and rejects new channels. The emulator took that for a lack of file descriptors and halted | A test against Netty 4.2.21 | It does not dial then |
| Replies fit a default gRPC client | The topology of 120,000 links has 8.5 MB; the default limit is 4 MiB | gRPC | The Python example raises it |
| A call stream that stops reading delays only itself | The connection's flow control window defaults to that of one stream, 1 MiB. The unread batches used it up, and a unary call on the connection timed out. The client's status probe is such a call | Armeria, `CallStreamLimitsTest` | The connection's window is 4 MiB |
| An oversized message is a request without effect | On a call stream it ends the stream, with the unary reason `INVALID_ARGUMENT`, while earlier calls may take effect | `CallStreamLimitsTest` | The reason is `OUTCOME_UNKNOWN` |

## Assumptions that hold

| Assumption | Source |
|---|---|
| A multipart reply ends with the part that lacks `REPLY_MORE`. Rules, meters, ports and counters all wait for it | Spec, Code |
| No request approaches the 65,535-byte limit, and an echo reply is as long as its request | Code |
| A rule that names an absent meter is refused (`INVALID_METER`). The controller sends it only after the meter's barrier reply, so the order within a batch does not matter | Run, Code |
| Modifying an absent meter is refused (`UNKNOWN_METER`); deleting one succeeds; deleting a meter deletes its rules | Run |
| An error is queued like a reply, so it precedes the barrier reply | OVS |
| A rate of 4,000,000,000 kbit/s is accepted. Rates just above 2^32 bit/s do not wrap the bucket, as they did in the first meter implementation | Run, OVS |
| A bridge has 262,144 meters and advertises 1,000,000 rules per table. Neither limit was filled; a refused command is retried and listed in `status` | Run, Code |
| A burst size of 0 means one second of the rate | OVS |
| An undefined generation reads as all ones, and an equal one is accepted | OVS |
| By default, every role gets port changes, and a slave gets no rule removals | OVS |
| A slave may send `SET_ASYNC`. Each message uses the mask of the current role, the four removal reasons are all that OpenFlow 1.3 has, and the role status is not masked | OVS |
| `onReady` follows once all sent messages are consumed, so a call stream that stopped reading resumes | Armeria |
| Without `grpc-timeout` Armeria clears its request timeout, so watches and call streams outlive the 60 s of HTTP calls | Armeria |
| `isReady` turns false within `onNext`, also on another thread, so a watch queues one message | Armeria |
| A reset or an unparsable message reaches a call stream as `onCancel`, which cancels its calls | Armeria |
| A `maxRequestLength` of 0 lifts the limit on a stream's total. Its unread bytes stay bounded, since they return to the window only when consumed | Armeria, `CallStreamLimitsTest` |
| A switch that refuses `SET_ASYNC` or an audit's listing keeps its connection, since the error's xid belongs to no command | Code |
| Sending to a cancelled call is ignored by the transport | Armeria |
| No decoded OpenFlow message keeps a slice of Netty's input buffer; unsent output is released on close, and bounded at 4 MiB | Code |

## Reported gaps

**(a) An ingress without `in_port` drops packets that arrive over the path's first link.** True (Run:
"skipping output to input port"). A second rule per ingress would cost table space, and a move would
no longer be one flow-mod. netquorum itself sent such packets only through an `egress_port` on a link,
which is now refused. Traffic that other writers put on a link can be selected with `in_port`.

**(b) Foreign meters.** Keeping every unused meter leaks one whenever an owner fails between a meter
and its rule. A reserved id range does not fit switches with few meters, and a marker in the burst
size changes the burst. The choice is to delete only unused meters of the controller's exact format.
An unused foreign meter of that same format cannot be told apart, and is still deleted.

**(c) A higher generation from an earlier cluster.** Unchanged. The owner writes nothing and `status`
names the switch. The earlier cluster may still run, and adopting its generation would remove the fence.

**(d) Access ports in `status`.** Unchanged. An access port cannot be told from a link that the
inventory lacks, and the entry does not affect readiness or paths.

**(e) `age_ms` and serialization.** For 120,000 links, on two shared cores, JSON took 136 to 996 ms and
protobuf 25 to 270 ms (8 runs, the cold one included). HTTP now writes `age_ms` last, adds the
conversion time, and refuses the reply above 500 ms, so a whole network of that size often has to be
read by region. gRPC encoding is still outside the label: it runs in the transport, after the reply is
handed over. Values turn stale at 475 ms, which leaves 25 ms for it.

**(f) Capture by another reservation's rule.** Binding labels and link labels are disjoint ranges,
labelled packets match no IPv4 rule, equal matches are refused, and overlapping matches have distinct
priorities. One case was wrong: an `egress_port` on a link sent plain IPv4 over unbooked capacity, where
an ingress rule of the next switch could select it. It is refused when the reservation is created,
and so is loading a link onto a port that is already an egress.

## Remaining differences

- OpenFlow 1.3 pushes MPLS before a VLAN tag, and Open vSwitch after it (its mailing list; Run). The
  egress pops to IPv4, which is right only for the second order.
- A port that the spanning tree of Open vSwitch blocks shows no `BLOCKED` bit over OpenFlow 1.3 and stays
  `LIVE` (Run, in the listening state). Links must not run a spanning tree.
- A takeover allows a switch 2 s more of silence while it lists its rules; `RuleAudit` sends the same request and allows
  none. A switch that answers no echo for 1.2 s while it builds the listing would be `UNREACHABLE` at every audit (Code; not measured).
