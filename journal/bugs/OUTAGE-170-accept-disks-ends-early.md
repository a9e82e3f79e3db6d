# OUTAGE-170: `accept-disks` ends before the cluster can elect a leader by itself

**Found by** CI, once, on a busy host: in `RestartTest`, no write succeeded in the 2 minutes after a successful `accept-disks`.

**Cause.** The acceptance, and the command, ended with the first leader. A rebooted controller is confirmed only by a commit of that term.
If a stall of 0.8 s ended the term before both had learned of one, no majority was confirmed, and the cluster again waited for the lost member, or for the operator.
That first exchange needs an fsync and runs code for the first time, so it is the slowest one on a busy host.

**How it was found.** The test's message had only a count, so it now has the errors of the writes and the status. 28 runs on overloaded cores passed, and so did 200 seeds of the whole-controller simulator with a random pause. The cause came from reading what else
needs the acceptance, and a scripted pause of the follower then showed it in the simulator. That run of CI left no logs, so another cause is not ruled out.

**Wrong guesses.** Link probes that never restart, a client that keeps a fence from before the acceptance, and lost labels that are never logged. All were newer than this code.

**Fix.** The acceptance ends, and the command succeeds, once the leader finds a majority confirmed. No write is acknowledged earlier, since W counts only confirmed members.

**Test.** `AcceptedDisksScenarioTest.acceptanceOutlastsALeaderThatStepsDownBeforeAMajorityIsConfirmed`, which failed first.

**Cost.** The command takes about 0.7 s longer.
