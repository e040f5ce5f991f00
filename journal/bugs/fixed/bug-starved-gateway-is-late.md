# A gateway that is short of processors or network passes its deadline

State: fixed

**Found by** a run on 600 machines.

**How it showed.** 228 of 27,590 jobs ended over 250 ms late, and 88 had no reply after 3 s, in a run where one gateway had a faulty machine. On one
shared machine, short deadlines were passed by up to 0.38 s when all nodes restarted at once.

**Cause.** A gateway that is not run cannot reply. How much of the lateness on 600 machines was the gateway's own work is not known.

**Fix.** Nothing in a gateway can help while it is not run, so its work goes elsewhere. Clients leave it in about 0.1 s, and control has it fail `/ready` in about 3 s. See [sick machines](../../searching/sick-machines.md).
A request that stays at such a gateway is still late, so other clients need a timeout of their own.

**What failed or was guessed wrong.** [Pacing, an earlier summary and time counted from the socket](../../searching/admission.md) brought the worst overrun in the
overload scenes to 80 ms.

**Test.** `TestAStarvedGatewayLeavesSearchesToTheOthersUntilItRecovers` in `internal/server/gateway`, `TestReadsLeaveASlowGateway` in `client`, and the fault tool's `sick-gateway-*`. None reproduces the run on 600 machines.
