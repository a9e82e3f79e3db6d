# TEST-4: simulator misses seeded bugs

**Found by** an independent model tester of the test suite.

**How it shows.** CI's simulator seeds miss seeded bugs in four safety rules, and two other seeds were undecided.

**Cause,** as reported; no patch has confirmed it. Seeded bugs in session tokens, the abandoned-write fence, read visibility and fencing fail 0 to 3 of 60 seeds, and CI runs 16. For seeds 20195 and 20347 of ac80d21, the linearizability search exceeded its limit.

**Fix.** Each of the four rules has a mutant that a deterministic test must catch; read visibility had no such test. The two seeds replay only on their commit, and were not examined. `SeededBugTest` has a mutant for every checker, `MonotonicRevisions` included.
Its mutant "write the ingress rule first" had passed by chance: slow switches reveal it in 0 of 24 seeds. It now runs with link failures, which reveal it in 10 of 24.

**Test.** `SafetyRuleMutationTest` and `ReadVisibilityTest`.

**Cost.** 13 s of CI.
