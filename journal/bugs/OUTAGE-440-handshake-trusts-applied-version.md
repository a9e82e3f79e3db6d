# OUTAGE-440: after a reboot, controllers refuse each other's versions

**Symptom.** A cluster at version 5 whose releases support 5 to 6 never formed again after a reboot of all hosts. An independent test on three processes found it. Release 0.4.0 could not meet it, since its range starts at 4.

**Cause.** The handshake required the higher of both applied versions to be in both ranges. After a reboot, that is the version of the last snapshot, 4.

**Fix.** An applied version is a lower bound. It refuses only a range that ends below it, and disjoint ranges refuse each other. A range that starts too high is caught by the manifest, by the leader's first append, and by `add-controller`, which reads the version linearizably. `PeerVersionsTest` has the case.
