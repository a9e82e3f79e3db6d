# OUTAGE-771: after the upgrade, a full switch restored no Ethernet service

**Found by** an independent model tester of the data plane. It was a regression from WRONG-643.

**How it showed.** Release 0.4.0 filled a switch with 30 services. After the rolling upgrade a link failed, and all 30 stayed `COMMITTED` beside a free detour. Release 0.4.0 restores them, since the ingress rule changes in place.

**Cause.** Both ends of a service waited for every rule of the frame table, including the two new ones, for which the switch had no entries.

**Fix.** `TransitRules.isOptionalRule` names the static rules without which paths and probes work: those two, the host filters and the rules of restricted ports. Only a new reservation that depends on a restricted port still waits for them.

**Other places**, from all static rules that 0.4.0 lacks:

- Probes, discovery and `move-foreign-rules` waited for all static rules, so no end verified a link between two full switches. They now wait only for the required ones.
- The return rule of probes gets a new key at cluster version 5. A full switch deleted the old rule although it had refused the new one, and then returned no probe. It now keeps the old one, like the MPLS drop rule.
- The other probe rules and the handoff rule change in place. Nothing that restores a path waits for the purge rule.

**Test.** `FullTableUpgradeTest`.

**Cost.** Until such a switch has the entries, it treats priority tags, type 0x8848 and hosts' packets as 0.4.0 did. `status` reports the refused rule, and new paths avoid the switch in transit (OUTAGE-80).
