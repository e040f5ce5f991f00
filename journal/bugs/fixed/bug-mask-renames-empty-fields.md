# A mask that matches nothing renames empty fields

State: fixed

**Found by** an independent test of [the fix for tokens that became names](bug-mask-leaves-token-as-field-name.md), before its release.

**How it showed.** Under `Basic \S+`, the record `{"plan":"Basic","comment":""}` got a field named `[masked]`.

**Cause.** Any empty field whose name had the right length passed for base64 with its padding.

**Fix.** Such a name must have 11 bytes or more, and not be made of words. In a record with no text of its own, that misses 4% of random tokens of 8 bytes, 0.15% of those of 14, and none of 100,000 of 32. A token with two `=` may be shorter.
A first form of that test still took `xForwardedFor`, and any field whose value was `=`.

**Test.** `TestAMaskCoversCopiesAndNothingElse` in `model/rules`.
