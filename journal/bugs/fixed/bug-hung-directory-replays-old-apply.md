# A command that failed ran later, and deleted a newer dataset

State: fixed

**Found by** an independent test of the archive.

**How it showed.** The archive's directory hung, and `admin apply` exited 1 after 15 s. A later `apply` added a dataset, and lines were saved there.
When the directory came back, the first command was carried out. Its file lacked the dataset, so that was removed with its lines.

**Cause.** `objstore.Directory` ignored its context. And control carried out any request that reached a tick, however old it was, and whatever had changed since.
A request that a network or a paused process held up would have done the same.

**Fix.** A request begins only while its caller waits, and undoes no change that its caller could not have seen.
The Go client, and so each command, fetches a *ticket* from the controller just before it sends a change. A gateway does so for a client that has none. The ticket holds the controller's own monotonic time, and the settings.
The tick refuses a request whose ticket is 14 s old, or is another controller's. `putSettings` refuses to change a setting of the file that has changed since the ticket, and `apply` refuses if any has.
`Directory` waits for a file call only while its context lasts, and at most 256 of its calls can hang.

**What went wrong.** At first only the gateway fetched the ticket, and a closed connection was to stop the rest. An independent test stalled the link before the gateway, and the old `apply` ran again.

**Not taken.** Sending the time that is left, with the request, covers a hung store but not a delayed message. A deadline by the wall clock would refuse every command from a gateway whose clock is wrong.
Repeating an overtaken `apply` by itself would still delete the other operator's dataset, only sooner.

**Cost.** Two more round trips to control for each change. Of two `apply`s at once, one can be refused. A gateway of 0.3.0 sends no ticket, so its requests are timed from their arrival.

**Tests.** `TestARequestThatWasHeldUpUndoesNothing`, `TestACallToAHungDirectoryEndsWithItsContext`.
