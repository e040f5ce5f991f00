# Turning on credentials stopped control for good

State: fixed

**Found by** an independent test of the manual's procedures.

**How it showed.** A cluster was restarted with `--credentials`. No controller was elected again, so nothing could be revoked or repaired.

**Cause.** etcd keeps its members' URLs, and went on calling their TLS ports in plain text. Changing a URL needs a quorum.

**Fix.** `doomed` counts a voter whose scheme has changed as lost. Once every member has answered, they found a new etcd, and take the map back from the nodes, as after a loss of disks.

**Not taken.** etcd's forced new cluster keeps one member's data, which may be behind the others', and would pass for the latest. Recovery from the nodes makes no such guess.

**Cost.** About 10 s without control, once.

**Test.** `TestAClusterThatHasRunCanBeSecured`.
