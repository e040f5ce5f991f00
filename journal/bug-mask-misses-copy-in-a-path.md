# A mask misses a copy beside a full stop or a slash

State: fixed

**Found by** an independent test of rules.

**How it showed.** A field was masked, and its value stayed in the message as `/reset/VALUE` or at the end of a sentence. The reverse left it in the field.

**Cause.** A copy had to stand between the signs that surround a field's value.

**Fix.** The signs of sentences and URLs bound a copy too. A field is taken for a copy of such a piece only if it has 6 bytes, and looks like no word or host's name.

**Cost.** An ID that stands in a masked URL is masked in its field too.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `internal/model/rules`.

**Not a bug.** `key=\S+` masks the fields `cache_key` and `monkey`, as it masks those pairs in a text. Sparing them would leak `db_password` from a line that a shipper has taken apart. `\bkey=\S+` masks only `key`.
