# A delete that only counts waits for a frozen gateway

State: fixed

**Found by** running each command with two URLs, of which the first was frozen.

**How it showed.** `admin delete` without `--yes` waited 20 s and failed.

**Cause.** The client repeats no POST that may have arrived. A real delete first asks for a ticket, which moves it to a working gateway, but a dry run needs none.

**Fix.** A dry run changes nothing, so the client repeats it at the next gateway.

**Test.** `TestADeleteThatOnlyCountsLeavesAFrozenGateway` in `client`.
