# A waiting line keeps its destination

**Decision.** The state records, for each waiting request, the dataset that its command named and fingerprints of that command's token and inputs. Any run may send the request, but only there.

| option | result |
| --- | --- |
| a state directory for each dataset | a service that changes its dataset would send every file again, and a token chooses a dataset too |
| the dataset in each request's file | a new format, and every file must be read at the start |
| ask the gateway which dataset a token writes | `--state` must start while the cluster is down |
| ranges of request numbers in the state (chosen) | changes in the same commit as the cursors, and an earlier release can still open it |

Each destination has its own queue, so one that is over its quota holds up no other. A run waits for its own dataset to appear, but not for another command's.

Lines change their destination only if it cannot be reached and the run names the very same files, or on `--redirect`. Standard input never counts as the same: two unrelated pipes look alike.
An unknown dataset gets the same 503 as an outage, so `ship` goes by the gateway's words, which its test pins against the real intake.

Requests of earlier releases have no record, and go to the dataset of the first run that finds them.
