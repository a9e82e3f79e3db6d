# SECURITY-620: a token that lacks a reservation's priority removes its protection

**Found by** an independent model tester of the API.

**How it showed.** A token of priority 4 set `protection: NONE` on a reservation of priority 0, and could not set it back.

**Cause.** The check reused `DemandEdit.constrainsPath`, which answers another question: whether the paths must be examined.

**Fix.** Any edit that sets `protection` needs the priority. So does a change of the priority: the first fix allowed that, and an independent model tester removed the protection by lowering the priority in the same edit. Such a token can still release the reservation.

**Test.** `PriorityGrantTest`.

**Cost.** None.

## A token of `default` used the endpoints of other tenants

The tenant `default` was exempt from endpoints so that operators could reserve anywhere, which also exempted its application tokens. Now only an operator is exempt. Such a token gets what no tenant lists, like any tenant without endpoints, also when it raises a bandwidth.
`EndpointIndex` answers that by switch, instead of a scan of all tenants. `TenantTest.reservationsStartAndEndOnlyAtTheTenantsEndpoints` covers it.
