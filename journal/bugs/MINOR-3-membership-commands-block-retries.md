# MINOR-3: three membership tasks failed

**Found by** an independent model tester who followed public bug reports of similar systems. A removed address could not be added again, a failed `init --add` blocked its retry, and `local up` failed after a removal.

**Cause.** `init --add` and `local up` took the members from files that keep removed controllers. `init --add` left a half-written directory.

**Fix.** A new controller replaces the earlier one with its peer address in its configuration; `add-controller` still refuses the address of a member. A failed `init --add` deletes what it wrote. `local up` waits only for members.

**Test.** `ClusterInitializerTest.addedControllerCanTakeTheAddressOfAnEarlierOne` and `failedAdditionCanBeRepeated`, `LocalClusterTest.clusterRestartsAfterTheRemovalOfAController`.

**Cost.** `add-controller`, not `init --add`, reports a member's address.
