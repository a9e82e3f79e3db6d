# OUTAGE-60: addresses in `config.json` overrode the log's

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two members each had an outdated port of the other in `config.json`. After they restarted while the third was down, they never connected, although their logs had the right ports.

**Cause.** Until a boot had caught up, which needs a leader, the file's addresses took precedence.

**Fix.** The log's addresses take precedence if the log has this controller's own configured address. Otherwise the file's still do, which is the only way to start hosts that have all moved.
So two members connect unless one has moved and its own file is wrong. The first list of peers is now set on the state thread; by reading, the main thread could overwrite the log's list with the file's.

**Test.** `RestartScenarioTest.configuredAddressesOverrideTheLogOnlyOnAControllerThatHasMoved`. The race of the threads has no test.

**Cost.** Editing a member's address in the file of another member has no effect while that one's log has both.
