# `ship` reads a v7 tar archive as text

State: fixed

**Found by** an independent tester of the clients.

**How it showed.** From `tar --format=v7`, each file's header was stored as text, joined to its first line and to the last of the file before. There was no notice.

**Cause.** A tar was known only by its magic, which the first format lacks.

**Fix.** A header with no magic counts if its numbers and its checksum are sound. An archive that an earlier release read to its end stays finished, as a run of both programs showed.

**Cost.** One that such a release left half-read is sent again whole, with a report.

**Tests.** `TestTheFirstFormatOfTarIsUnpacked` and `TestTextWithZerosIsNoTar` in `internal/write/ship`.
