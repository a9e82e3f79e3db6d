# WRONG-741: the Java client's topology watch omits the delay of its first message

**Found by** an independent model tester of the clients.

**How it showed.** A client that was paused between its call and the first message delivered a link as `UP`, with an age of about 200 ms, 2.7 s after its failure.

**Cause.** The arrival of the first message was the baseline of all ages. A later delay was also forgiven at 10 ms per second, as a possible difference of the clock rates.

**Fix.** The baseline is the transmission of the call, after the connection exists. No delay is forgiven. The baseline moves only if a message would otherwise have arrived before its creation.

**Rejected.** The manual's formula with its factor 1.01 gains 10 ms per second, so every watch would repeat its whole scope about twice a minute.

**Limit.** If the controller's clock runs faster, its gain hides as much of the network's delay: 0.36 s per hour at 100 ppm, and never more than that delay. If it runs slower, the ages rise, and the watch is repeated once they have been 100 ms above their minimum for 10 s, before any message is withheld: about every 17 minutes at 100 ppm.

**Cost.** Each age includes the round trip to the controller. A client whose round trip to every controller exceeds what the bound of 500 ms leaves gets no messages, and needs long polls.

**Test.** `TopologyChangeBufferTest.ageIncludesEveryDelaySinceTheCall`. It and `slowControllerClockWithholdsNoMessage` replace a test that demanded the wrong baseline.
