# OUTAGE-740: behind a TCP balancer, the Java client waits 15 s for a paused controller

**Found by** an independent model tester of the clients.

**How it showed.** The client's one reconnection reached the paused controller again, whose kernel accepted it. A read took 15 s, although the balancer had removed that controller after 3 s.

**Cause.** Only a `READY` channel was replaced, and only once. The connect timeout covers TCP, so only the keepalive ended the handshake.

**Fix.** A connection that is still `CONNECTING` is replaced after 2 timeouts of probes, the next after 3, and so on. A constant limit would never let a slow handshake complete.

**Other places.** With one URL, a call on the old connection waited for its 6 s. It now moves once the new connection is ready, unless the old one has answered anything meanwhile: repeating the calls of a slow controller would add to its load.

**Test.** `ClientFailoverTest.readBehindAProxyLeavesAHandshakeThatDoesNotEnd`.
