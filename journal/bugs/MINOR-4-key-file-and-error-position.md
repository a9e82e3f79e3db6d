# MINOR-4: a valid key file was refused, and an unknown key had the wrong line

**Found by** an independent model tester who followed public bug reports of similar systems.

**Cause.** The PEM reader decoded text outside the block. Jackson reports a record's unknown keys at its end, and only if its constructor succeeds.

**Fix.** `PemFiles` decodes only the block. `JsonKeys` checks the keys in a first pass.

**Test.** `ClusterInitializerTest.privateKeyMayHaveTextAroundItsPemBlock`, `ConfigFileTest.misspelledRequiredKeyIsNamedAtItsLine`.

**Cost.** None.
