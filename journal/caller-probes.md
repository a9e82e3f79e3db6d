# A renewed fence needs evidence that the caller waits (LOSS-601)

**Problem.** A write without a fence gets the position that its controller had applied when it arrived. That can precede a write that another controller had already answered, so it must be [renewed](bugs/LOSS-4-abandoned-writes.md).
A controller cannot tell, to within a round trip, whether another write ended just before that arrival or began just after it. It must refuse both, delay every reply by that round trip, or ask the caller.

| Option | Verdict |
|---|---|
| A shorter timer | The same bug, with a shorter timeout |
| Never renew | Refuses sequential writes through a load balancer, and most concurrent ones |
| Answer each write only after the farthest member has it | Adds that round trip to all writes |
| Redirect the caller, with a fence | Passes proxies, but `curl` and gRPC do not follow it |
| TCP keepalive | Needs an idle second, and a closed socket still answers it |
| An unrequested `100 Continue` | Forbidden towards HTTP/1.0, which proxies use |
| **An HTTP/2 ping; in HTTP/1, the first bytes of the response** | Chosen. The others were rejected by reasoning, not built |

The fence is taken first, and the probe is sent afterwards. Its answer shows that the caller had not left when that position was applied, so no write that began after it left is covered.
A ping's acknowledgement follows any earlier reset of the stream. A `MultiplexCalls` stream with unread input fails the probe, since that input may hold a cancellation.

Every HTTP/1 response starts with `HTTP/1.1`, so those bytes can be sent early without changing the stream. An open socket acknowledges them, and a closed one resets the connection.
The controller polls `TCP_INFO` until nothing is unsent or unacknowledged, and requires the state `ESTABLISHED`, since a reset also empties those counters.
Each probe is two segments of one byte, because Linux can delay the acknowledgement of a single one by 40 ms. A probe without an answer ends after 2 s, with `OVERLOADED`.

**The time limit stays,** but only as a second bound. A proxy answers probes itself, and without the limit one that hides its client's close would be exposed for a whole pause of the controller.
