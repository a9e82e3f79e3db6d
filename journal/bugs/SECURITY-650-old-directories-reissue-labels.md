# SECURITY-650: a return to old directories reissues labels and epochs

**Found by** an independent model tester of the operator's tools. After the documented return, the first new reservation got the binding label and the traffic of a lost one. If owners had changed, every switch refused the cluster.

**Cause.** With all members present it was an ordinary election, so no identifier advanced.

**Fix.** A log without its membership record makes the next election [a recovery](../history-breaks.md).

**Other places.** Starting one output of `init --restore` twice repeated its epochs and labels. The first leader now advances them, by its own clock.

**Tests.** `HistoryBreakTest`, also for a power loss before the election, and for a power loss that is no break. `FileHostRecordsTest` for the mark.

**Cost.** One flag in the status of an unconfirmed boot, which 0.4.0 ignores. A leader of 0.4.0 still holds an ordinary election.
