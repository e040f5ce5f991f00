# A cluster of three once did not form

State: not reproduced

**Found by** a run of the main job on three nodes. One of its three clusters never formed, and no logs were kept.

**What was tried.** 300 clusters of three control members, three nodes and a gateway were started as separate processes, in random order, on a machine whose load was 40 to 450 on 32 cores.
In three of four, up to four members were also paused for up to 3 s at a time while it formed. Every one became healthy, within 30 s of the last pause.
Reading the rules for founding control's quorum and for creating the map showed no state that lasts.

**If it happens again,** `status` says what the creation waits for, and each control member logs why it is outside the quorum.
