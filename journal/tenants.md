# Tenants

**Problem.** Any application token could read, change and delete any reservation, and take any port and any bandwidth.

## Ids

| Option | For | Against |
|---|---|---|
| One id space, with an owner per record | No change for operators | `ALREADY_EXISTS` tells a tenant the ids of others, and one can take the ids that another needs. Fences and stored outcomes are keyed by id, so one tenant could supersede another's writes |
| (tenant, id) in every message, as Kubernetes has namespaces | Replies have the id that the customer chose | Every list of ids (`released_ids`, `moved_ids`, `down_ids`, errors, events) needs a second field, and an operator's program that keys by id merges two reservations, or deletes the wrong one |
| **The stored id is `TENANT:ID`** | Indexes, fences, the request history and all operator interfaces stay as they are, and are separate by construction. An id in a reply is always valid in a request with the same token | An operator sees a prefix. An old id may have the prefix of a new tenant |

That last case needs no scan when a tenant is created: a record stores its tenant, and `ReplicaState.getTenantOfId` asks the record before the prefix. The tenant cannot use that one id until it is released.
A control character as the separator would rule the case out, but operators could not type it.

The ownership test comes before the lookup of a stored outcome. Otherwise a default token that repeats a tenant's `request_id` and body under the stored id would get the reservation in its reply.
That refusal raises no fence and logs no cancellation, but it enters the history under its attempt, since a delayed copy must not take effect after the tenant has been created.

## Where the limits are stored

Tokens have their own state machine, which backups omit and admission cannot order against reservations. So tenants are in the reservation state, and an `InventoryChange` carries each write.
That gave them the guard against abandoned writes, the token check at the leader, retries and backups without a new proposal kind. The cost is a new inventory revision per write, as for a drain.
A token only names its tenant, and no invariant spans the two state machines: the token of a missing tenant can do nothing. The refusal to delete a tenant that has tokens is a check at the origin, which a concurrent `token create` can pass.

The proposal carries the caller's `Grant`. A token never changes, and the leader checks that it is still valid, so the origin's copy cannot be outdated.

`TenantIndex` keeps the sums, and one reference per slot for listings: a filter on a million slots compares references and reads no record. Without named tenants that array stays empty, and an id without `:` needs no lookup.

## Defaults

- Existing reader and application tokens see only `default`. Until an operator creates a tenant, that is everything. `--tenant '*'` exists because monitoring would otherwise need an operator token.
- A tenant without `endpoints`: "none" makes a quota-only tenant useless, and "all" lets it take the ports that were given to others. It gets what no tenant lists.
- Named tenants get no topology or load, which show the traffic of others. The Java client probes controllers with `GetStatus`, so that call stays open, reduced to the readiness.
- `Authorizer` has an allowlist for named tenants, so a new method is closed to them until someone has applied the grant in it.

Revisions, page tokens and `max_bandwidth_mbps` still tell a tenant roughly how busy the cluster and a path are.

**Cost.** With 60,000 reservations of one tenant, on one controller and 3 shared cores, a page of 100 took 17 ms over HTTP, and the empty listing of another tenant, which scans all slots, 7 to 18 ms (two requests each).

## Leaks and wrong answers of the first version

A script with one token per tenant found each of these twice on a local TLS cluster. `TenantTest` and `TenantClusterTest` cover them.

| Id | Effect | Cause and fix |
|---|---|---|
| LEAK-340, LEAK-341 | A token of `default` read ids such as `red:secret` in `remaining_ids` of a drain, and in the status while a path exceeded its delay | The allowlist closes methods only to named tenants, so nobody had applied the grant in these two. Both now filter the ids. A drain keeps its total, since 0 means that the link can be unplugged |
| WRONG-342 | A reservation grew from 10 to 500 Mbit/s at an endpoint that its tenant had lost | A resize checked only the quota |
| LEAK-343 | A tenant read the events of a deleted tenant of its name, and its released ids in a watch that resumed at an old index | A tenant now stores the sequence of its creation, and its tokens read no lower revision. The `TENANT_ADDED` event cannot be that bound, since it may be discarded before the events of reservations |
| WRONG-344 | A resumed watch of `default` never got the release of the old id `green:r`, if tenant `green` had created `r` since | The backlog dropped superseded changes by id before it filtered by tenant |
| WRONG-345 | The retry of that release got `PERMISSION_DENIED`, although it had taken effect | The release itself transfers the id. The outcome of an applied release now precedes the ownership test, and the history key of a named tenant includes its name |

The last fix has a cost: a token of `default` that guesses both the id and the `request_id` of an *operator's* release learns that it was applied.
Separate keys for those two callers would change the stored keys of old ids, and so break retries across an upgrade.

The race between `token create` and `tenant delete` is no bug: a token may name a missing tenant, so its result equals that of the deletion followed by the creation.
