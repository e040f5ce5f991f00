# A delete leaves a secret that is the name of a field

State: fixed

**How it showed.** A form was logged with a token as one of its keys. A delete of `*TOKEN*` took the lines that had it in a value, left that one, and said nothing.

**Cause.** A delete was a search, and a search reads only values.

**Fix.** A delete's [rule](../../cluster/delete-rules.md) also looks for its terms in names. The gateway lists the names in the range first, so that those lines are counted, shown and listed too.
A plain word such as `user` is not looked for there, and the command says which names have it.

**Test.** `TestASecretInAFieldsNameIsDeleted` in `internal/server/gateway`, and `TestNoLineShowsThatArrivedBeforeItsDelete` in `internal/storage/store`.
