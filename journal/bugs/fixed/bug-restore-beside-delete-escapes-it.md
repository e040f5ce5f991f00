# A restore that began during a delete escaped it

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Both commands succeeded, `status` said erased, and a search found every secret.

**Cause.** The restore began between the delete's search and its commit. Its lines had expired, so they arrived anew, too late for the rule.

**Fix.** A delete tells control the last restore that it knew of before its search, and is refused if there has been another.

**Test.** `TestADeleteThatARestoreHasOvertakenIsRefused`.
