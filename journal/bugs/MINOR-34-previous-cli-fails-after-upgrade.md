# MINOR-34: `backup` and `add-controller` of the 0.2.0 CLI fail after the upgrade

**Found by** an independent model tester of the operator's tools.

**How it showed.** The changelog said that old clients, the CLI included, keep working. `backup` exited with "it does not have format version 1 or 2",
and `add-controller` with "flow_cache_lag_ms: unknown key" for a directory of the new `init --add`.

**Cause.** The old CLI verifies the export, and parses `config.json` strictly. By reading, `token recover` and `init --add` use the same parser. The old Java client copies an export without parsing it.

**Fix.** The upgrade steps were wrong. They now replace the CLI right after the controllers, and say what fails until then. The released CLI cannot change, and the controllers export only their own format.

**Test.** None, since only documentation changed.

**Cost.** Scheduled backups fail, with exit status 1, until their CLI is upgraded.
