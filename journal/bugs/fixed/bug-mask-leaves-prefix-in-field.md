# A field keeps text that is masked in its message

State: fixed

**Found by** an independent test of masks.

**How it showed.** `pod/[^/]+` masked the prefix of `[pod/sesame/worker] slow`, and the field `pod` kept `sesame`. So did `container`, `app`, a status, a level, a JSON key, and any field by which a rule selected: beside a drop for `path:=/healthz`, the mask `GET /reset/\S+` left the token in `path`.

**Cause.** Masks knew a copy by its text, and spared several kinds of field because those can equal masked text by chance. They could not tell a chance from a field that ingest had read from that very text.

**Fix.** [A mask asks ingest's reader](../../ingest/masks-follow-origins.md) where each field came from.

**Test.** `TestNoFieldKeepsWhatIsMaskedInTheTextThatItWasReadFrom` and `TestOnlyTheFieldsThatWereReadFromMaskedTextAreMasked` in `internal/write/intake`.
