# TEST-9: `AuditTest` times out on 2 cores

**Found by** a run of `bin/test` on 2 cores.

**How it showed.** The test's timeout of 1,500 s ended the audit in its last scenario. The audit's process then did not exit.

**Cause.** The audit starts many JVMs, and takes over three times as long on 2 cores as on 32. Its handler of SIGTERM raised `SystemExit`, which bypassed the exit that avoids a hang of grpcio.

**Fix.** The timeout, which only ends a hung audit, is doubled below 4 cores. The scenarios, their own timeouts and the checks are unchanged. SIGTERM takes the same exit as any failure.

On 2 cores the same audit then passed in 25 minutes.

**Cost.** None.
