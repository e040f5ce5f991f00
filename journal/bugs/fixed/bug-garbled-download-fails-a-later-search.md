# Bytes that were garbled on their way from the store failed a later search

State: fixed

**Found by** a review of the tests.

**How it showed.** `TestHandOver` had to restart its replicas before its last searches.

**Cause.** A download went into the cache unchecked, and the search that met the damage failed, though the store had sound bytes.

**Fix.** Each download's pages are checked, and it is made up to four times.

**Cost.** A checksum of every byte that a search downloads.

**Test.** `TestAGarbledDownloadFailsNoSearch`, and `TestHandOver` without that restart.
