# A rule that has been removed can still fire

State: fixed

**Found by** reading the code, after an independent test saw a removed rule fire once. That run left no trace, so its cause may have been another.

**How it showed.** A rule was removed while a run was under way. Receivers heard that it fired, and then that it was resolved.

**Cause.** The answer was taken before the settings were read again. A gateway that has been paused or cut off learns of changes within that very query.

**Fix.** The state follows the settings before it takes an answer.

**Cost.** None.

**Test.** `TestARuleThatIsRemovedDuringItsRunDoesNotFire` in `internal/read/alerting`.
