# A gateway that is removed or emptied at once leaves no marks behind

State: fixed

**Found by** an independent test of [the list of gateways](../../cluster/listed-gateways.md).

**How it showed.** Two disks went back 12 s later, and answers were complete without its lines.

**Cause.** Control recorded positions only for a listed gateway that was not yet excused.

**Fix.** It also does so 2.5 s after a removal or a change of ID, or as soon afterwards as every member is up. A change of controller before then still loses that.

**Test.** `TestPositionsStandForAGatewayThatIsRemovedOrEmptiedAtOnce` in `internal/cluster/control`.
