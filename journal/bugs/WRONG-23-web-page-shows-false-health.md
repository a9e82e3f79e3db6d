# WRONG-23: web page shows false health

**Found by** an independent model tester of the web page.

| How it showed | Cause | Fix |
|---|---|---|
| A green `INSTALLED` with a failed access port | `console.js` never read `faults` | The table and the path show them |
| A paused leader stayed "ready" for 8.5 s, also on return from a hidden tab | Data was marked only when a request failed, after 7 s | Each section knows when its data was requested, and is marked after 3.5 s, by a timer and on each change of visibility |
| An unbroken age chart across an outage, and old problems at full brightness | The chart joined all samples; the style omitted the list | A gap between distant samples; the list is dimmed |
| No token form after a mistyped token without a majority, or one in curly quotes | Only status 401 showed the form | It shows until the stored token is accepted |
| A late error for the previous id appeared under the selected reservation | Only successes were compared with the selection | A refresh aborts the previous one of its section |

**Test.** `WebPageTest` in Chromium, with a real background tab. That browser accepts any certificate, so the pause, the background tab and the mistyped token were also tried once on three real controllers, with their authority in Chromium's trust store.

**Cost.** A section is dimmed between polls if its replies take over 750 ms.
