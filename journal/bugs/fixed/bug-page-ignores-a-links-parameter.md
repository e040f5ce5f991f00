# The page ignores a link's unknown parameter

State: fixed

**Found by** looking for other routes with the fault of [unknown parameters](../../queries/unknown-parameters.md). The manual invites people to write links by hand.

**How it showed.** `/?query=level:error&start=1h` listed every line of the last 30 minutes, under "Complete".

**Cause.** The page read only the names that it knew.

**Fix.** A notice names what was ignored, until the query or the range changes. The page does not refuse such a link, since chat and mail programs add parameters of their own.

**Test.** `TestALinkWithAnUnknownParameterSaysSo` in `web`.
