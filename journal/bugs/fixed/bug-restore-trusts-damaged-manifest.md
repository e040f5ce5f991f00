# A damaged manifest brought deleted lines back

State: fixed

**Found by** an independent test of backups.

**How it showed.** One flipped bit in the key `deletions` passed `restore --check`, and the deletes were left out.

**Cause.** The manifest had no checksum, and unknown keys were skipped.

**Fix.** Version 2 has a checksum, which ignores spacing. In version 1, an unknown key is damage.

**Test.** `TestNoFlippedBitChangesAManifest`.
