# OUTAGE-923: a change of leader ended an inventory upload

**Found by** the model that worked on [OUTAGE-51](OUTAGE-51-inventory-chunks-time-out.md), on real processes.

**How it showed.** With uplinks of 2 Mbit/s, a load of 800 kB got "the inventory change did not apply in 4 attempts" after 4 s. The logs showed a degraded leader that transferred its leadership.

**Cause,** inferred from the logs and the code. The whole load had four attempts, and each resent chunk used one. A transfer resends once when the leader is unknown and once when it is known, and a duplicate restarts the upload.

**Fix.** Each chunk has four copies, and the load four starts. Its timeout of 55 s still bounds both.

**Test.** `SlowInventoryUploadTest.uploadSurvivesTheLossOfOneCopyOfManyChunks`.

**Cost.** A load that keeps losing chunks fails later.
