# Invalid UTF-8 in a field's name comes back changed

State: fixed

**Found by** the author of the fix for [messages and values](bug-invalid-utf8-comes-back-changed.md).

**How it showed.** Two lines whose fields are named `caf\xe9` and `caf\xe8` came back equal, with U+FFFD in the name. So an export lost those bytes. In one line, the two had one key, and a reader kept only the last.

**Cause.** JSON cannot carry such bytes, and `quoted` spells only values. Its own keys are the changed names.

**Fix.** A line's `quoted_names` spells each such name, and ingest reads it back from an export. A key that would be another field's gets a number. The page's filters use that spelling; without it they found nothing.

**What stays.** The list of a range's field names still has U+FFFD for such bytes. Any line with the field gives the spelling.

**Cost.** A new member in the lines that have such a name.

**Test.** `TestFieldNamesThatDifferInInvalidBytesComeBackDifferent` and `TestAnExportKeepsNamesThatAreNotUTF8` in `cmd/shardlight`, and `TestAFieldWhoseNameIsNotUTF8CanBeFiltered` in `web`.
