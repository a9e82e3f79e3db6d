# The cost of reads

## Problem

Only writes and single reads went through `WorkScheduler`. Every other read ran in arrival order, on the state thread or in the background pool of two threads, and also after its caller had gone.
One token could therefore stop all controllers ([CRASH-630](bugs/CRASH-630-resumed-watches.md)), depose the leader ([OUTAGE-632](bugs/OUTAGE-632-listings-depose-the-leader.md)) or block the other clients ([OUTAGE-633](bugs/OUTAGE-633-reads-block-other-clients.md)).

## Options

Only the last was built.

- **`WorkScheduler` with batches of one.** Clients take turns by item, whereas the costs of reads differ by a factor of 10,000. Under overload it also lowers the permitted wait to 62 ms for all clients, which is less than one large read of another client.
- **A rate limit per token.** No rate suits both a small and a large state, and it would refuse 1,000 watchers that resume after a failover.
- **Short pages**, which end after some number of slots. Programs that ask for one element would get an empty page.
- **A page that is scanned in slices.** It would no longer show one state, and the filter's candidates would have to be found again for each slice.
- **`FairExecutor`**, which charges the measured time.

## Design

`FairExecutor` is start-time fair queueing: the next task is one of the account that has used the least time. An account is a token, on all its addresses, or an address in a cluster without tokens.
A task does not run if its call has ended, and gets `OVERLOADED` if it has waited for 2 s.

On the state thread, a slice ends after the task that passes 1 ms, and a pause as long as the slice follows. The pause is a timer, since the event loop does not poll its sockets while tasks keep arriving.
That thread has four executors: for queries, for the status, and for each of the two watches. A token's listings thus delay neither its health checks nor its watches.
In a pool, an executor has at most one task per thread, so the controller's own work waits for one slice.

## Costs

R is the number of reservations, L that of links and S that of switches. The costs were read from the code. "Fair" means a `FairExecutor`.

| Method | Work | Thread | Bound |
|---|---|---|---|
| `Reserve`, `Resize`, `Reroute`, `Release` | A search and a decision | Search pools, admission | `WorkScheduler`, search budgets |
| `GetReservation`, `GetOwner`, `GetFence`, `GetQuorums`, `ListTokens` | Independent of R and L | State | `WorkScheduler` for the first; the client's call memory |
| `ListReservations` | One pass over the slots, and the page; then its encoding | State; background | Fair, fair |
| `WatchReservations`, `WatchOwners`: changes and backlog | 8 visits per unit of a message's weight | State | Fair, in steps; the weight falls with the number of watchers |
| The same: full state | A copy of 4 bytes per slot; then 65,536 visits per message | State; virtual threads | Shared and spaced; fair, in steps |
| `ListEvents`, `GetHistory` | The list of pages; then one pass over the events | State; background | Fair, fair |
| `GetUsage` | Two requests to a switch | Switch | A share of 96 slots per switch |
| `GetFailureImpact` | A copy of the state; then a search per affected path | State; background | Fair; one per controller, which ends with its caller |
| `GetInventory`, `ListLinks`, `DiscoverLinks` | At most a copy of the bookings; then L | State; background | Fair, fair. Concurrent discoveries share a run |
| `ListDrains`, and the replies of `StartDrain` and `EndDrain` | The slots on the drains; then at most 1,000 searches | State; background | Fair, fair |
| `GetTenant`, `ListTenants` | The endpoints; the tenants | State | Fair |
| `GetStatus` | L; then S | Search pool; state | Fair, fair |
| `GetTopology`, `GetLoad` | The links of the scope | Switch; the connection's | `ReadBudget`, a share of the permits and of the reply memory |
| `WatchTopology`, long polls | The same, per period | Switch; background | One step at a time per watch or scope |
| `ExportBackup` | A capture; then R | State; a virtual thread | Fair; the reply memory |
| `LoadTopology`, removals, drains, tenant writes | L, and for detours a copy of the state | State; background | Operators only; one per controller |
| Members, quorums, tokens, `MoveForeignRules` | Independent of R, or one switch's rules | State; switch | Operators only |

| Background job | Work | Bound |
|---|---|---|
| `FailureScanner` | The candidates | 1,024 slots per task, in a fifth of the state thread |
| `Reoptimizer`, `ReturnSweep` | R | A fixed number, or a fixed fraction, of the slots per period |
| `AssignmentPlanner` | S | Only after a change, in one task |
| Metrics and the log of faults | L and S | Every 5 s and 1 s, independent of the scrapes |
| Compaction of `RecordPages` | R | 32 slots per change |

## What remains

- **A task is not interrupted.** The pass of a listing, the copy of a simulation and the scan of the events are single tasks whose length grows with the state. They were tested with 200,000 reservations, and not timed at the limit of a large heap.
- **The single simulation and the single inventory change of a controller have no queue**, so a token that repeats them makes other tokens retry theirs. An inventory change continues after its caller has gone, and its copy of the state is not charged.
- **A reserve that is refused for its egress port** visits the records of that switch on the admission thread, where clients take turns by request.
- **The quotas of slots and memory** still count a token once per address. Many hosts often share a token, and one quota would refuse their watches below the documented number.

## Test

`BusyTokenTest` fills a cluster with 60,000 reservations. One token then keeps 2,000 calls of each method open at the leader, and opens watches, which must all be served.
Each resize, listing and history read of another tenant must succeed at that controller within 10 s, and the term must stay. On release 0.4.0 with 100,000 reservations, the listings of 0.3 s made the leader unusable for the remaining 25 s of the run.
