# WRONG-35: free text with several rates gave the highest

**Found by** an independent model tester of the fixes of WRONG-5 and WRONG-6. "2 to 34 Mbit/s" gave 34, "50/500 Mbps" gave 500, and the type "10GE" hid the label "CIR 100 Mbps".

**Cause.** Only a hyphen joined two numbers to one unit, and only the first label with a rate was read.

**Fix.** `LabelRates` reads a chain of numbers with any dash, slash or joining word, and every label of the edge. The lowest rate counts.

**Test.** `StatedValuesTest.rateIsRead` and `lowestRateOfAllLabelsCounts`.

**Cost.** An ambiguous name now refuses a link without a stated capacity even if its `LinkLabel` is clear.
