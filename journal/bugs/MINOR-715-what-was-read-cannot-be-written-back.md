# MINOR-715: what was read cannot be written back

**Found by** two independent model testers, of the operator's tools and of the manual. `topology load` refused an export with dpid 0 or a port from 2^31, dropped the risk group `nan`, and trimmed names.
And after `remove-switch`, a PUT of a tenant's own endpoints got `INVALID_ARGUMENT`.

**Cause.** The importer accepted less than the API, and applied its rules for other tools' files to its own. A tenant's write checked its unchanged endpoints too.

**Fix.** The importer has the API's ranges. Written files start with `exact_text`, which ends the trimming and the reading of `NaN` as absent. A tenant may keep endpoints at a switch that it already lists.

**Rejected.** Never trimming JSON: a file with stray spaces that was loaded before would then name new switches. Deleting the endpoints with the switch: a tenant that loses its last one may use every unlisted port.

**Tests.** `InventoryAttributesTest.everyValueThatTheApiAcceptsIsReadAsItWasWritten`, `TenantTest.tenantKeepsButDoesNotGainAnEndpointAtARemovedSwitch`. **Cost.** One key in written files, which earlier releases ignore.
