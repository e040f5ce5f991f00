# Made-up lines with no key stay deleted when they are sent again

State: fixed

**Found by** the simulation, in 3 of 2,000 seeds, once it had changes of rules and deletes.

**How it shows.** A rule drops some lines of a request with precise times and no key. The rule is withdrawn, and a resend makes up for them. A delete takes just those lines, and the request is sent once more. It gets 200 for all its lines, and the deleted ones stay hidden, though a request with no key must be stored anew.

**Cause.** A request with no key may keep its IDs from before a delete if its batches are untouched. The gateway checked only the first try's batches. The made-up lines take their IDs from those, so they crossed the delete unchecked.

**Fix.** Each piece decides for itself. The IDs of made-up lines cover every delete, unless a replica shows them untouched under earlier IDs.

**Test.** `TestMadeUpLinesWithNoKeyAreStoredAnewOnlyIfADeleteHasTakenThem` in `write/intake`.
