# A gateway that is short of processors or network passes its deadline

State: open

**Found by** a run on 600 machines.

**How it showed.** 228 of 27,590 jobs ended over 250 ms late, and 88 had no reply after 3 s, in a run where one gateway had a faulty machine. On one
shared machine, short deadlines were passed by up to 0.38 s when all nodes restarted at once.

**Cause.** A gateway that is not run cannot reply. How much of the lateness on 600 machines was the gateway's own work is not known.

**What a fix needs.** Nothing in a gateway can help while it is not run, so clients need a timeout of their own. The rest needs another run at that
size.

**What failed or was guessed wrong.** [Pacing, an earlier summary and time counted from the socket](admission.md) brought the worst overrun in the
overload scenes to 80 ms.

**Test.** `TestAGatewayThatIsNotRunKeepsItsDeadline` in `internal/server/gateway`. It pauses the gateway, and does not reproduce the run on 600
machines.
