# A retry with no key is stored twice while a delete of other lines spreads

State: open

**Found by** an independent check of clients' records.

**How it shows.** A request with precise times is sent again as `admin delete` runs on other lines. It was stored twice beside 6 of 16 deletes, with no fault.

**Cause.** The gateway asks whether the first try is whole. A replica that lacks the new delete says no, where it should say that it cannot tell.

**Left to try.** Have it say so, and ask again. A delete whose record is lost must not hold senders for good.

**Test.** `TestAReplicaThatLacksADeleteDoesNotDenyAFirstTry` in `server/node`.
