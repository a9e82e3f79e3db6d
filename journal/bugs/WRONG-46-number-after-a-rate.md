# WRONG-46: a label still gave the higher of two rates

**Found by** an independent model tester of the fix of WRONG-43. "100 Mbps down / 20 up" and "up:20 down:100 Mbps" gave 100; "CIR 20, port 1 Gbps" and "20-1G" gave 1,000.

**Cause.** That fix looked only before the rate, assumed the rate's unit, and took "up:20" for an interface name.

**Fix.** A number without a unit, anywhere in the text, makes it ambiguous if it is lower in the rate's unit or in Mbit/s. A name has a digit directly after a letter, or a slash as in "xe-0/0".
A bare number is never read as kbit/s, since that would refuse every circuit number.

**First attempt.** It left out named rates, so another tester got 1,000 from "GigE, CIR 20". One digit directly beside such a rate is a count.

**Test.** Nine cases of `StatedValuesTest.unreadableValueIsRefused` failed before the fix. Two more are a third tester's: after "OC-3/", only another optical level is no bare number.

**Cost.** A new link with a label such as "1 Gbps, port 12" needs a stated capacity.
