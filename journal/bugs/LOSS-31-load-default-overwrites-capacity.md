# LOSS-31: `topology load` replaced a concurrently stored capacity by its default

**Found by** an independent model tester of the operator's tools.

**How it showed.** A file added a link without a capacity, while another client added it with 100 Mbit/s. Both succeeded, and the link had 10,000, in 9 and 14 of 24 tries. Either serial order gives 100.

**Cause.** The import chose defaults from a read of the inventory, and sent them as stated values. Nothing tied the write to that read.

**Fix.** Elements that the read lacked carry `expect_new`. The controller refuses the load with `ALREADY_EXISTS` if one is stored with other values, and the CLI then reads and imports again, three times in all. `local up` reports the refusal.

**Rejected.** An expected revision of the whole inventory: unrelated changes would starve a large load, as in OUTAGE-33.

**Test.** `InventoryLoadTest.defaultsReplaceNoValueThatWasStoredAfterTheRead` fails without the mark.

**Cost.** Two bytes per new element, and one field each in `Node` and `Link`.
