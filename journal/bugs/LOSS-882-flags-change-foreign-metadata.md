# LOSS-882: the flags of ports and links changed the metadata of foreign pipelines

**Found by** an independent model tester of the data plane, in unreleased code. A foreign pipeline matched `metadata=5` after a masked write in table 0. Once a tenant listed any endpoint, it delivered 0 of 50 packets from a link.

**Cause.** The port rules and link rules of [SECURITY-611](SECURITY-611-host-sends-into-other-tenant.md) set bits 46 and 47 of the metadata. Only the handoff rule cleared them, and a foreign rule of table 0, such as an entry rule, skips it.

**Fix.** The flags are bits 30 and 31 of `reg13`, which only Open vSwitch has and no standard pipeline uses. They are written by a masked `load`, so the other bits keep their values.

| Option | Why not |
|---|---|
| Clear the flags in a rule below the reservations, and search a third time | Without a flag, the packet matches the link rule again |
| No link rule while a foreign rule could see its flag | It opens the leak, and does not help the port rules |

**Tests.** `HostIsolationTest.foreignPipelineKeepsTheMetadataOfARestrictedPortOrLink`, for a link and a port. The tester's script delivers 50 of 50 packets, also with an entry rule.
`IsolationContract` counts the new match instead of the old one.

**Cost.** Some field must carry the flags into the second search. The manual therefore reserves those two bits; a foreign pipeline that starts in table 0 and matches them still misses.
