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

## Second attempt: the lost half-close

A caller that sends a FIN or a `close_notify` keeps its socket open. If that segment is lost, the socket still acknowledges the probe, with a sequence number beyond the hole.

**A sound design, built and not shipped.** `TCP_SAVE_SYN` gives the client's first sequence number, and `tcpi_bytes_received` then gives the next expected one. For the time of a probe, the socket gets this classic BPF program:

    load the word at offset 4 of the TCP header    ; the sequence number
    if it is not syn + 1 + bytes_received, drop the segment

The probe counts if it is acknowledged while `bytes_received` is unchanged, and is repeated otherwise, since a retransmitted segment can carry the acknowledgement before a later hole. It needs no timer, changes no byte of the stream, and took about 130 lines.
Two tests on real sockets discarded the FIN or the `close_notify` with `IP_MINTTL`. Both passed with the filter and failed without it; pipelined requests and TLS callers that wait still succeeded. The script of the known issue was not run with it.

Since June 2026 (commit 5d39580f68e6, also in 6.1), Linux allows a filter on a TCP socket only with `CAP_NET_ADMIN`, precisely because it reveals sequence numbers. The tests showed that too.

| Option | Verdict |
|---|---|
| Give the service that capability | Rejected: a compromised controller could then reconfigure the network of its host |
| Use the filter where it is permitted | Rejected: the default installation would keep the bug, with a second code path |
| Renew no fence without the filter | Refuses a second `curl` that follows the first within about 10 ms, or through another controller |
| Renew no fence after the controller has missed its peers | Passes the script, but a distant controller and one lost FIN suffice without any partition |

**Why an unprivileged controller cannot have both.** Request R arrives, and the write W begins a little later and is ordered first. In one run R's caller waits, and W is another client's. In the other it has half-closed and sent W, and the FIN and its retransmissions are lost until the controller has decided.
The controller's socket gets the same data, and acknowledgements of whatever it sends, in both runs. They differ only in the sequence numbers of those acknowledgements, which no unprivileged call reports. HTTP/1 obliges a waiting client to send nothing else, and TLS 1.3 lets it defer the answer to a `KeyUpdate` until its next data.
So whatever the controller does after any finite wait, it does in both runs: it loses W, or it refuses R to a caller that waits.

A safe controller must therefore refuse every unfenced HTTP/1 write that is overtaken by one that *may* have begun after its arrival. The arrival is known to about 10 ms, and the order of two controllers' events to a round trip.
That includes sequential writes, unless every reply is delayed by those times. The remaining choice is between that delay plus refusals of concurrent writes, the capability, and the bug.
