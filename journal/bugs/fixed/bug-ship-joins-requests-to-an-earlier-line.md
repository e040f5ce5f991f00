# `ship` joins requests to an earlier line

State: fixed

**Found by** a test of the real programs.

**How it showed.** A Node.js service printed its own lines with a time, and `GET /cart 200 912 - 3.104 ms` for each request. The requests became the tail of the last timed line, and got no fields, so `status:>=500` found nothing.

**Cause.** Only a time or a level started an event.

**Fix.** A line in which the reader finds a method and a status starts one too, in any layout that it knows, and behind a tool's prefix. An indented line does not, nor one that starts with a label or prose, such as `request: GET /cart 200`: those are an error's details.

**Test.** `TestARequestStartsAnEvent` in `internal/write/ship/parse`.
