# MINOR-1: files that 0.1.0 read were refused

**Found by** an independent model tester who followed public bug reports of similar systems. They were NetworkX's GML and the Topology Zoo's Arnes.

**Cause.** 0.2.0 refused labels with an unclear unit, and some GML that NetworkX writes.

**Fix.** A label gives its lowest reading ([WRONG-5](WRONG-5-label-overwrites-capacity.md)), so `GB/s` counts as bits. The GML parser reads what NetworkX writes.

**Test.** `StatedValuesTest`. The 276 files of the Topology Zoo were not loaded again.

**Cost.** None.
