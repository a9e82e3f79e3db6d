# Who assigns switch owners

## Problem

When a region fails, about 3,750 of 30,000 switches need new owners, and the budget from fault to
reconciled is 1.5 s, of which a pause spends 700 ms on detection. Only a connected controller may own a
switch, and only that controller knows that it is connected.

## Options

1. **Each standby claims, after a delay that depends on its rank.** The first plan; not built. A standby
   does not know who else is connected, so ranks are guesses. Each rank must wait a commit (about 60 ms)
   or race, an even spread needs the other controllers' counts, and one controller with broken links
   claims switches from healthy owners.
2. **Connections and suspicions as log entries.** Not built. Every controller could then compute the same
   choice, but a failover needs two commits in sequence. A controller that restarted and is not ready
   cannot replace its old entry, so it would keep attracting switches.
3. **Reports to the leader, which assigns.** Built. A report is a whole bitmap (3,750 bytes at 30,000
   switches) twice a second: about 350 KB/s at the leader of 48 by calculation, so there are no deltas
   and no loss handling. The leader is needed for the commit anyway.

## Result

In simulated time, with 48 controllers, 30,000 switches and 30 ms per message, the 3,750 switches of a
failed region move in one command within 200 ms of detection. When the region returns they move back at
150 per second, end within 12.5% of the mean per controller, and then stop moving.

A takeover needs the suspicion of a majority. With that rule replaced by "any controller suspects", the
test of one-sided connectivity on 9 controllers moves 312 of 900 switches; with it, none.

## Cost

If the leader fails together with an owner, the failover waits for the election. So would any claim.
