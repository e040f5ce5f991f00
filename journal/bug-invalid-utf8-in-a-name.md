# Invalid UTF-8 in a field's name comes back changed

State: open

**Found by** the author of the fix for [messages and values](bug-invalid-utf8-comes-back-changed.md).

**How it shows.** Two lines whose fields are named `caf\xe9` and `caf\xe8` come back equal, with U+FFFD in the name. So an export loses those bytes.

**Cause.** JSON cannot carry such bytes, and `quoted` spells only values. Its own keys are the changed names.

**Left to try.** A second member of a line that gives the exact spelling of each such name, and that ingest reads back from an export. It was not built.

**Test.** `TestFieldNamesThatDifferInInvalidBytesComeBackDifferent` in `cmd/shardlight`.
