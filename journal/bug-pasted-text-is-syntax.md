# Pasted `localhost:8080`, `/api/` and `-5` are read as syntax

State: open

**Found by** a review of the documents.

**How it showed.** `localhost:8080` finds nothing, as a filter on a field, and `got -5` leaves out the line that has it. Both answers carry
[a hint](hints-from-data.md) with the quoted spelling. `/api/` is an expression, and also finds `api`, with no hint.

**Cause.** The same characters spell a filter, an expression and a negation.

**What a fix needs.** Matching both readings would make `level:error` find lines that only mention it. That has not been tried for names that no line
has.

**Test.** `TestPastedTextFindsItsLine` in `cmd/shardlight`.
