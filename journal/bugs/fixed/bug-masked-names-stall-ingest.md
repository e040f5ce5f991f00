# Masking many names took cubic time

State: fixed

**Found by** an independent test of rules.

**How it showed.** 90 lines, each keyed by 900 e-mail addresses, got no reply in 30 s.

**Cause.** Each masked name tried `_2`, `_3` and so on, with a search of the fields for each.

**Fix.** A set of the names, and the last number of each.

**Test.** `TestManyNamesAreMaskedAlike`.
