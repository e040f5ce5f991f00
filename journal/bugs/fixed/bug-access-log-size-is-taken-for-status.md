# An access log's size was taken for its status

State: fixed

**Found by** an independent test with the nginx configuration of Loki's Helm chart.

**How it showed.** In `[time]  200 "GET /ok HTTP/1.1" 512`, the status was stored as 512. With a size of another length, the line had no status. So `status:>=500` found a success, and missed the failures.

**Cause.** Any three digits after the request beat a status before it, and that earlier status was seen only after exactly one space.

**Fix.** The usual layout still wins: a registered status after the request, followed by a size. Otherwise a registered status before the request wins, and the number after the request is the size if a referer follows it.
Giving no status when both places have a registered one was rejected. Apache's `%D` before the request would then cost about one quick request in 15 its status.
The first fix took the user in `- 200 [time] "GET / HTTP/1.1" 520 0` for an earlier status, so that column is now passed over.

**Test.** `TestAStatusBeforeTheRequestIsNotMistakenForItsSize` in `internal/write/intake/text`.
