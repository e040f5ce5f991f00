# Listing field names held a worker, and could not be cancelled

State: fixed

**Found by** a review of the design.

**How it showed.** A list of names held a node's worker for 0.7 s a segment. By reading: a search that met a bug left its helpers running,
and a count that waited for its turn among the large ones did not notice that its client had left.

**Cause.** The listing was not given the search's pause, and the wait looked only at the deadline.

**Fix.** Listing pauses as matching does, and stops there. Helpers stop when their search's session closes. The wait ends with the request.

**Cost.** None.

**Test.** `TestListingManyNamesCanBeStopped` in `internal/storage/segment/growth_test.go`.
