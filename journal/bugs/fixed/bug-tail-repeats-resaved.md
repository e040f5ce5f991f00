# A tail shows a line twice if it is saved again after it was deleted

State: fixed

**Found by** an independent tester of reads.

**How it showed.** A keyed request was resent after retention had deleted it, and one tail showed the same ID twice. By the code,
so would lines that were lost and then restored.

**Cause.** A tail took whatever lay past a known position for new, as a log takes no batch twice. After an expiry or a loss it
does. A memory in the gateway covered only one connection.

**Fix.** Settled batches stay listed in the cursor. For forgotten ones, positions are not trusted after a loss, nor for lines from
before the horizon in a tail that is older than it. Those are judged by their timestamps, and left out with a gap if they could be
repeats.

**Cost.** In those two cases a busy tail can leave out late lines that are new, with a gap.

**Test.** `TestABatchThatIsSavedAgainIsNotRepeated` in `internal/read/explore/forget_test.go`.
