# WRONG-893: a switch that recovered during a pair search caused `NO_PATH`

**Found by** a model reviewer of the code, as a lead, and then on real processes by an independent model tester of the clients' record. A test that clears the switch's condition at each lookup in turn confirmed it.

**Cause.** The search skipped a switch that could not install rules. `StandbyPlanner.findBestPair` then read the set of those switches again, found it empty, and concluded that no pair exists.

**Fix.** It reads the set once, and the refusal depends on whether the searches have met such a switch.

**Test.** `StandbyPlannerTest`. The tester's script got 10 `NO_PATH` in 12 recoveries before, and none among 105,600 dry runs after the fix. **Cost.** None; a refusal beside an unrelated faulty switch saves a search.

| Other place | Result |
|---|---|
| The search for a single path | Refuted: it counts those links as full while it runs |
| `PathPlanner.findDownReason` | Has the same second read, and is unchanged. The recovery changes the topology version, which repeats the search at once |
