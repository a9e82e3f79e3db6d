# WRONG-48: a reserve that the Java client reported as INVALID_ARGUMENT took effect later

**Found by** an independent model tester of the clients.

**How it showed.** A proxy delayed the first attempt of a reserve to a switch outside the inventory. The retry got `INVALID_ARGUMENT`, which the CLI reported. The switch was added, and the first attempt booked 900 Mbit/s.

**Cause.** The client listed the reasons that leave an unknown outcome open, and omitted this one, which a controller gives without the log. The manual's list had the same omission.

**Fix.** The client and the manual instead list the five refusals that the log records. After an unknown outcome, any other reason ends the call with `OUTCOME_UNKNOWN`, whose message quotes it.
The controller is unchanged: a program that does its own retries must follow the same rule.

**Test.** `NetquorumClientTest.refusalAfterAnUnknownOutcomeIsAnUnknownOutcome` fails for `INVALID_ARGUMENT` without the fix. The original script gets `OUTCOME_UNKNOWN`.

**Cost.** An invalid write whose first reply was lost reports `OUTCOME_UNKNOWN`.
