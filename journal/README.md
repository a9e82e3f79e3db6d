# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. Entries describe the code of their time, and a later one may replace an earlier one.
A last section "As built" holds the detailed rules, limits and timeouts at the commit that it names. The [manual](../README.md#documentation) describes the present, and [bugs/](bugs/README.md) has the records of bugs.

## Start here

- [safe-resizing](safe-resizing.md): quorums are resized safely by keeping commits at a majority, and making only the reply wait for W.
- [restarts-and-old-disks](restarts-and-old-disks.md): two records outside the data directory tell a restart from a rollback.
- [admission-thread](admission-thread.md): the log holds the leader's decisions instead of commands that every replica decides.
- [shared-segments](shared-segments.md): paths share immutable rules, which removes the switches' rule rate as the floor of restoration.
- [revalidation-evidence](revalidation-evidence.md): expiring sentinel rules prove that the flow cache is current, and replace a timer of 400 ms.
- [booked-entries](booked-entries.md): booking table entries at admission replaces a distributed deadlock recovery.
- [view-ages](view-ages.md): echoed timestamps bound the age of a relayed value without comparing clocks.
- [abandoned-writes](abandoned-writes.md): fences keep a write whose caller has gone from undoing a later one.
- [where-the-time-goes](where-the-time-goes.md): the stages of a write and a restoration, on 48 separate machines.

## Consensus and storage

- [replication-path](replication-path.md): one relay per region forwards batches and counts acknowledgements.
- [batch-interval](batch-interval.md): CPU time follows the number of messages, so batches are rarer when the majority is distant.
- [consensus-thread](consensus-thread.md): consensus has its own thread, and one ordered queue to the state thread.
- [elections](elections.md): why terms passed without a leader after a split and with slow disks.
- [leader-succession](leader-succession.md): the best-placed candidate wins, and a transfer refuses no request.
- [unconfirmed-quorums](unconfirmed-quorums.md): the first rule for counting rebooted controllers lost writes with an even number of members.
- [lease-clocks](lease-clocks.md): a wall clock may shorten the holder's lease, but never the leader's wait.
- [clocks](clocks.md): every use of the wall clock, and the durations that must not follow its steps.
- [stalled-disks](stalled-disks.md): heartbeats hide a hung disk, so the leader measures durable progress.
- [slow-hosts](slow-hosts.md): round trips between consensus threads identify a slow host, which then only votes.
- [peer-transport](peer-transport.md): each thread has its own connection to every peer.
- [log-storage](log-storage.md): salted batches tell a torn tail from corruption in reused segments.
- [log-migration](log-migration.md): commands of 0.1.0 are replayed by a frozen copy of their rules.
- [rolling-upgrades](rolling-upgrades.md): a replicated cluster version names the formats that controllers may write.
- [history-breaks](history-breaks.md): a restore, `accept-disks` and a return to old directories advance all identifiers in one function.
- [lifecycle](lifecycle.md): which numbers a restored cluster may reuse, and how the membership changes.
- [lost-traffic](lost-traffic.md): after a restore, the neighbors of an unconnected switch keep its paths, and meter it as far as the bookings need.

## Quorum policy

- [quorum-policy](quorum-policy.md): a change needs a predicted gain beyond the counting noise.
- [policy-stability](policy-stability.md): one cause, such as the return of a region, makes one change.
- [write-quorum-cost](write-quorum-cost.md): a large W slows installations and failovers, so the policy charges for both.
- [acting-on-the-commit](acting-on-the-commit.md): switches follow the commit, so an installation waits for W only once.

## Admission and reservation state

- [large-removals](large-removals.md): a large removal moves its paths first, and answers only when the last detour has committed.
- [caller-probes](caller-probes.md): a fence is renewed only after a round trip to the caller.
- [reservation-protocol](reservation-protocol.md): a refusal is logged with the full links that prove it.
- [conflict-repair](conflict-repair.md): the leader searches again for the loser of a race, at first on an overlay.
- [direct-notices](direct-notices.md): the attempts to answer `INSTALLED` after one commit, and what reads must then do.
- [late-retries](late-retries.md): a retry states its age, so one that outlives the request history has no effect.
- [request-memory](request-memory.md): a bounded memory of requests refuses instead of forgetting.
- [write-state-machine](write-state-machine.md): each write is one state machine, and crosses threads in batches.
- [write-permit](write-permit.md): releasing a write's permit at the commit gained only in a cold burst, and was not kept.
- [work-scheduler](work-scheduler.md): one scheduler that sheds by queueing delay replaces all limiters and budgets.
- [overload](overload.md): why an overload outlasted its cause.
- [decision-format](decision-format.md): replicas apply decisions to encoded records without parsing protobuf.
- [flat-records](flat-records.md): records live in int arrays, since objects set the pauses of the collector.
- [legs](legs.md): one change of format gives records several legs and options.
- [reservation-indexes](reservation-indexes.md): an index per link replaces the scans of all records.
- [state-limit](state-limit.md): the smallest heap bounds the replicated state.
- [inventory-attributes](inventory-attributes.md): a change of limits or drains shares the graph and its routing index.
- [incremental-inventory](incremental-inventory.md): a small change no longer rebuilds a large inventory.
- [inventory-removal](inventory-removal.md): only the operator can declare a switch gone, and its index stays.
- [path-search](path-search.md): an exact search whose index stays valid when links fill.
- [accepted-bandwidth](accepted-bandwidth.md): a shortfall against sequential admission came from the trace generator.

## Services

- [two-way-services](two-way-services.md): both directions are legs of one record.
- [ethernet-pseudowire](ethernet-pseudowire.md): the rules that carry whole frames on both datapaths, and drop what they would alter.
- [match-overlaps](match-overlaps.md): the leader refuses matches that overlap by accident.
- [preemption](preemption.md): victims leave first, and the leader holds their bandwidth for the winner.
- [standby-search](standby-search.md): an exact search for two disjoint paths, by branching on blocking risks.
- [standby-promotion](standby-promotion.md): a promotion exchanges two legs, and needs no resource.
- [local-switchover](local-switchover.md): the ingress owner moves traffic without the log.
- [explained-refusals](explained-refusals.md): a refusal's figures are computed after its decision.
- [reservation-faults](reservation-faults.md): faults come from the view, beside the logged state.
- [tenants](tenants.md): ids, endpoints and quotas per customer.
- [usage](usage.md): a reservation's traffic is sampled on request.
- [event-history](event-history.md): every replica derives events into four bounded rings.

## Restoration and maintenance

- [restoration-actions](restoration-actions.md): one function maps a record to one action.
- [restoration-pacing](restoration-pacing.md): what slowed a mass restoration, including the staleness that it causes itself.
- [restoration-order](restoration-order.md): priorities hold across controllers, and failed searches are remembered by their cut.
- [restoration-on-segments](restoration-on-segments.md): the machine, not the window, limited restoration.
- [busiest-ingress-first](busiest-ingress-first.md): restoring the busiest ingress first showed no gain in the standard run, and was reverted.
- [ingress-indirection](ingress-indirection.md): groups at the ingress would save at most 21% of its changes, and were not built.
- [port-gates](port-gates.md): a drop rule at the neighbor frees the paths of a dead ingress.
- [drains-and-reoptimization](drains-and-reoptimization.md): a drain is an attribute of the inventory, and paths return after a repair.
- [refused-removals](refused-removals.md): a removal books its own detours, or is refused.
- [failure-simulation](failure-simulation.md): a simulation runs the real restoration on a copy of the state.
- [restoration-scheduler](restoration-scheduler.md): one order for all moves, with windows that follow the commit latency.
- [mass-preemption](mass-preemption.md): victims come from an index, and leave in steps.
- [deferred-confirmations](deferred-confirmations.md): confirmations waited for the end of a mass restoration; removed, since it gained nothing.
- [storm-and-partition-regressions](storm-and-partition-regressions.md): why writes were slow in the partition, and why paths stay on flapping links.

## Switches

- [port-roles](port-roles.md): a port gets another role only when nothing can send on the old one.
- [packet-sizes](packet-sizes.md): one function gives a path's overhead, for admission, probes, discovery and the manual.
- [flow-cache-purge](flow-cache-purge.md): how a defective flow cache is emptied through OpenFlow, and what that costs.
- [rule-reconciler](rule-reconciler.md): desired rules are a pure function, and one reconciler writes the difference.
- [rule-installation](rule-installation.md): each entry has one command in flight.
- [early-installation](early-installation.md): hop rules are installed while their commit is in flight.
- [rule-confirmations](rule-confirmations.md): a confirmation names a rule, and ends with its connection.
- [command-order](command-order.md): requests and restorations take turns on a saturated switch.
- [split-point](split-point.md): where a path's second segment starts.
- [shared-labels](shared-labels.md): a label must not mean two things, on two switches or at two times.
- [distinct-labels](distinct-labels.md): labels differ between links, so swapped cables drop packets.
- [segment-tables](segment-tables.md): only a link's port leads to the shared rules.
- [path-conversion](path-conversion.md): a path gets segments only where probes of that size pass.
- [owned-tables](owned-tables.md): owning tables and handing off replaces guesses about other writers.
- [table-occupancy](table-occupancy.md): how an owner stays within a table's limit, and learns an undeclared one.
- [overlapping-matches](overlapping-matches.md): drop rules keep a wide match from taking a narrow one's packets.
- [meter-ids](meter-ids.md): meters have no cookie, so ownership goes by a range of ids.
- [meter-refills](meter-refills.md): a resize refills the meter, so repeated ones repay their bursts.
- [faulty-switches](faulty-switches.md): duplicate dpids, refused rules and very slow switches.
- [link-probes](link-probes.md): the far switch returns a probe by static rules.
- [link-discovery](link-discovery.md): one run per call finds the cables, and no single host can forge one.

## Ownership and the view

- [ownership-assignment](ownership-assignment.md): the leader assigns owners from the controllers' reports.
- [rebalancing-rate](rebalancing-rate.md): rebalancing is bounded by rules, not only by switches.
- [minority-connections](minority-connections.md): a minority closes its standby connections, so switches dial the majority.
- [partition-availability](partition-availability.md): why a partition failed requests long after the election.
- [view-relays](view-relays.md): relays spread 40,000 events per second in few messages.
- [view-sessions](view-sessions.md): monotonic feeds alone did not keep a session in step with the true history.
- [late-feeds](late-feeds.md): a write measures link ages at its arrival, so a late feed delays it instead of blocking it.
- [encoded-reports](encoded-reports.md): feeds stay encoded, so forwarding is a copy.
- [wide-reads](wide-reads.md): a large reply gets its age after it is encoded.
- [topology-long-poll](topology-long-poll.md): a long poll leaves no buffer in which states can age.
- [network-status](network-status.md): every controller finds the network's faults in its own view.
- [paced-owner-changes](paced-owner-changes.md): optional moves are paced, and wait for busy targets.
- [takeover-work](takeover-work.md): what a mass takeover waits for.
- [view-under-load](view-under-load.md): why the view turns stale when CPU is short.

## Interfaces and security

- [read-costs](read-costs.md): the cost of every API method and background job, and who is charged for it.
- [api-server-and-client](api-server-and-client.md): one port serves gRPC and JSON, and the client leaves a paused controller.
- [call-multiplexing](call-multiplexing.md): many calls on one stream avoid most of gRPC's cost per call.
- [client-addresses](client-addresses.md): each address of a name counts as a controller.
- [client-limits](client-limits.md): resources are divided by address and token, and then by connection.
- [large-listings](large-listings.md): where the time of listings and backups went.
- [cli-compiler](cli-compiler.md): only commands with much output repay the optimizing compiler.
- [cli-startup](cli-startup.md): what each option saves in the start-up of a client command.
- [console-map](console-map.md): the map shows one level of groups at a time.
- [topology-import](topology-import.md): a stated value is read or refused, and an omitted one is kept.
- [cluster-credentials](cluster-credentials.md): two authorities keep a stolen switch from voting.
- [switch-certificates](switch-certificates.md): a certificate names the dpids that it may claim.
- [replicated-tokens](replicated-tokens.md): tokens are in the log, with a local copy that a majority verifies.
- [security-leads](security-leads.md): two leads that were no bugs.

## Performance and scale

- [one-machine-throughput](one-machine-throughput.md): with 48 controllers on one machine, cost follows wake-ups and cold caches.
- [host-load](host-load.md): no behavior depends on the host's load any longer.
- [commit-latency](commit-latency.md): what kept commits and reads above the network's floor.
- [write-latency-breakdown](write-latency-breakdown.md): the protocol's own waits, none of which was worth removing.
- [state-thread-cost](state-thread-cost.md): the cost of a write per replica, against its floor of cache misses.
- [switch-thread-cost](switch-thread-cost.md): why a failure or a storm delayed new requests by seconds.
- [peak-batching](peak-batching.md): batches grow with the load, in the log and in the client.
- [storm-profile](storm-profile.md): where the CPU time goes in a storm, at the peak and when idle.
- [aot-training](aot-training.md): the start-up cache is trained on a running cluster.
- [emulator-cost](emulator-cost.md): much of an apparent slowdown of restoration was the emulator's.
- [national-memory](national-memory.md): a controller's heap counts only a share of the rules.
- [national-failure](national-failure.md): two costs that grew with the size of a failure.
- [national-recovery](national-recovery.md): earlier snapshots shorten the catch-up with a million reservations.
- [national-watches](national-watches.md): changes are sent during the transfer of the full state.
- [overloaded-leader](overloaded-leader.md): where the time goes in the storm and the partition of 48 controllers on one machine.
- [write-cost](write-cost.md): what a write costs after the fixes of 0.4.1.
- [compiler-priorities](compiler-priorities.md): a starved fast compiler kept local controllers in the interpreter.

## Measurements

- [figures-0.4.0](figures-0.4.0.md): every run behind the figures of the release.
- [figures-after-isolation-fixes](figures-after-isolation-fixes.md): the standard run keeps its latencies after the first fixes of 0.4.1, but the start takes 29 s longer.
- [figures-one-machine](figures-one-machine.md): throughput, failure scenarios and topology shapes on 32 cores.
- [figures-wan](figures-wan.md): latency, restoration and failover with 48 controllers on separate machines.
- [figures-interfaces](figures-interfaces.md): each feature through gRPC, HTTP and the CLI, and at ten times the size.
- [figures-adaptive-quorums](figures-adaptive-quorums.md): the policy against pinned quorums, with the benchmark's conditions.
- [wan-measurements](wan-measurements.md): every attempt on separate machines, in order.
- [baseline-comparison](baseline-comparison.md): alternating runs against the tag `baseline`.
- [cost-of-correctness](cost-of-correctness.md): what the fixes of 0.2.0 cost at the reference size.
- [cost-of-the-last-fixes](cost-of-the-last-fixes.md): the fixes of 0.3.0 added 426 ms to an installation.
- [write-path-on-one-machine](write-path-on-one-machine.md): a comparison with 0.1.0 that the host's contention spoiled.
- [standard-run-after-restructuring](standard-run-after-restructuring.md): what owned tables and probes cost, and what the evidence of revalidation gained.
- [figures-after-overload-fixes](figures-after-overload-fixes.md): the standard run and the 48-controller run, alternately with earlier releases.

## Testing and code structure

- [package-structure](package-structure.md): how the import cycles were broken, and a table of old and new internal names.
- [consensus-simulation](consensus-simulation.md): each seed runs the production log under a random subset of faults.
- [controller-simulation](controller-simulation.md): simulating whole controllers finds the errors between packages and threads.
- [maintenance-simulation](maintenance-simulation.md): a brute-force search judges the paths after drains, edits and preemptions.
- [simulator-assumptions](simulator-assumptions.md): failing seeds in which the simulator was wrong.
- [membership-model](membership-model.md): Spin finds the fork that old disks cause after a membership change.
- [history-checking](history-checking.md): recording 40,000 requests per second, and checking them in seconds.
- [promise-audit](promise-audit.md): a second client and checker, written from the promises alone.
- [promise-audit-0.4.0](promise-audit-0.4.0.md): each promise of 0.4.0 with its evidence from recorded histories, and those that had none.
- [reservation-review](reservation-review.md): what reading found where reservations meet the real log.
- [changed-tests-review](changed-tests-review.md): which changes had weakened a test.
- [external-assumptions](external-assumptions.md): beliefs about OpenFlow, Open vSwitch, gRPC and Netty, checked against their sources.
- [real-packet-tests](real-packet-tests.md): the deployment guide's commands set up the tests on both datapaths.
- [switch-test-finds](switch-test-finds.md): what real packets showed about the reconciler and upgrades.
- [operator-interfaces-test](operator-interfaces-test.md): an independent test of tenants, simulations and the web page.
- [upgrade-and-late-feed-tests](upgrade-and-late-feed-tests.md): independent tests of rolling upgrades, late feeds and shared watches, which found OUTAGE-440 and OUTAGE-441.
- [strict-reproductions](strict-reproductions.md): strict forms of six earlier scripts, each shown to detect its bug.
- [reproductions-0.4.0](reproductions-0.4.0.md): the 143 scripts of earlier bugs on the release candidate, with a verdict for each that did not pass.
- [revalidation-fault-trials](revalidation-fault-trials.md): the evidence of revalidation under faults, with real packets.
- [emulator](emulator.md): one thread serves thousands of switches, no more permissively than Open vSwitch.
- [switch-model](switch-model.md): the emulator and the simulators share one model of a switch.
- [generated-networks](generated-networks.md): how the reference network was calibrated.
- [reference-benchmark](reference-benchmark.md): one script makes the measurement on separate hosts repeatable.
- [python-harness](python-harness.md): one client and two kinds of cluster replace eight harnesses.
- [test-jobs](test-jobs.md): one build, and then jobs by tag side by side.
