# A mask misses the objects in an array under its key

State: fixed

**Found by** reading the search for members, and then by a test.

**How it showed.** Under `password=\S+`, a line of over 1 MiB kept the secret in `"password":[{"a":"secret"}]`. A short line did too, if the array had spaces or lay in another array. In `extra_fields`, a value of several lines kept all but its first.

**Cause.** A value was known only by the nearest key, and the search in long lines stopped at an array's first object. `extra_fields` has no quoting, and was split at every newline.

**Fix.** Every key and value in an array meets the mask under the array's name too. The end of a value in `extra_fields` comes from [the members that ingest hands to the rules](../../ingest/rules-fail-safe.md).

**What failed.** Taking a value in `extra_fields` to run until a line looks like a pair. The property test found `a\nZq8=` within five tries. That guess now serves only where ingest has not kept the member.

**Cost.** Arrays of objects inside one another are read once for each. Past eight readings of a text, all of it is masked.

**Test.** `TestAMaskedSecretReachesNoStoredByte` and `TestAMaskFindsAMemberOfALongLine` in `internal/write/intake`.
