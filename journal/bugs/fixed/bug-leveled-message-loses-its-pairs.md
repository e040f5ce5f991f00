# A record that has a level gets no fields from the pairs that end its message

State: fixed

**Found by** an independent test of parsing.

**How it showed.** `order:=77` missed a JSON record with a time and a level whose message was `ERROR card declined order=77 user=ann`.

**Cause.** A short cut skipped the message of a record that has a time and a level. It looked for closing pairs only in raw text.

**Fix.** From cluster version 5, such pairs are read after the line has been measured. So they change neither a request's name nor its cuts.

**Cost.** Such lines take a further reading, and have more fields.

**Test.** `TestALeveledMessageGivesItsPairs` in `internal/write/intake/normal`, and `TestFieldsThatAnUpgradeAddsChangeNoID` in `internal/write/intake`.

**What failed.** The first fix read them with the other fields. A request with no key is named by its lines' sizes, so its retry across the upgrade was stored twice.
An independent test of the second found two faults. The new fields changed lines' fates under rules, and so their IDs: a retry is now divided without them too (`TestARetryIsStoredOnceIfTheUpgradeFindsFieldsThatARuleGoesBy`). And `tenant=` replaced the sender's (`TestAPairInAMessageReplacesNoTenant`).
