# Members lost a control whose machines had all been replaced

State: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After three replacements by the manual, control had every node as down, and no token could be revoked.

**Cause.** A member knew only its `--control`.

**Fix.** The controller's replies list control's addresses. A member saves them if it lacks any, and asks those too. Another cluster at a learnt address never stops it.

**Test.** `TestMembersFollowAControlThatHasBeenReplacedOneByOne`.
