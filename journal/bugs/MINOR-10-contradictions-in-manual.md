# MINOR-10: contradictions in the manual, and anomalies that were seen once

**Found by** an independent model tester of the documented promises, and the testers of each area.

| Contradiction in 0.2.0 | Resolution |
|---|---|
| Only `OUTCOME_UNKNOWN` takes effect, yet a `NOT_FOUND` release cancels | The manual names that exception. It changes no reservation |
| Abandoned writes are discarded always, or only after pauses of 500 ms | Always, since the fix of LOSS-4 |
| An overtaken write gets `OVERLOADED`, or is repeated | It is repeated while the caller is known to wait, and otherwise gets `OVERLOADED` |
| `status` works without a quorum, but not after a secured restart | The manual names that exception, which SECURITY-2 requires |
| Restored epochs exceed the old cluster's, or only the backup's | The old cluster's, since the fix of WRONG-7 |
| `NO_CAPACITY` means missing bandwidth, but faulty switches count as full | The table of errors names labels and faulty switches |
| Excess writes get `OVERLOADED`, but half got `OUTCOME_UNKNOWN` | See OUTAGE-1 |
| A replaced disk catches up before it votes, but counts in elections | It votes, and its vote stands in for no data |

| Anomaly | State |
|---|---|
| A consumer's gRPC exception was swallowed | Fixed with OUTAGE-30 |
| Long invalid fields exceeded the trailer limit | Fixed as WRONG-21 |
| `NETQUORUM_URL` did not override the directory | Fixed as LOSS-20 |
| `links --fullest 0` exited with 1, and `--url ,` used the directory | Usage errors now: `LauncherTest.invalidOptionValueIsAUsageError`. A malformed URL keeps its status 1, which a test of 0.2.0 demands |
| `port_source`, `fiber_length` and "1 Gig" were replaced by defaults | Refused now: `StatedValuesTest.unreadableValueIsRefused` |
| The shell example failed with a final slash in its URL | Fixed, without a test |
| `init` with a bracketed host left a partial directory | Fixed as MINOR-2 |
| Unescaped UTF-8 in a URL was stored as Latin-1 | Refused now: `ApiServerTest.unescapedUtf8InTheUrlIsRefused` |
| A `session_token` of 5,000 characters got an undocumented 414 | The manual states the limit of a request line |
| Directory modes | The manual now speaks only of the directories that have mode 700 |
| Coordinates out of range refuse a file that needs none | They are checked when a delay or a choice of region uses them: `StatedValuesTest.invalidCoordinateIsRefusedOnlyIfADelayOrRegionNeedsIt` |
| Links of the archive's manual to files that the archive lacks | The archive has those files: `DeploymentIT.archiveHasEveryFileThatItsManualLinksTo` |
| A collector in `JAVA_TOOL_OPTIONS` conflicts with the launcher's | The launcher moves it to `NETQUORUM_JAVA_OPTIONS`, which also covers the build, the caches and `local up`: `LauncherTest.collectorInAJvmVariableReplacesTheDefault` |
| An emulated switch saturates at 65,000 matches without `in_port` | Not reached; that is speed work |

**Cost.** Files with the three unread forms need an explicit value.
