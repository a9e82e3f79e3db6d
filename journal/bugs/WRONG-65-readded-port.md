# WRONG-65: a re-added port made one switch count as two

**Found by** an independent model tester, on Open vSwitch with a round trip of 60 ms. An access port was deleted and added while standby connections reopened, and the switch was not used for 10 s.

**Cause.** The owner reads the ports on its own connection, on the other one, and on its own again, and took equal first and last values as proof that nothing had changed in between.
That is the ABA problem. It also applies to a hardware address that changes back, and to the duration of a port that is recreated twice.

| Option | Why not |
|---|---|
| Let equal markers outweigh the ports | Leaves the bug on switches without groups |
| Compare only the ports that all three reads have | Every port would travel in the peer message, and durations remain |
| Require the difference twice | Only less likely, and a periodic change repeats it |
| **Count the port status messages of the owner's connection** | Chosen. They precede the last reply on that connection, so an equal count proves that no port changed |

A difference during port events is no evidence, and the comparison is repeated a second later. A missing marker still counts at once.

**Failed attempt.** Repeating it at once never ended in the test: a repetition reads every connection of that controller, and each result started another one.

**Test.** `DuplicateDpidTest.portThatComesAndGoesDuringTheComparisonIsNoDuplicate`, and `cloneWithoutGroupsIsDetectedOnceThePortsAreStable` for the repetition.

**Cost.** A clone without groups is found only by a comparison during whose three round trips the ports are stable.
