# Large replies close a link that other searches share

State: fixed

**Found by** a review of [the memory that replies take](bug-sorted-searches-bury-the-merger.md).

**How it showed.** In a test, a gateway asks one node for 12 replies of 12 MiB, and stops reading. The node closes the link, and so drops every search's requests on it.

**Cause.** A link is closed once 64 MiB wait to be written. A gateway bounds its replies in all, but not for each link, and a node sends each as soon as it is ready.

**Fix.** Nodes and relays only offer a read's reply to a link (`wire.Conn.Offer`). One that would take the queue past 56 MiB is replaced by a refusal of that attempt,
so the gateway asks another replica, or the same one a little later. A report of progress is dropped.

**Cost.** The refused reply's work is done again. Putting off the job would save that, but a relay cannot put off a reply.

**Tests.** `TestLargeRepliesToAPausedGatewayLeaveItsLinkOpen` in `read/search`, and `TestRepliesThatAPausedGatewayHasNoRoomForAreRefused` in `read/relay`.
