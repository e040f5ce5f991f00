# A mask with a delimiter, or over a nested object, missed a record

State: fixed

**Found by** an independent test of clients.

**How it showed.** `\spassword=\S+` missed shipped logfmt, and `"card":\{[^}]*\}` missed JSON. Both masked the same line as plain text.

**Cause.** A field was shown to a mask only as a bare pair, under its dotted name.

**Fix.** It is also shown between its neighbours' delimiters, and as objects inside one another.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `model/rules`.
