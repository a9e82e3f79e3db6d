# WRONG-26: watchers disagree on delay

**Found by** an independent model tester of recorded histories.

**How it shows.** While link delays change, watchers can get different `delay_us` for one revision.

**Cause,** as reported; no patch has confirmed it. Not traced. It was seen in one history, at one `resume_index`.

**Fix.** Not reached.

**Test.** None.
