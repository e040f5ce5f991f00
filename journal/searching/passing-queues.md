# A passing queue holds no search back

**Decision.** A cheap search is admitted by the longest of three backlogs: the mean shard's, the longest that has lasted about a second, and the longest of all less 180 ms.
It used to be the longest of all. The code is `internal/read/scatter/slowest.go`.
