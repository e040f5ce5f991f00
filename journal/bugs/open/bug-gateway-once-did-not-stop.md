# A gateway of 0.3.0 once did not stop

State: not reproduced

**Found by** an independent check of clients' records, during a rolling upgrade between faults and floods.

**How it showed.** A gateway that still ran 0.3.0 ignored SIGTERM for 40 s. No line was lost.

**What was tried.** Under light load, 166 stops of 0.3.0 and 151 of 0.3.3 all ended. The cause is not known, so 0.3.3 may have it too.
