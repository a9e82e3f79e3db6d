# MINOR-61: a refusal without figures named an irrelevant full switch

**Found by** a [fuzzer with small tables](../explained-refusals.md).

**Symptom.** Under load, `NO_CAPACITY` named a full transit switch although no path through it had the bandwidth, so freeing its entries did not help.

**Cause.** The message named the first full switch that the refused search had met. Only the explanation checked that, and it is skipped under load.

**Fix.** A refused search that meets a full switch searches once more, for bandwidth alone, and the message names a full switch on that path. The same search already found a switch that refuses rules.

**Other places.** A refusal with figures checked that such a path exists, but could still name a switch beside it. It now names one on it.

**Cost.** One more search for such a refusal; not measured. Other requests pay nothing.

**Test.** `TableLimitTest.refusalWithoutFiguresNamesAFullSwitchOnlyIfItsPathHasTheBandwidth`.
