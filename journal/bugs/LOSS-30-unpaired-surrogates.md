# LOSS-30: Java ids with an unpaired surrogate named another reservation

**Found by** an independent model tester of the clients, as a lead. A test against a scripted server showed that the client sent such a request.

**Cause.** Protobuf encodes an unpaired surrogate as `?`. Ids that were truncated within a character therefore merged with each other, and a release could end another one's reservation.

**Fix.** The client refuses a call with such a string in any field, unsent, with `INVALID_ARGUMENT`. The scope of a watch is not checked.

**Test.** `NetquorumClientTest.textWithAnUnpairedSurrogateIsRefusedUnsent` fails without the fix.

**Cost.** One pass over the fields of each request, which was not measured.
