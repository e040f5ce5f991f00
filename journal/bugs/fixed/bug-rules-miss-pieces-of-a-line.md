# Rules miss a line that `ship` sends in pieces

State: fixed

**Found by** an independent test of rules.

**How it showed.** A record of over 8 MiB had none of its fields, and only its first piece had its level. So a rule with a `match` did not route, drop or mask it.

**Cause.** `ship` cuts such a line before any gateway sees it, and sends the pieces as plain text.

**Fix.** Each piece gets `level`, `service` and eight such fields from the line's first 64 KiB. Syslog cut its pieces inside a word, which hid a secret from its mask, and now cuts between words too.

**Cost.** A cursor has one more key while it is inside such a line. [The rest](bug-mask-misses-text-across-pieces.md) was fixed later.

**Test.** `TestEveryPieceOfALineHasTheFieldsOfItsStart` in `internal/write/ship/parse`, and `TestAPieceEndsBetweenWords` in `internal/write/intake/syslog`.

**What went wrong.** The first fix repeated every short field. An independent test found masked values in later pieces, which lack the text that the mask needs.
