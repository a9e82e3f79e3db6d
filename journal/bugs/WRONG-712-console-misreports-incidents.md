# WRONG-712: the web page misreports incidents

**Found by** a model that tried the page in Chromium, on clusters of 60 and 3,000 switches, and compared it with the CLI.

| How it showed | Cause | Fix |
|---|---|---|
| "Hit by failures: None" after a switch fault, lost probes or a preemption | The page asked for one cause | `hits.js` asks for each of five causes, and merges the pages by event number. One request without a cause would page through all writes |
| The victims of a restoration were missing | Their events name no link, and their paths avoid the failed one | A second table has the preemptions within 10 s of the failure. Its heading says that the time is the only relation |
| A forced removal listed its `DOWN` reservation under a link failure | The events have that cause (WRONG-693) | The removal's row also lists the `LINK_DOWN` events of the next minute |
| A click on a path opened a parallel link | The first link of the line was taken | A failed link, then that of a drawn path; a list has the others |
| A reservation without its standby path was a green `INSTALLED` | Only its own panel looked | `UNPROTECTED` in every table, a total and a filter |
| A switch that the path never left listed it as hit | Only the old paths were tested | The new paths must have left it, or its own link must have failed |
| "1 down" beside an empty list, with a token of `default` | The page could not know the token's tenant | `caller_tenant` in the status, and a note |
| A named tenant saw "None" for failures, "faults unknown", and no source switch | The page assumed a map and network events | It hides the network's sections, and lists the tenant's events. States stay uncolored (WRONG-422) |
| A reused id showed the path of its predecessor | The search passed `RESERVED` | It stops there |
| Tables were cut off, and a double click broke "Newer" | One table had a stack of tokens | `Pager`, whose buttons name their page |
| One failure listed all failures of its link | No bounds | Event numbers up to the link's next failure |
| A filter kept old rows, without their age | Only the age was reset | A new subject empties the section |
| "W 1, R 1, initial quorums" for a class that was always pinned | A restarted controller listed its own choice from before the replay | A replayed pin discards it |

The totals now count unreachable switches and failed links, and the map marks drained switches and those whose links are all down. A switch that has only lost its controller is named by the problems, since only a read of the whole topology would list it.
A controller that does not answer is "unreachable", shares are rounded down, and the note about an unknown switch ends with the next selection.

**Cost.** A selected element takes up to 9 requests for events in each poll instead of 1, and the map polls the drains.

**Tests.** `WebPageIncidentTest`, `ConsoleTest` and `LifecycleTest.historyTellsAReplayedPinFromANewOneAndNamesTheCauseOfAnUnpinning`, which had expected the wrong entry.
