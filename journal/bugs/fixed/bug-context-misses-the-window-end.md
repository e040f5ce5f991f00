# Context leaves out a line that is exactly one window later

State: fixed

**Found by** a review of the changes to the docs, which had come to excuse it.

**How it showed.** With a line each second and `window=1s`, the answer was complete with the line before, and without the line after.

**Cause.** The window was used as a range, which leaves out its end.

**Fix.** The range ends a nanosecond after the window.

**Cost.** The summary's `to` is a nanosecond later.

**Test.** `TestContextAndFields` in `internal/read/explore`.
