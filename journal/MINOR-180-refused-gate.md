# MINOR-180: a refused gate after a restart

Found by reading, and not reproduced. A gate is a static rule, so after a listing it is written before any rule of a path. If the switch refuses it, the later phases still proceed.
A full table refuses those too, and a freed entry goes to the gate first, so the switch must refuse the gate for another reason. Packets that a dead ingress still sends could then match a shared rule, on bandwidth that the log has freed.

A fix would withhold the segment entry rule of that port while its gate is missing.
