# WRONG-642: recommended and discovered capacities exceeded the line rate

**Found by** two independent model testers with real packets, one of the data plane and one of the public documents.

**Symptom.** A link that was sized by the guide lost 17% of a conforming Ethernet service's shortest frames. Discovery proposed the port's speed as the capacity.

**Cause.** The guide counted one label, as release 0.3.0 had. Discovery counted nothing.

**Fix.** Both use `PathOverhead.computeCapacityMbps`: 36 bytes per frame for IPv4, and 54 for an Ethernet service, which may add a tag. Discovery proposes the capacity that is safe for every frame, 52% of the speed.
Stored inventories are the operator's, so the changelog has an upgrade step.

**Cost.** An operator who knows that the frames are larger must raise a discovered capacity.

**Tests.** `PathOverheadTest` compares the guide with the function, and `CablingTest` checks a discovery on Open vSwitch.
