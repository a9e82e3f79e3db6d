# LOSS-12: `topology --url B remove-switch` changed cluster A

**Found by** an independent model tester of the clients. The command removed the switch from the cluster that the environment named.

**Cause.** `topology` is both a command and a group. It accepted its options before a subcommand, which has its own.

**Fix.** `ArgumentCheck` refuses every option or parameter that was given to a command that does not run.

**Test.** `ArgumentCheckTest`.

**Cost.** Options must follow the subcommand.
