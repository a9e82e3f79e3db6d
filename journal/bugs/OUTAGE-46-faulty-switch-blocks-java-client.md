# OUTAGE-46: one faulty switch blocked all calls of a Java client

**Found by** an independent model tester of the fix of OUTAGE-1.

**How it showed.** While 6,000 writes waited for one switch, the same client's reads took 9 s, and 6 to 8 of 10 reserves on healthy switches got `OVERLOADED`.

**Cause.** `CallQueue` exists to bound the calls that wait in the connection, but it also counted those that the controller had read.

**Fix.** The controller reads a stream in order, so its answer to a call or to an empty batch acknowledges all earlier calls. The client sends an empty batch after 128 unacknowledged calls.
Up to 4,096 acknowledged calls do not count. That allowance falls to zero as the controller's answers rise to 512 per second, when the queue moves anyway.

**Failed attempts.** A constant allowance brought OUTAGE-1 back. One run each, with 15,000 requests/s for 20 s, and 3 controllers and 300 switches on 2 cores of a shared host:

| Allowance | Succeeded | `OUTCOME_UNKNOWN` | Duration of the 40 s workload |
|---|---:|---:|---:|
| None | 78,078 | 726 | 40.5 s |
| Constant | 94,410 | 7,936 | 50.8 s |
| Falling | 60,935 | 1,033 | 40.5 s |

The falling allowance first delayed unrelated calls by 4 s, since only an answer restarted the queue. The health check now does so too.

**Test.** `ClientOverloadTest.writesThatWaitInTheControllerBlockNoOtherCall` fails without the allowance. In the original script, no unrelated call failed, and the slowest took 1.2 s.

**Cost.** A step from idle to overload sends up to 4,096 more calls.

## Beyond the allowance

Larger bursts of blocked writes, or a steady 400 per second and controller by calculation, still delayed all other calls.

**Fix, in part.** Each method has 64 slots whatever the others occupy, so blocked resizes no longer stop reads, reserves or releases.

**Test.** `CallQueueTest` and `ClientOverloadTest.moreWaitingWritesThanTheAllowanceBlockNoOtherMethod` fail without it. The test of the allowance now uses a resize, since a read would pass without the allowance.

**Cost.** Up to 64 more calls in flight per method and controller.

**What remains.** Calls of the blocked method still wait, since a resize or release does not name its switch. The controller could report which calls wait for a switch,
but that changes the API and only moves the limit to its 16,384 calls per connection. `CallQueueTest.moreWaitingWritesThanTheAllowanceBlockTheirOwnMethod` asserts the symptom, without real time.
