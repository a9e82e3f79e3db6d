# OUTAGE-24: clients stayed on silent or partitioned controllers

**Found by** an independent model tester of the clients.

| How it showed | Cause | Fix | Test in `ClientProgressTest` |
|---|---|---|---|
| With 10 adjacent controllers paused, CLI commands failed after 15 s | A call detected each silent controller in turn, in 2 s each | The first unanswered probe starts probes of all controllers | `callDetectsSilentControllersInParallel` |
| A partial watch stayed on a partitioned controller | Its heartbeats counted as proof of health | Its messages request probes | `partialWatchLeavesAControllerThatIsNotReady` |
| Behind haproxy, calls failed for 12 s | Only the keepalive replaced a connection | An unanswered probe sends new calls to a new connection | `clientBehindAProxyReplacesAnUnresponsiveConnection` |
| A default gRPC channel stayed on a paused controller | gRPC's defaults | The Python example has keepalive and `round_robin`, and the manual names them | None |

A paused process can tell a client nothing, so no change of the controller can move a default gRPC channel. `standard_client_hangs_on_paused_controller`, which builds one, still fails; its control has the example's options.

**Failed attempt.** With only the reconnection, the haproxy case still took 9.9 s. The start of a call on an idle connection counted as activity, so a client
with timeouts of 1 s took each of its own calls for an answer to the probe. With the two times apart, it takes 2.1 s.

**Cost.** After an unanswered probe, a client connects to every controller that it knows. A partial watch adds one status request per second.
