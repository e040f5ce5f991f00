# A tail with `extract` never gets past a batch that its fields swell

State: fixed

**Found by** a developer, from a lead about long lines in the client.

**How it showed.** With 40 nested groups and one request of 1 MB, the shard stayed missing for good. The Go client also failed on
a single line of over 16 MiB of JSON, which stages can make.

**Cause.** A batch's matches went in one reply, and these were larger than a frame.

**Fix.** Matches are cut after 4 MiB, and the cursor holds the index of the next line by the batch's tag, so any replica or
stand-in can go on. The client reads records of up to 64 MiB.

**Cost.** Such a batch is matched again for each part.

**Test.** `TestABatchThatStagesSwellComesInParts` in `internal/read/explore/parts_test.go`, and `TestTheLongestLineIsRead` in
`client/silence_test.go`.
