# An object's last other copy could go while nobody knew it to be sound

State: fixed

**Found by** reading the code.

**How it showed.** A flush after a move passed a copy with a truncated segment, and the manual then has the original removed. A rewrite removed a cold segment without reading back its replacement. Eviction was suspected too, but it already reads each segment back.

**Cause.** Only eviction downloaded what it relied on.

**Fix.** The catalog records its URL. At a new one a replica reads every segment, and a flush waits for that. A cold rewrite is read back before its commit. Each replica also looks at the segments that another has marked as damaged, since any one of them can pass a flush.

**Cost.** A move, or a recovery at another URL, downloads the archive once.

**What remains.** An object that rots later is found only when it is next read.

**Test.** `TestAFlushAfterAMoveFindsADamagedCopy` and `TestAColdSegmentIsReplacedOnlyByASoundOne`.
