# WRONG-754: a NetworkX GML file with one link changes another link

**Found by** an independent model tester of the operator's tools.

**How it showed.** A file raised denver to chicago, and the load raised seattle to denver.

**Cause.** NetworkX numbers the nodes of each GML file from 0, and those numbers are the switch ids.

**Fix.** In such a file, a labeled node without a dpid selects a stored switch only if the file has all stored switches and links.

**Test.** `PartialFileTest.numbersOfAPartialFileSelectNoStoredSwitch`.

**Rejected.** Labels as ids, as NetworkX reads them: inventories hold the numbers already, and the Topology Zoo, which has the same layout, repeats labels.

**Cost.** A partial file of that format needs dpids.
