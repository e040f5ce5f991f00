# Opposite outcomes are one pattern, and lines with no message are all one

State: fixed

**Found by** use. `s3.upload.failed` and `s3.upload.succeeded` were both `<_>`, as were `added` and `dead`. Records with their text in `event` had one blank pattern.
**Cause.** A word was an ID if any part of it was, and any four letters from a to f were an ID. Folding kept a word of failure apart only if it was the line's only one,
at the start of a token, and among the first 24 exceptions. A template depended on the message alone.
**Fix.** Three rules, one for each step.

| step | rule |
| --- | --- |
| template | An ID masks itself and the parts that lead up to it. The plain words that end the name stay, whatever they are, as do parts that say what happened. The few such words that can be spelled with a to f are no IDs |
| folding | `<_>` and `<...>` never stand for a failure in a template that the gateway has seen. A last pass checks each one, and adds the pattern with `<!>` in that place |
| no message | The template is that of the text field, or else of the fields as `name=value` |

**Options.**

| option | why not |
| --- | --- |
| mask only the parts with digits | `web-17` and `db-3` would be two templates, and each pod's random ending one more. Saved `pattern("…")` terms would stop matching host names |
| only a list of outcomes | It misses `http2.stream.reset` against `http2.stream.open`. The rule on endings needs no list |
| `<_>` never matches a failure, in queries too | A typed `pattern("job is <_>")` would miss the failing jobs in silence |
| drop a pattern that has too many failing exceptions | Free text would fall apart into thousands of rows |
| read `event` as the message at ingest | It would not help stored lines, and other programs put a category there |

The engine's format keeps `dead` in a slot, like any hexadecimal ID. So a count by template first searches the groups for those eight words, and reads just the lines that have one.
**Measured.** On 10,567 lines of about 40 programs, 10,000 of them from a web server, the first 1,000 patterns left 1,343 lines unlisted, against 1,253 before. The lines without an HTTP request had 71 of those patterns, against 70.
On a crowded machine, in one run each of `BenchmarkPatterns` over 5 minutes, a first count took 76 CPU-ms against 73 on plain lines, and 1,023 against 1,010 on untidy ones. Those had 2% more templates. Folding was not timed.
**Camel case.** `s3UploadFailed` is one slot, and was first left as an ID, on the guess that every line with a slot would have to be read. But the engine runs an expression over a segment's
slot words, so one more search finds the lines that have one of eight capitalised words there. Over 4 minutes of `level:error`, a first count went from about 5 to 9 CPU-ms on plain lines, and from 137 to 190 on untidy ones.
For `*` the change was within the noise, of a fifth. Searching the ungrouped messages too, which are read anyway, took 420 ms. An expression for each word was no quicker.
**What stays.** The words are English. A line with a message or an `event` is grouped by that alone, so an outcome in another field does not divide it.
**Test.** `TestFailureAndSuccessAreNeverOnePattern` in `internal/model/template/outcome_test.go`, `TestTemplatesOfGroupsAreThoseOfTheirLines` in
`internal/storage/segment/templates_test.go`, and `TestPatternsShowWhatHappened` in `internal/read/search/patterns_test.go`.
