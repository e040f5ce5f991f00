# A change that ended its caller's access was reported as failed

State: fixed

**Found by** an independent test of signing in.

**How it showed.** An admin revoked the token in use, signed themselves out, or gave `admin` to another group. The change was made, but the command said that control could not be reached, and the audit had `unavailable`.

**Cause.** The new settings reach the gateway ahead of control's reply, so the guard cancelled the request that was waiting for it.

**Fix.** `Agent.AskController` waits for a change that it has sent, whatever becomes of its caller. If the reply is lost, the command says that the change may have been made, and the audit has `unknown`.

**Test.** `TestAChangeThatEndsItsCallersAccessIsReportedAsDone`.
