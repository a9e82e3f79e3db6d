# WRONG-687: a removal is refused although all detours fit

**Found by** an independent model tester, from a suspicion in a review. Reservations of 100 and 200 Mbit/s with detours of 200 and 100 were refused or not, by the order of their creation.
A source with 24 free meters and 40 reservations was always refused, and with `--force` the reply listed 16 as `DOWN` that all moved.

**Cause.** One greedy pass planned all moves at once, and each move holds a second meter until it is confirmed.

**Fix.** If that pass lacks capacity, `DetourPacker` plans *rounds*, and assumes the confirmation of each before the next. Up to 20,000 reservations, it also tries three more orders, with the failed ones first.
Nothing moves unless all fit. The first round is then a batch, as in a large removal, and the next plan waits up to 5 s for its confirmation. Rounds need cluster version 5.
Exact packing is NP-hard, so the refusal now says that the search found no detours, and not that there are none.

**Other places.** Switch removals, raised delays and dry runs use the same planner. The leader's own search for late reservations stays greedy; if it fails, the origin plans again.

**Test.** The tests of orders and rounds in `RefusedRemovalTest`.

**Cost.** One more copy of the state per plan. A refusal for capacity repeats its searches up to four more times, or once above 20,000 reservations.
If a source does not confirm a round, an unforced removal ends with `OUTCOME_UNKNOWN`, and the paths of that round stay moved.
