# `status` said that no lines were cold while the archive was away

State: fixed

**Found by** a test of the web page.

**How it showed.** With 1.2 million cold lines, the archive's directory was moved away and the nodes restarted. `status` and the page said that about 0 lines were only there, beside the advice to give them up.

**Cause.** A replica counts its cold lines from the archive's catalog. One that had not read it reported an empty list, which looked like a count of none. It also counted from the catalog of another archive.

**Fix.** A replica counts only from a catalog that has its commits, and until then says that it has not counted. A shard's figure is the mean of the replicas that have. If none has, the API gives `cold_lines_unknown`, and `status` says "not known". Keeping the count on disk would have needed a new format, for a figure that goes stale as lines expire.

**Test.** `TestColdLinesAreNotCountedAsNoneWhileTheArchiveIsAway` in `internal/server/gateway`.
