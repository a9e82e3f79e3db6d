# Many calls on one stream

## Problem

On a saturated machine the API threads took 20% of the controllers' CPU, and the product's own frames were under 2% of it. The rest
was per call: HTTP/2 headers, a request context, a deadline timer and their futures.

## Options

| Option | Verdict |
|---|---|
| A batch method that answers when all its calls have | Every call would wait for the slowest |
| A second server library | Two stacks on one port, and still one HTTP/2 stream per call |
| **One bidirectional stream that dispatches to the unary handlers** | Authorization, validation, metrics and cancellation are not written twice |

The client sends a call only while the stream is connected and writable, so a call that ends before then is known to have no effect.
Its first 16 calls to a controller stay unary, which spares a command-line call the stream and lets it reach a 0.1.0 controller.

## Results

24 controllers at 3,500 to 4,000 writes/s, with the fast compiler, one run each:

| Code | API threads, cores |
|---|---|
| Unary calls, overloaded | 2.0 |
| The stream, still overloaded, so with many retries and status probes | 1.6 |
| The stream and thread priorities, not overloaded | 0.9 |

With 48 controllers they take 0.9 cores at 7,700 writes/s.

I assumed that `sendHeaders` reaches the client at once. Armeria holds headers until the first message, so the stream now begins
with an empty batch. Without it, the reason that ends a stream could have been taken for the refusal of calls that had run.
