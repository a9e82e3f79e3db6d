# SECURITY-16: unfinished gRPC requests exhaust direct memory

**Found by** an independent model tester of the clients.

**How it showed.** A client without a token sent the data of unary calls and no half-close. After 267 calls of 1 MB, or one endless `GetFence` call, the controller had no direct memory and answered nothing.

**Cause.** The server library buffered unary requests, and those for the web page, before any decorator ran. The override against that was in a decorator of the whole server, which the library does not ask.
`GetFence` shared the unlimited request length of `MultiplexCalls`, since the limit was chosen by the service's name.

**Fix.** Request data is authorized, and then charged or discarded, as it arrives.

| Gap | Change |
|---|---|
| Buffered requests | `RequestStreamingService` starts them at their headers |
| `GetFence` | The limit follows the method's type |
| A body that no service reads, while the client blocks the reply: up to 4 MiB per connection | It is discarded |
| Chunks of one byte, which retain their read buffer | They are copied, and count as 64 bytes |
| An early refusal, followed by a reset, reached Python clients as `CANCELLED` | The reset waits 2 s, as for HTTP |
| Frames of one byte that wait for a paused `MultiplexCalls` stream; an independent model tester of the first fix exhausted the heap with them | `QueuedFrameAccounting` copies them, and charges 128 bytes each |
| The payload of those frames, up to 4 MiB per connection, and the read buffer that the first one retained | Every frame is copied, and charged until it is read |
| The batches of one frame, which the library splits off at once: 3,000 objects for 16 KiB | `QueuedMessageCounter` charges them until they are delivered |
| `MultiplexCalls` over HTTP/1.1, whose waiting chunks have no charge; found by reading | It is refused. No gRPC client sends it |

A model fixer ended a controller with a heap of 256 MiB through the payload, and through the batches, with at most 120 connections. With the fix it survived both, and the charge returned to 0.

**Test.** `UnfinishedRequestTest`.

**Cost.** One copy of all request data; not measured. Streams that send faster than their calls finish reach the memory limit sooner. A unary write without a fence is now fenced at the arrival of its headers, as an HTTP write is.
