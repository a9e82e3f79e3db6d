# WRONG-67, WRONG-69: `status` and the web page looked healthy beside faulty reservations

**Found by** an independent model tester. With a dead access port, `status` said "no problems", and the page's header was green.

**Cause.** The status knew only faults of links and switches. Four faults also depend on the reservations: a dead or slow access port, an `in_port` on a link, and an exceeded delay. A port that no reservation uses is often down, and is no problem.

| Option | Why not |
|---|---|
| Find every reservation's faults for each call | Decodes a million records on the state thread |
| The same in slices, in the background | Constant work on an idle controller, and seconds late |
| Recheck the reservations of changed switches | One change at a busy ingress costs 50,000 records, and a slow port depends on the sum of its reservations |
| **Track the ports in use, and the paths on changed links** | Chosen. It also names the port, which is what an operator repairs |

`AccessPortMonitor` counts the uses of each port, and a call rechecks only the ports whose reservations or switch have changed. `PathMonitor` takes the reservations of changed links from the index.
These are design estimates; no variant was timed.

**Cost.** Up to four hash updates for a reserve or release, one entry per port in use, and one pass over the records after a snapshot is loaded.

**The page.** Its header is green only without problems. A `DOWN` reservation shows its reason and no delay, and a table says when it omits rows. An error used to replace the age of a section's data; both are now shown.

**Tests.** `StatusProblemsTest`, and `WebPageTest` in Chromium.
