# Where a keyed request is cut

**Decision.** A keyed request is cut by the sizes that b2e3646 would have given its lines, whatever the rules now
make of them. From the first chunk in which a time or the number of lines differs, its batches take
other IDs. The code is `intake/normal/base.go` and `chunks.go` (ab4a1f0).

## The problem

A keyed batch's ID is a hash of the raw request and the batch's number, but the cuts fell by parsed size.
So one more field a line moves every cut, and a retry then finds its ID taken by other lines. A trial with
two added fields lost 23 lines of a half-stored 2 MB request, or repeated 23. A changed time is as bad, since
a replica looks a batch up by its earliest timestamp. Some twenty parsing rules were about to change.

## Options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| Cut by raw bytes, under new IDs | It is the simplest, and safe for good. But every retry that crosses this upgrade is stored twice |
| Hash the parsed lines into the ID | It never loses a line, but any new field repeats a request, in every later release too |
| Keep the release's decoders, and run them first | About 2,000 lines in two copies, and each keyed request is decoded twice |
| Run them only when a new rule fires | The same copies, and a rule that forgets to say so loses lines |
| Apply new rules to the finished record | They must first undo the old ones: a time that was used up, a level on the wrong scale, `a_2` |
| **Measure what the decoder lists, then apply the rules** | It freezes about 200 lines, the old reader of times, and what decoders list |

A decoder that knows better than its listing (bytes that are text, an update's `doc`, JSON with `NaN`)
lists as before and adds an amendment, which takes effect after the measure.

The other IDs come from a hash of every time and size since the first difference. It runs on from chunk to
chunk, so a later rule that moves one line's bounds renames all that follows, with no version number to raise.

## Evidence

`TestKeyedRetriesAcrossReleases` compares with batches that b2e3646 itself wrote down, for 315 requests by
four protocols, sized so that an error of one byte or one field a line moves a cut. A larger run
(`-random-cuts 2400`) had 4,995 requests. The 4,316 that kept their lines and times got the same batches.
In the other 679, no ID named two different batches. The requests are JSON, so the protobuf decoders are
held only by the tests that both encodings agree.

## What went wrong

- I assumed that the reader of times could stay as it was. It had to learn new spellings, so the old one is
  kept as `stamp.ParseBase`. The commonest spelling is read once, and any other twice.
- A line of over 1 MiB is cut into parts by its fields. If the rules change those, old and new parts hold
  different stretches of it, so the request takes other IDs though its times are the same. The test found
  this, and names the one such request. Leaving long lines to the old rules would have kept their levels wrong
  for good, to spare one repeat at an upgrade.
- A batch is now larger than the size that it was cut by. My first limit on dotted names let 8 KB of text
  become 1 MB of fields, and so a batch outgrow a frame. Fields are now bounded by a multiple of their text.
- A keyed request dated only to 1970 has no time under the new rules, and a 400 would have made its sender
  drop it. It stays at the start of 1970.
