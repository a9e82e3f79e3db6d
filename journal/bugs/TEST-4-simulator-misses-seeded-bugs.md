# TEST-4: simulator misses seeded bugs

**Found by** an independent model tester of the test suite.

**How it shows.** CI's simulator seeds miss seeded bugs in four safety rules, and two other seeds were undecided.

**Cause,** as reported; no patch has confirmed it. Seeded bugs in session tokens, the abandoned-write fence, read visibility and fencing fail 0 to 3 of 60 seeds, and CI runs 16. For seeds 20195 and 20347 of ac80d21, the linearizability search exceeded its limit.

**Fix.** Each of the four rules has a mutant that a deterministic test must catch; read visibility had no such test. The two seeds replay only on their commit, and were not examined. `SeededBugTest` has a mutant for every checker, `MonotonicRevisions` included.
Its mutant "write the ingress rule first" had passed by chance: slow switches reveal it in 0 of 24 seeds. It now runs with link failures, which reveal it in 10 of 24.

**Test.** `SafetyRuleMutationTest` and `ReadVisibilityTest`.

**Cost.** 13 s of CI.

## The two undecided seeds

**Cause,** from replaying both on ac80d21 and printing the id's history. A leaderless period had queued some 20 writes of one id, which were all concurrent and all acknowledged, and several reserves had an unknown outcome.
The depth-first search guessed one of those reserves. A resize applies to any reservation, so a wrong guess showed only after every subset of the resizes had been tried.
My first guess, that the subsets of the writes with unknown outcomes were the cause, was wrong: each history has only 5 or 6.

| Option | Verdict |
|---|---|
| A higher limit | 50 times the limit had not sufficed; the cost is exponential |
| Require that a resize applies to the body in its reply | Changes the specification, and leaves the subsets on the right body |
| Require the order of the revisions | Wrong: a reply can carry a later write's revision |
| Search in rounds, where round n lets n writes precede a write with a lower revision | Chosen. It reorders the same exhaustive search, so no verdict changes |

**Result.** With `OrderSearch` copied into ac80d21, both seeds pass, and no id needs more than 2,000 configurations, against over 2,000,000 before. Neither hid a bug.
A history without an order must still be searched exhaustively. If that exceeds the limit, the run fails as before.

**Test.** `OrderSearchTest` has such a history with 40 resizes, and compares the verdicts on 5,000 random histories with those of trying every order.
