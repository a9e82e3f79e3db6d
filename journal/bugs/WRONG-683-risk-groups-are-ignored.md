# WRONG-683: risk groups under another key or spelling are ignored

**Found by** independent model testers of public file formats and of an operator's daily work.

**How it showed.** A path and its standby path shared a conduit that the file named under `srlgs`, or as "Conduit-7" and "conduit-7". `"risk_groups": []` loaded, and the groups stayed.

**Cause.** Only keys that start with "risk group" were guarded, only regions were compared by spelling, and an empty JSON list left no field.

**Fix.** Such keys are refused, also on a node. The controller refuses a second spelling, so the API is covered too. An empty list in a file becomes `clear` for a stored link.

**Test.** `PartialFileTest`, `InventoryAttributeTest.secondSpellingOfARiskGroupIsRefused`.

**Cost.** A load that changes a link's groups reads those of all links.

**What remains.** The API cannot tell an empty list from an absent one, so a request needs `clear`. Two spellings that are already stored stay until one of those links changes its groups.
