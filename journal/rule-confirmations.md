# Confirmations name rules, not hops

**Problem.** A confirmation was (slot, path revision, hop), sent once by the entry of that hop. A shared rule belongs to thousands of paths, a hop may have two rules (a pop and the next label), and a record has several legs.
A confirmation also never ended: an ingress that waited 10 s for one hop moved its traffic although another hop had restarted meanwhile.

## Options

All were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Keep (slot, leg, hop), and let each shared entry list the waiting paths | Memory and messages per path on the busiest switch, a join of two rules per hop, and still a second message type for early rules |
| Cache confirmations per rule at each controller until they are revoked | No message for a path on existing rules. But a lost revocation leaves a wrong cache for good, so it needs a reliable stream or leases, and up to 450,000 entries in each controller |
| Each owner broadcasts a watermark and its missing rules | One refused rule holds the watermark back, and rules are installed out of order. A fresh watermark is needed per block anyway, which is as many messages as the chosen option |
| **The owner confirms the rule anew to the ingress owner of each new path** | Chosen. An entry holds only a set of controller ids |

The cache looked like the only way to avoid a wait for existing rules. It is not needed: the hop's owner sees the path in the appended block, so its confirmation travels beside the commit.
`SharedSegmentTest` shows both halves: a path on existing rules needs no reply of another switch, and one that was appended needs no message after its commit.
The price is one hash lookup and one message item per hop, which is 140,000 per second in the whole cluster at 20,000 paths/s. An entry remembers its last confirmation, so the commit sends no second one.

## When a confirmation counts

It carries the rule's action and revision, the epoch and connection, and the last decision that its sender had seen. The last is what makes a lost revocation harmless for later paths:
no path uses a statement from before its own decision. A lost revocation can only make an ingress act on a restart that happened *during* that path's installation, which nobody can tell from one just after it.

Shared and per-hop rules, early and committed ones, and all legs use this one message. The feed no longer decodes both versions of a record for a transit hop, but only the changed path, and nothing when a path with segments is removed.
A takeover loads shared rules by switch. It still visits the records on its links, undecoded, for per-hop paths and unconfirmed ones.

**Wrong first.** The period of a confirmation ended whenever a table was detached. A controller that rotates its tables through too little memory then never had all hops of a path confirmed at once (`TableRotationTest`).
It now ends with the master role, or with a listing that a difference causes.

**Two paths can have equal ingress rules**, after a move onto the same segments. The ingress took the older one as installed, so a higher rate would have rewritten the rule with a new meter again and again. It takes the newest.

**A label can change its table**, from a pop to a swap. The old pop rule outranks the new rule, so the confirmation waits for its deletion.

## Lost rules

A restarted switch gets its shared rules back without any log entry: 1 command for 100 paths in the test. Only a rule that the switch *refuses* concerns reservations, since they must stop reading `INSTALLED`.
The owner tracks that per rule, and one search per switch finds the paths, which are then renewed in batches.

A logged mark per rule, with the state derived at each read, would save those renewals. It was not built: watches and the restorer work on records, and each of those paths needs a decision to move anyway.

## What the simulators found

| Check | Result |
|---|---|
| `RandomFaultSimulationTest` with per-hop paths, one and two segments, and the lowest free label | 200 seeds pass |
| 13 mutations, one per safety rule | Each fails its named test |
| Whole controllers | One seed showed that a link's removal deletes its segment entry rule while an upstream ingress still sends. Those packets may be dropped. But they reached the binding-label rules, whose labels share the range of segment labels, so those rules must match only the last label |

## As built at commit 9f978fd3

### Confirmations

A confirmation names one transit or egress rule, shared or not, and serves every path that it was sent for. Once a path's own confirmation is logged, its ingress rule needs no other.

| The ingress owner counts it only if | Reason |
|---|---|
| It names the rule's action and allocating decision | The label may have had another rule, or another leader may have used the sequence number |
| Its sender had seen the path's decision | The end of an earlier confirmation may have been lost |
| No entry of a higher term was applied before the path | The sender removes the early rules of entries that a new leader overtook |
| The switch still has the sender's epoch | An owner that took over before the entry removes an early rule as an orphan |
| The sender has not reported the end of its connection, or a lost rule | OpenFlow has no boot id, so the switch may have restarted |
