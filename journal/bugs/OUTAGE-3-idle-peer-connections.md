# OUTAGE-3: a firewall's idle timeout stops writes

**Found by** an independent model tester of consensus.

**How it showed.** After a firewall had forgotten the idle proposal connections, ready controllers could not write for 15 minutes.

**Cause.** Only one of the four connections of a pair had heartbeats. The others had the kernel's keepalive of two hours.

**Fix.** Both ends of every peer connection use a TCP keepalive of 2 s and a user timeout of 10 s. No connection is idle, and a dead one is closed and dialed again.

**Test.** `PeerNetworkTest.kernelProbesBothEndsOfEveryIdleConnection` checks the sockets' options. Only the original script, which needs root, has a real firewall.

**Cost.** One probe per idle connection every 2 s. A connection whose receiver reads nothing for 10 s with a full buffer is closed too. The options exist only on Linux.

**Rejected.** Heartbeats on each thread would take a busy state thread for a dead connection.
