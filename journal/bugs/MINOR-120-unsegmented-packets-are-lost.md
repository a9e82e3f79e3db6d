# MINOR-120: an Ethernet service loses unsegmented packets on the kernel datapath (open)

**Found by** a model developer who measured TCP through the kernel datapath. [The figures and the presumed cause](../ethernet-pseudowire.md#offloads) are in another entry.

**Fix.** Not attempted. A second encapsulation might align the headers, for 14 more bytes on every link.

**Test.** The expected failure `KernelDatapathTest.ethernetServiceLosesAnUnsegmentedPacket` sends a UDP packet of one segment, which arrives, and one of four.
