# A mask misses a copy beside a full stop or a slash

State: fixed

**Found by** an independent test of rules.

**How it showed.** A field was masked, and its value stayed in the message as `/reset/VALUE` or at the end of a sentence. The reverse left it in the field.

**Cause.** A copy had to stand between the signs that surround a field's value.

**Fix.** The signs of sentences and URLs bound a copy too. A field is taken for a copy of such a piece only if it has 6 bytes, and a name such as `token` or `code`.

**What went wrong.** The first fix went by the value's looks. An independent test showed it erasing `host=worker01` beside a masked `root@worker01`.

**Cost.** A field with another name keeps a value that is masked as a piece of a URL. Give it a mask of its own.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `internal/model/rules`.

**Not a bug.** `key=\S+` masks the fields `cache_key` and `monkey`, as it masks those pairs in a text. Sparing them would leak `db_password` from a line that a shipper has taken apart. `\bkey=\S+` masks only `key`.
