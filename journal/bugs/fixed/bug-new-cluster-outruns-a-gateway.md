# Control created a new cluster while a gateway still had the old one

State: fixed

**Found by** a rerun of the case of [a record that only the archive had](bug-archived-delete-is-given-up.md).

**How it showed.** Every node and control member lost its disk. In about half of the runs, `--nodes` created a new cluster, and the gateway, which had the old map, exited.

**Cause.** The nodes had just started, and asked for the controller often. The gateway had backed off, and came half a second later.

**Fix.** A controller creates no cluster by itself in its first 1.5 s. A gateway that is away for longer still exits, and `admin recover` then applies.

**Cost.** A first start takes up to a second longer.

**Test.** `TestNoClusterIsCreatedBeforeAnOlderOnesMembersCanHaveReported`.
