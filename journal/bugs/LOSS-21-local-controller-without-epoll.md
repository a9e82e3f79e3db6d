# LOSS-21: `local up` started controllers without epoll

**Found by** an independent model tester of the fix of LOSS-18. In a local cluster, 20 of 20 acknowledged resizes were still undone.

**Cause.** That fix was in the `controller` command, and local clusters have an entry point of their own.

**Fix.** The check is in `Controller.start`, which both call.

**Test.** `LauncherTest.controllerWithoutEpollNamesTheRemedy` covers that method; no test starts a local cluster without epoll.

**Cost.** None.
