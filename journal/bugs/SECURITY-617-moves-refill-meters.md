# SECURITY-617: edits that moved and resized a path exceeded its rate

**Found by** an independent model tester of the data plane. A reservation of at most 2 Mbit/s passed 495 to 518 Mbit in 20 s, against 42 allowed.

**Cause.** A move that changes the rate takes a second meter, which starts full. The [count of refills](../meter-refills.md) knew only modifications of the installed meter.

**Fix.** A second meter counts as a refill, and is added only when the pacer allows the change of rate. The old path forwards meanwhile. A move from a failed path never waits.

**Test.** `ResizePacingTest.movesWithResizesAdmitNoMoreThanWasBooked`, and `moveFromAFailedPathIsNotPaced` for the exception.

**Cost.** Such edits wait like other repeated resizes, up to 2 s.

**Other place, still open (MINOR-9).** A new reservation starts with a full meter too, so a loop of release and reserve gains one burst per round. `ResizePacingTest.loopOfReleaseAndReserveGainsABurstPerRound` asserts that. These designs were worked out on paper, and none was built:

| Option | Why not |
|---|---|
| The next reservation of a match inherits its count | Each labeled reservation has a new match, and a sender can vary its prefix |
| Count per tenant or port | It cannot tell the loop from ordinary short reservations, and would allow two per second at 1 Mbit/s |
| Charge only the bytes that passed | The counters of Open vSwitch lag by up to 500 ms, which is longer than such a reservation lives. Reading the meter at its deletion, 1 s later, might work |
| Start a meter with a small burst | It drops conforming packets of 64 KiB, and the later increase is a refill |
