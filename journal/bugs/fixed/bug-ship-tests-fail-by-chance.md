# Two of `ship`'s tests can fail by chance

State: fixed

**Found by** a review of the tests.

**How it showed.** Both drew fresh seeds, and one raced a real rotation against real scans. The other wrote a fixed date, which a retention would
pass.

**Cause.** A failure could not be repeated.

**Fix.** Both take fixed seeds, or others from `-seed`. The race test now rotates between the scan's own system calls, at places that the seed picks,
with births all apart or all equal. The kill test still kills real processes at real times, and every such timing must give the same answer.

**Cost.** None.

**Test.** `TestRotationRacesTheScan`, `TestExactlyOnceThroughKills` in `internal/write/ship`.
