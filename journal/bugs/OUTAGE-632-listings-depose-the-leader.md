# OUTAGE-632: one tenant's listings depose the leader

**Found by** an independent model tester of the clients.

**How it showed.** With 200,000 reservations, a tenant that owned one sent bursts of 4,000 listings. An election followed, and other clients got `STALE_VIEW` and `NO_QUORUM`.

**Cause.** A listing with a selective filter visits all slots on the state thread. The listings of a burst share a quorum read, so all their passes ran in its one callback. Only the size of the reply was charged.

**Fix.** After the quorum read, `ReservationReader` passes every query of the whole state to a [`FairExecutor`](../read-costs.md). Its methods require a `Caller`, so a new query cannot bypass that.

**Tests.** `FairExecutorTest` and `BusyTokenTest`.

**Cost.** Queries get at most half of the state thread, and one that has waited for 2 s gets `OVERLOADED`.

**Other places.** Drains, links, tenants, simulations, backups and the status have the same fix; the table of all methods is in the journal entry above.
An Ethernet reserve decoded every record of its port if IPv4 reservations delivered there. `EgressIndex` now counts those by VLAN too, so records are read only at a conflict (`EgressIndexTest`). That adds one hash update to the creation and the deletion of a reservation with an egress port.
