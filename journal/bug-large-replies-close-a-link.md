# Large replies close a link that other searches share

State: open

**Found by** a review of [the memory that replies take](bug-sorted-searches-bury-the-merger.md).

**How it shows.** In a test, a gateway asks one node for 12 replies of 12 MiB, and stops reading. The node closes the link, and so drops every search's requests on it.

**Cause.** A link is closed once 64 MiB wait to be written. A gateway bounds its replies in all, but not for each link, and a node sends each as soon as it is ready.

**Left to try.** Have a node put off a link's large jobs while much is queued there, or refuse just the reply that does not fit.

**Test.** `TestLargeRepliesToAPausedGatewayLeaveItsLinkOpen` in `read/search`.
