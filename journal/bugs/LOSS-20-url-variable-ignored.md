# LOSS-20: `NETQUORUM_URL` was ignored beside `NETQUORUM_DIRECTORY`

**Found by** an independent model tester of the clients. `NETQUORUM_URL=B netquorum topology remove-switch s0` removed the switch from the directory's cluster.

**Cause.** The manual said that the URL overrides the directory; `--help` and the code said the opposite.

**Fix.** Either order would change the wrong cluster for readers of the other text. So URLs of the directory's controllers are used, and others are a usage error.

**Test.** `LauncherTest.variablesThatNameDifferentClustersAreRefused`.

**Cost.** A shell with both variables set to different clusters needs an option.
