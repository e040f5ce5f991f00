# After a recovery, a member keeps a map that is not control's

State: fixed

**Found by** the model of [settings](../../cluster/settings.md), after 1,665 histories.

**How it showed.** Control lost its state twice, and issued a version that a returning node already had, with other contents. That node never got the latest settings.

**Cause.** A member takes no map of the version that it has, so control must issue another. It judged that on the merge of all the maps on offer, which a second member's
offer could make equal to its own. The node then applied each delta to the wrong base.

**Fix.** Each offer is compared with control's map by itself. Every heartbeat's sum is also compared with that of the version that it names.

**Cost.** None.

**Test.** `TestAMemberWithAnotherMapOfControlsVersionIsBroughtUpToDate`, `TestAConfirmedSettingNeverGoesBack` in `internal/cluster/control`.
