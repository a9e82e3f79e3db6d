# WRONG-6: import replaced stated values

**Found by** an independent model tester who followed public bug reports of similar systems. Stated values became defaults, igraph's ports were swapped, directed GML edges were doubled, and a reload exchanged parallel links.

**Cause.** Each was a guess that took precedence over the file or the stored inventory.

**Fix.** A value that is stated but unusable is an error, as are ports whose ends are ambiguous. `directed` accepts 0 and 1. A reload that cannot match parallel links to their ports is refused.

**Test.** `StatedValuesTest`.

**Cost.** Some files that loaded with wrong values are now refused, with the cause. The inventory reply has `removed_nodes`.
