# OUTAGE-370: a refused move was repeated without end

**Found by** reading, while checking whether a promotion can still be refused for good after [OUTAGE-331](OUTAGE-331-refused-promotion-repeats-without-end.md). No such promotion was found, but the loop was still there for every kind of change.

**Cause.** The restorer proposed a refused change again at once. That suits a lost race, but two refusals last:

- A path crosses a suspect link, and its only detour is drained. The search accepts a drain as a last resort, and admission refuses it for a path that may work.
- The leader's view still shows a link as up, so it marks no path down.

Each such record added one log entry per commit for as long as the condition lasted. No answer was wrong.

**Fix.** A move off a suspect link drops the candidates that enter a drain, with admission's own test. For all other causes, a record gets three immediate retries per 250 ms, and otherwise waits for the next scan.

**Tests.** In `RestorationProgressTest`: `pathOnASuspectLinkProposesNoMoveIntoADrain` and `changeThatTheLeaderKeepsRefusingIsRepeatedAtABoundedRate`. It was not reproduced with processes.
