# MINOR-31: a removed controller that still runs keeps its switch connections

**Found by** an independent model tester of request histories.

**How it shows.** Both controllers of a region were removed, but neither stopped nor taken from the switches' targets. When the next owner died, no other controller got those switches in 21 s.

**Cause,** by reading. `IsolationDetector` counts the live voters, but not whether its own controller is one. The emulator dials its fallback only when few connections remain.

**Fix.** A controller that has not been a member for 3 s closes all its switch connections, and accepts none.

**Failed attempt.** Closing only the standby connections, as an isolated controller does, left the script failing: a former owner keeps the connections that it once fenced.

**Test.** `IsolationDetectorTest`. With the tester's script, the failover takes 1 s.

**Cost.** Switches connect to a new controller only after its addition, within their backoff.
