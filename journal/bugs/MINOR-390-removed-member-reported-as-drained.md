# MINOR-390: a removed controller is reported as drained

**Symptom.** After a drain, the removal of that controller and a reboot of all hosts, the status of a cluster without a leader listed it as drained.

**Cause.** A reboot resumes the commit index at the membership record, which is the entry of the removal. The drain ends only in the next entry.

**Fix.** Only voters are reported as drained. `LifecycleTest.removedMemberIsNotReportedAsDrainedAfterAReboot` covers it.
