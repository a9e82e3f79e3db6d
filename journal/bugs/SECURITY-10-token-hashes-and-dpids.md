# SECURITY-10: a removed controller was sent the token hashes, and any switch can claim any dpid

**Found by** an independent model tester of secured clusters, with a removed controller's certificate and with the shared switch certificate.

**Cause.** Every holder of a controller certificate had its token queries answered. All switches share one certificate.

**Fix.** The hashes need no rule of their own: the gate of SECURITY-9 keeps every topic from non-members, and its account has the test and the cost.
The second half is not fixed. Credentials per switch would be a feature, and the shared key is a limit that the README states.
