# The simulation of a failure

**Problem.** An operator could not tell what a failure would hit. The dry run of a removal came close, but covers no risk group, and answers another question: a removal books each detour beside its old path
and preempts nothing, because the old paths still work.

`FailureSimulator` therefore drives the same parts (`PathPlanner.planRestoration`, `PathRules.moveRecord`, `PreemptiveSearch`, `VictimSelector`) towards the end state of a real restoration:

- Records go by priority. Each decision is confirmed at once, which frees the old path, as the real confirmations soon do.
- A record without a path may preempt. Its victims go `DOWN` and join the queue, so they can move elsewhere.
- The records that went `DOWN` get a second search, as the real retries give them, since later ones have freed bandwidth.

Running whole controllers in virtual time would be exact, but needs the simulator in the product and a model of every switch. `FailureImpactTest` instead compares predictions with what whole controllers do after the cut.

Real controllers restore their shares concurrently, so among equal priorities they may choose other winners. A stale link counts as unusable; refusing with `STALE_VIEW`, as a removal does, would make the call useless
in a large network that always has some unreachable switch, so the reply has `uncertain_count`. The loss of only a standby path is simulated, but not reported.

**Cost.** One controller with its emulator on 3 shared cores, 3,000 switches and 60,000 reservations, timed over HTTP: the busiest switch (21,683 paths) took 0.90, 0.80 and 0.75 s, about 37 us per path. An edge switch with one path took 6 ms.

**Accuracy.** On that cluster, with three priorities, 10% standby paths and full links, the prediction for the busiest switch was 21,528 moved and 12 `DOWN`, in 1.2 s. The real failure, run once, moved 21,556 and took 17 `DOWN`:
the same 12, and 5 victims of preemptions at priority 7. A first comparison seemed to miss 1,200, but had counted the reservations that were `DOWN` before the failure; the reply omits those.

The first version ignored what becomes of standby paths ([WRONG-421](bugs/WRONG-421-simulation-ignores-standby-paths.md)). The cost above is from before that fix, which adds a search for each protected reservation that loses a path.
