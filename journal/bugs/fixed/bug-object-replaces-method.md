# An object after an access log's request replaces its method

State: fixed

**Found by** a review of what earlier fixes left open.

**How it showed.** `"POST /pay HTTP/1.1" 500 {"method":"card"}` was missed by `method:POST`.

**Cause.** [Only `status`](bug-object-replaces-status.md) kept both values.

**Fix.** From cluster version 5, every part of the request does. They are added after the line has been measured, so no ID changes.

**Cost.** Such a field is a list.

**Test.** `TestAnObjectDisplacesNoPartOfARequest` in `internal/write/intake/normal`.
