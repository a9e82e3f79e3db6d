# Where the time goes

## The question for separate machines

On 32 cores, 16 controllers, their emulators and the load generator use 23 cores when calm, and all of them in a failure ([restoration-on-segments.md](restoration-on-segments.md)).
That run cannot tell a slow design from a full host. Which stage takes the time when each of the 48 controllers has its own machine, at the reference size and at the national size?
