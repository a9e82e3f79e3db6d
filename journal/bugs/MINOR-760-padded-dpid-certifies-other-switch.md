# MINOR-760: a zero-padded dpid certifies another switch

**Found by** an independent model tester of the operator's tools.

**How it showed.** `--dpid 0000000000000010`, as Open vSwitch prints 16, gave a certificate for dpid 10.

**Cause.** Leading zeros were read as decimal.

**Fix.** A padded dpid whose two readings differ is a usage error.

**Test.** `ArgumentCheckTest.argumentIsRefused`.

**Cost.** A script that pads decimal dpids must stop doing so.
