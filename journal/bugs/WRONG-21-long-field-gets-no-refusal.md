# WRONG-21: a long invalid field gets no refusal

**Found by** an independent model tester of access control.

**How it showed.** A field of 9,000 characters got `OUTCOME_UNKNOWN` or `NO_QUORUM` over gRPC.

**Cause.** The refusal quoted the value, and exceeded the 8 KiB of trailers that gRPC clients accept.

**Fix.** `ApiException` bounds every message by its percent-encoded length. A longer one keeps 250 characters at each end, which name the field and the rule.

**Test.** `ApiServerTest.refusalThatQuotesALongValueKeepsItsReason`.

**Cost.** Messages over 6 KiB are abbreviated over HTTP too.
