# LOSS-18: with a `noexec` temporary directory, abandoned writes undid later ones

**Found by** an independent model tester of request histories. Resizes without a fence, on new connections to a paused follower, undid 20 of 20 later ones.

**Cause.** Netty could not load its epoll library, and silently used NIO. Only epoll tells the age of a connection in the accept queue, and sets the keepalive options of OUTAGE-3.

**Fix.** A controller does not start without epoll. The message names the directory and the option that selects another.

**Rejected.** Unpacking the library beside the data: hardened hosts mount `/var` as `noexec` too.

**Test.** `LauncherTest.controllerWithoutEpollNamesTheRemedy`. In the reproduction, the controllers now refuse to start.

**Cost.** Such a host needs one Java option.
