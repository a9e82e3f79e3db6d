# MINOR-12: restarts fill disk

**Found by** an independent model tester of the operator's tools.

**How it shows.** Each start keeps another 8 MiB of log, so a restart loop fills the disk.

**Cause,** as reported; no patch has confirmed it. `LogWriter` preallocates a segment at each start and never truncates the previous one. Snapshots, which free segments, are triggered by the size of entries and not of files.

**Fix.** Not reached.

**Test.** `known-issues/run MINOR-12` is an expected failure. It covers one case.
