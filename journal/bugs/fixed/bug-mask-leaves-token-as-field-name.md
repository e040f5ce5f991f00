# A masked token that ended in `=` was stored as a field's name

State: fixed

**Found by** an independent test of clients.

**How it showed.** `(Basic|Bearer) \S+` masked the message, and the whole base64 credential stayed as the name of a field.

**Cause.** Ingest read the token and its padding as a pair. What a mask covered in the message was covered only in values.

**Fix.** A covered pair's name is masked too, if the match began with an earlier word or the value is only padding. Names that the mask spells out stay, as do those that rules select by.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `model/rules`.
