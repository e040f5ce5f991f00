# A rule with a stage on an array gave a retry other batches across an upgrade

State: fixed

**Found by** a review of [the change to stages](bug-stats-of-array-members-are-silently-empty.md).

**How it showed.** A drop rule with `extract … from errors.code` spared a line with an array `errors` under 0.3.0, and drops it since 0.3.1. So the two divide a request differently, and a retry from one to the other would repeat its other lines.

**Cause.** A list's former reading lacked that difference.

**Fix.** It has it. After the upgrade the rule drops such lines, as a search for its match finds them. Sparing them for good would change the rules of 0.3.1 in turn.

**Test.** `TestARuleReadsArraysInStagesOnlyOnceEveryGatewayDoes` in `internal/write/intake`.
