# A word matches the hidden mark of a batch's sender

State: fixed

**Found by** an independent check of searches after an upgrade. No release had it.

**How it shows.** Keyed requests come by the alias `shop`, among many other lines. Once they are in a segment, a search for `shop` finds the first and last line of each batch, and a delete of that word takes them. In the hour after an upgrade, a dataset's own name does the same.

**Cause.** The index does not tell a rare hidden field's words from other rare fields', so a search must test its hits where there is one. That check had its own list of the hidden fields, which lacked `via`.

**Fix.** There is one list, `pushed.FixedNames`.

**Test.** `TestAWordDoesNotFindARareMarkOfASender` in `internal/storage/segment`.
