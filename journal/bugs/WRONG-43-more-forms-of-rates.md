# WRONG-43: further forms of free text gave too high a capacity

**Found by** an independent model tester of the fix of WRONG-35. "2 up to 34 Mbit/s" gave 34, and "100 down / 20 up Mbps" gave the default.

**Cause.** That fix listed the words that can join two numbers, and such a list is never complete.

**Fix.** Any lower number without a unit before a rate makes the text ambiguous, unless it is a count or part of a name. So does a unit that is apart from its number.

**Test.** `StatedValuesTest.unreadableValueIsRefused` and `rateIsRead`.

**Cost.** A new link with a label such as "port 1, 100 Mbps" needs a stated capacity.
