# One state machine per write

## Problem

Three classes changed one object through callbacks. A reserve went from the API thread to the log thread, to the search pool and back, each
time as a task of its own, and the log thread also encoded its reply.

## Options

| Option | Verdict |
|---|---|
| Search on the API thread | One hop fewer, but one connection would get one core. Not built |
| Start every write on the state thread | One hop more for a reserve. Not built |
| **Every write leaves one queue on a search thread, and reaches the state thread in a batch** | Chosen. A release or a resize in place takes one hop more than it needs, but all classes share one order |
| The client collects writes for 1 ms once 32 are unanswered | Built and removed. The API threads took 63 and 43 us per write without it, and 57 and 48 with it, which is within the noise. It would add up to 1 ms to each commit |

The replies of one turn of the state thread now go to each API thread as one task, and are encoded there.

## Result

Thread CPU time per write in us, summed over five controllers, at 10,000 writes/s on 3,000 switches. The host had a load average of 90 to 140
on 32 cores. The new build of the third pair also had unrelated changes to consensus.

| Threads | Before | After |
|---|---|---|
| State | 64; 74; 53 | 54; 60; 38 |
| API | 45; 54; 36 | 52; 58; 38 |
| Search | 20; 14; 16 | 21; 17; 15 |

So work has left the state thread, and the sum has hardly changed. At 2,000 writes/s per controller, batches are small. In a profile of the old
API thread, starting the calls took 15% of the samples, and most of the rest was HTTP/2 and gRPC work per message.

## A wrong answer that the simulator found

The first version kept the old rule that the final decision of any call with the same request answers the write. A restarted origin, which was replaying the
log, thus answered a retry with revision 182 after another controller had returned 206. A write now accepts only the decision of its own current attempt.
Attempt ids start at a random number in each process.
