# WRONG-420: a tenant inherits the outcomes of a deleted tenant of its name

**Found by** a script on a local TLS cluster. With other request ids, each call was right.

**How it showed.** A tenant was deleted and created again. Writes of the new one that had the id, body and `request_id` of a write of the old one got that write's outcome.

| Write | Reply |
|---|---|
| A release | `confirmed: true`, and the reservation stayed `INSTALLED` |
| A reserve | `NOT_FOUND`, "has since been released" |
| A reserve within the new quota | `QUOTA_EXCEEDED` |
| A reserve whose `request_id` the old tenant had cancelled | `NOT_FOUND` |

It needs request ids that are not random, such as a counter.

**Cause.** The keys of outcomes and cancellations covered only the tenant's name.

| Option | Result |
|---|---|
| The origin adds the tenant's creation sequence to the key | A lagging origin has the old tenant or none, so the leader would have to refuse a feasible write |
| Ignore an outcome that is older than the tenant | The history would hold one key twice, and the last 131,072 cancellations have no sequence |
| Add the token to the key | A retry with a replaced token would take effect twice |
| **Add the creation sequence when the decision is made or applied** | `Tenants.scopeKey`. The leader and the origin have the same state then, and no message changes |

The keys of operators and of `default` are unchanged. An operator's cancellation therefore outlasts the tenant, as the delayed reserve that it withdraws may.

**Test.** `TenantTest.tenantInheritsNoOutcomeOrCancellationOfADeletedTenantOfItsName`.
