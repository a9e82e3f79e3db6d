# WRONG-5: a number in a link's name became its capacity

**Found by** an independent model tester who followed public bug reports of similar systems. "Circuit 4711 - 100 Mbps" booked 4,000 Mbit/s.

**Cause.** The import searched labels for rates, read unrelated numbers as ranges or counts, and treated the guess as a stated value.

**Fix.** `LabelRates` takes the lowest reading of a label, and the result applies only to a new link without a stated capacity.

**Test.** `StatedValuesTest`.

**Cost.** A reload no longer changes a capacity from a label.
