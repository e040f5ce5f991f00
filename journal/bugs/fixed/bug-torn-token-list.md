# After one `token create` on a full disk, tokens cannot be listed or revoked by name

State: fixed

**Found by** an independent tester of the core.

**How it showed.** A `token create` failed, rightly. With room again, `token list` and `token revoke` by name failed for good with a JSON error, and the token that was to be revoked went on working.

**Cause.** The failed append left part of an entry, and the next entry joined it on one line.

**Fix.** The reader passes over an unreadable entry that has no line end, since its token was never handed out. Any other damage is still an error. Truncating after a failed write would not have covered a loss of power, or files that are already torn.

**Cost.** None.

**Test.** `TestTokensAreListedAfterAnEntryWasCutShort` in `internal/auth/creds`.
