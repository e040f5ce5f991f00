# A date that a line mentioned became its time

State: fixed

**Found by** an independent test of `ship`.

**How it showed.** `GET /orders?since=DATE 500` and `level=error expired_at=DATE` were stored at that date, though a container runtime or a collector had dated them.

**Cause.** The first date in any pair, quoted text or URL served, and any complete time within a year beat the envelope's.

**Fix.** A date is passed over if it is in a URL, inside a pair's quoted text, or the value of a pair whose name is that of another event, such as `expires`.
In a container's envelope, a plain line's time serves only if it stands where a logger puts one, or agrees with the envelope's.

**What went wrong.** The first fix listed the names of a line's own time instead. An independent test found 13 ordinary layouts that lost theirs, such as CEF's `rt`.

**Cost.** A request with such a line that is retried across the upgrade is stored in both forms.

**Test.** `TestAMentionedDateMovesNoLine`.
