# WRONG-26: watchers disagree on delay

**Found by** an independent model tester of recorded histories.

**How it showed.** While link delays changed, two watchers got different `delay_us` for one revision at one `resume_index`.

**Cause.** `ReservationFeed` computed `delay_us` when it encoded a message, from the newest applied inventory. That inventory can be later than the message's index, and not yet visible.

**Fix.** A buffered change holds the path's delay at its own log index, and a full state uses the inventory of its copy. `DELAY_EXCEEDED` follows that delay.

**Test.** `ChangeFeedTest.eventHasTheDelayAtItsResumeIndex`. The recorded history has no script that repeats it.

**Cost.** 8 bytes and one sum over the path per buffered change.
