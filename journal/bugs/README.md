# Records of bugs

Each file is named `KIND-NUMBER-title.md`, and says how a bug showed, its cause, and its fix and test if it has them. The [known issues](../../docs/known-issues.md) list the bugs that remain.

| Kind | Effect | Read first |
|---|---|---|
| `LOSS` | Acknowledged data was lost or overwritten | [An even cluster forks](LOSS-1-even-cluster-forks.md), [abandoned writes](LOSS-4-abandoned-writes.md), [an earlier membership forks](LOSS-9-earlier-membership-forks.md) |
| `SECURITY` | Access or traffic reached the wrong party | [A lagging follower accepts a revoked token](SECURITY-3-lagging-follower-accepts-revoked-token.md), [a restore repeats labels](SECURITY-6-restore-repeats-labels.md) |
| `WRONG` | A reply was false | [Replies precede the datapath](WRONG-10-replies-precede-datapath.md), [a slow watcher gets old states](WRONG-39-slow-grpc-watcher-gets-old-states.md) |
| `CRASH` | A process exited or hung | [State growth](CRASH-2-state-growth.md), [the AOT cache holds machine code](CRASH-320-aot-cache-holds-machine-code.md) |
| `OUTAGE` | Requests failed or waited needlessly | [Overload collapse](OUTAGE-1-overload-collapse.md), [a delayed proposal marks a path down](OUTAGE-53-delayed-proposal-marks-path-down.md) |
| `MINOR` | A lesser defect | [A relay's crash stalls writes](MINOR-36-relay-crash-stalls-writes.md) |
| `TEST` | A test was wrong or unreliable | [The simulator misses seeded bugs](TEST-4-simulator-misses-seeded-bugs.md) |
