# Switches that answer, but wrongly

## Two switches with one dpid

**Problem.** A further connection with a known dpid was taken for the same switch behind a shared address, and the oldest connection got the rules.

| Evidence | Why it is not enough |
|---|---|
| Remote address | One switch has several behind a load balancer, and two bridges of one host share one |
| Hardware addresses of the ports | A cloned machine has the same ones. A restarted switch may have new ones while its old connection is still half-open |
| Generation | It differs only after one of the two is fenced, and is equal again if both were fenced in one epoch |

The fingerprint combines the last two. The owner reads it before and after the other connection does, which excludes restarts and port changes. Standbys
compare only the generation with the epoch, so a healthy network pays one role query per connection and epoch.

Continuing with the switch that came first would keep the service up, but that one may be the wrong one, and then every `INSTALLED` is false.
Neither is programmed. On Open vSwitch a second bridge was reported after 0.1 s and got no rule, also while the first reconnected; reservations
worked again 10.2 s after its removal. Two switches with equal hardware addresses that were both fenced in one epoch, at different times, are not told apart.

## Refusals

A refusal used to end with the refused command. Once paths avoid such a switch, that command disappears at once, and the switch would attract
the next path. A fixed penalty is either too short for a full table or too long for a repaired one. Repeating the refused rule would let one
reservation's invalid port close the switch for good. A neutral probe rule has neither fault: with `flow_limit=0` removed, the problem ended after 2.1 s.
It does not test a push or a pop, so a switch that refuses only those is tried again by later paths.

## Barriers

Replies were matched only against the oldest batch, so one lost barrier blocked all later ones. Taking a later reply for both would be wrong if
the commands were lost too, so the tables are listed again. Closing the connection is the last step, because it moves the switch to another owner. My first version
forgot the condition there, which would have let a switch without barrier replies attract paths for 4 s of every 6. A new owner now inherits the published conditions.

## Slow switches

The barrier timeout allows 5 ms per command, and a new connection sent 256 commands at once. In virtual time, with 300 new reservations at one ingress, a healthy switch
at 50 or 5 commands/s was reported if it answered echoes meanwhile, and unreachable if it did not. At 5 commands/s the next connection failed in the same way.

| Option | Result |
|---|---|
| Allow 200 ms per command | A lost barrier after 256 commands would be noticed only after 52 s |
| Shrink the window after a timeout | Each connection and each owner first raises one false alarm |
| Lower the initial and minimum window | The window grows only below 100 ms, so a distant fast switch would stay at the minimum |
| Cap the window at what the measured rate executes in 800 ms, starting at 4 | Chosen: no report and no reconnection at 5, 50 or 2,000 commands/s |

The cap costs a round trip if the first burst of a connection exceeds 4 commands, and more at a distance: at 70 ms it grows elevenfold per round trip. One command answered in 3 ms lifts it above 256.
A switch that becomes slow after fast batches still loses its connection once.

## Foreign rules

OpenFlow 1.3 does not announce an added rule. Listing 1.8 million rules every 5 s would cost each of 48 controllers about 8 Mbit/s (an estimate), and the
listing every 2 minutes is too late. Two aggregate counts, with and without our cookie, cost four short messages, and their difference does not depend on our own
writes. On Open vSwitch a foreign rule was reported after 3.1 s.
