# Rolling upgrades

**Problem.** Each of the first three upgrades stopped all controllers. The handshake required an equal protocol version, and opening a data directory stamped it with the new format, so the only way back was a backup.

**Invariant.** Nothing is written in a format above the cluster version, and no process stores an entry or a snapshot of a version above its range.
Release 0.4.0 has one version, 4, so no writer consults it yet. A later one must ask `ConsensusModule.getClusterVersion`, which is the applied and therefore committed value.

## Where the version lives

| Option | Verdict |
|---|---|
| A decision of the reservation class | Events and backups come free, but consensus and storage would learn the version only after they have stored the entries that need it |
| A field of the configuration entry | Chosen. Snapshots, truncation, the fences of operators' writes and the exclusion of membership changes already exist for it. The event needs a listener of 30 lines |

The number is also the format version of manifests and backups, which was 4 already. So every release, 0.3.0 included, refuses newer files by the check that it always had.

### Version 5

The reservation class cannot read the configuration's version. Admission decides ahead of the log, so a block that it decided at version 4 can follow the finalization in the log. The replicas would apply it by the new rules, and admission's copy by the old ones.
The leader therefore copies the committed version into that class with the decision `RAISE_VERSION`, before its next batch or within 250 ms. `ReplicaState.getClusterVersion` changes between the same two decisions everywhere, and snapshots hold it.
A version in each block's header would do the same, but 0.4.0 rejects any other header, and an idle cluster would never rise.

A restored cluster starts at the highest version. It has no old member, and staying at the backup's version would leave the fixes off without a sign.

## Who may run

The first sketch had only the check in the handshake. That is not enough: a peer that has just restarted has not applied the finalization yet, and connections outlive it.

| Check | Catches | Why it does not suffice |
|---|---|---|
| The manifest, before any write | A rollback after the finalization | Empty and old disks |
| The handshake, against the higher of both sides' versions, which is [only a lower bound](bugs/OUTAGE-440-handshake-trusts-applied-version.md) | Those, and a new controller, with a message in `status` | It can be out of date |
| The sender's version, on each message with entries or a snapshot | Everything. The process exits before it stores them | It ends a process that a refusal would leave running to explain itself |

Entries also travel in the replies to votes, which I first overlooked.

## Who checks the members

The controller that takes the call knows the ranges from its handshakes, and could pass them on as it does for a drain. But a request that is delayed on its way to the leader would then finalize after a rollback.
The leader therefore reads the announcements, which belong to one boot. A silent member counts as unsupported, whatever it ran last.

A member can still be rolled back between that check and the arrival of the entry. It then exits, and the others are a majority.

Without an argument the target is the highest version that any member supports. "The next version" was the first idea, but then the retry of a successful call fails, or raises the version twice.

## The manifest

It must rise before the first entry of the new version is stored, and that entry may never commit. Raising it only at the commit leaves a crash window with new entries under an old manifest.
So it rises early, and falls again once a later term has committed without the finalization. Otherwise one lost leader would end the rollback of its host, although `status` shows the old version.

## Evidence and limits

`RollingUpgradeTest` restarts three processes with the range 4 to 5 under a write load, and covers a rollback, early finalizations, wiped, added and restored controllers, and the hashes of a refused directory.
`UpgradeScenarioTest` covers snapshots, a truncated finalization, and old members that no handshake stops.

A leader does not check its own `min`. That matters only if a release that has dropped the old version is installed on a host whose manifest rose for a finalization that never committed.

Both sides of these tests are the same code, so they prove only the mechanism. `MixedReleaseTest` runs the real 0.4.0 beside this build, with either as the leader and as the origin of every kind of write, through a rollback and the finalization. After each stage, the snapshots of all three replicas must be equal byte for byte.
`ReleaseUpgradeTest.rollingUpgradeRollbackAndFinalizationLoseNoFrame` does the same with frames on Open vSwitch.
