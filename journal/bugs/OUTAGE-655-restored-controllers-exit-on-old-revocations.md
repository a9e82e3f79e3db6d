# OUTAGE-655: restored controllers exit on an old `revoked.json`

**Found by** an independent model tester of the operator's tools. After the directories of `init --restore` were copied over the old ones, no controller started.

**Cause.** A list with another cluster's id is an error, and `init` wrote no list that would have replaced it.

**Fix.** `init` always writes the list, even an empty one.

**Rejected.** Ignoring another cluster's list, as `membership.json` does. The operator copies this file by hand, so a copy of the wrong one would silently end all revocations. The other files are learned again from the peers.

**Other places.** An old `revoked-switches.txt` names keys of the old authority, which the new cluster refuses anyway. `membership.json`, `tokens` and `heaps.json` already tolerate the reuse.

**Test.** `ClusterInitializerTest.newDirectoryReplacesTheRevocationsOfTheHostsEarlierCluster`. **Cost.** None.
