# `status` showed a role the name of another team's token

State: fixed

**Found by** a review of what a narrow role can see.

**How it showed.** When a sender was refused by a dataset, every reader of that dataset saw its token's name, or its address.

**Cause.** Problems were filtered only by their dataset.

**Fix.** A problem has a `sender`. The gateway takes that out, but for administrators and the sender itself. The readers still learn that a sender is refused.

**Cost.** None. During an upgrade the name shows until both the controller and the gateway are new.

**Test.** `TestAStatusNamesASenderOnlyToItselfAndAdministrators` in `cluster/agent`.
