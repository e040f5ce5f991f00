# A masked line shows a repeated key's merged values

State: fixed

**Found by** reading what a mask leaves of a pushed text.

**How it showed.** With a mask that matched its message, `{"msg":"…","user":"ann","user":"bo"}` came back from Loki's API with `["ann","bo"]` under each `user`.

**Cause.** No [skeleton](../../queries/pushed-text.md) gives such a line, so its whole text is kept. A mask removed that, and left a skeleton that only came near it.

**Fix.** No inexact skeleton is stored. A mask rewrites the whole text: each member gets what became of the stored value, or array element, that equals it.
If one has none, the text is dropped, and the line reads as its message. Masking the text itself was rejected by reasoning: it would miss a secret in a record within a string, which is escaped twice.
A line that an earlier build masked keeps its near skeleton, since its text is gone.

**Test.** `TestAMaskChangesOnlyItsMatchesInAPushedText` in `internal/read/loki`, and `TestAMaskReachesThePushedText` in `internal/model/rules`.
