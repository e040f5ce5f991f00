# A delete's record was given up although the archive had it

State: fixed

**Found by** an independent test of the archive.

**How it showed.** Nodes and control lost their disks, and the shard came back from the archive. `status` said to give the record up, and a keyed retry then brought the secret back.

**Cause.** Only `recover` read the archive's records.

**Fix.** `Sources.Fetch` asks the archive after the members.

**Test.** `TestARecordThatNoMemberHasComesFromTheArchive`.
