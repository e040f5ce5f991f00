# `--field log=access` becomes the message of a JSON line that has none

State: fixed

**Found by** a review of the code of `ship`.

**How it showed.** The line was stored with the message `access`, and no such field.

**Cause.** The gateway reads a missing message from `log` or `msg`.

**Fix.** Ship then gives the line an empty message.

**Cost.** None.

**Test.** `TestAnAddedFieldNeverBecomesTheMessage` in `internal/write/ship`.
