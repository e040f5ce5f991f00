# `ship` splits indented JSON at a line that is a whole object

State: fixed

**Found by** an independent tester of `ship`.

**How it showed.** A record with `{}` in an array was stored as four fragments with no fields.

**Cause.** Any line that was an object started a new event.

**Fix.** Inside a document, only its end does.

**Cost.** None.

**Test.** `TestIndentedJSONMayHaveAnObjectOnOneLine` in `internal/write/ship`.
