# WRONG-20: the match 0.0.0.0/0 reads back empty

**Found by** independent model testers of admission and of the clients.

**How it showed.** A PUT of the match that a GET had returned got `INVALID_ARGUMENT`.

**Cause.** A record stores an absent prefix and a prefix of length 0 alike, and both were returned as absent. A request must name a selector.

**Fix.** A match without any other selector is returned with `ipv4_destination` `0.0.0.0/0`. Beside another selector, such a prefix still reads back empty, which means the same and is accepted.

**Test.** `RequestParserTest.destinationReadsBackAsItWasSent`.

**Cost.** None.
