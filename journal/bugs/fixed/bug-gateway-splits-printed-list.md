# A gateway splits a printed list into backdated lines

State: fixed

**Found by** the fix of [the same bug in `ship`](bug-ship-splits-printed-list.md), and confirmed by an independent test.

**How it showed.** The JSON line `{"orders":[{"date":…},{"date":…}]}` was posted to a gateway. Each order became a line on its own date, and the name `orders` was dropped. The manual says that an object is one line, and that its arrays stay as text.

**Cause.** Any object whose only member was a list of objects with times passed for an export.

**Options.** Splitting only a body that is one such object would make a line's fate depend on how its sender batches. A parameter like `--records` was not added, since a sender can post the bare array.

**Fix.** Only `Records` is split, as in `ship`. Any other list stays whole in its field.

**Test.** `TestArraysOfRecords` in `internal/write/intake/normal`.
