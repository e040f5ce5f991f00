# The Elasticsearch API confirms deletions and redactions that it does not do

State: fixed

**Found by** a review of release 0.1.0.

**How it showed.** `DELETE /_data_stream/logs` and a redacting pipeline were acknowledged, and nothing happened.

**Cause.** The stubs that let shippers start up acknowledged any set-up request.

**Fix.** They refuse deletions, lifecycles that delete, and pipelines that could redact.

**Cost.** A sender's set-up of those must be turned off.

**Test.** `TestNoDeletionOrRedactionIsConfirmed` in `internal/write/intake`.
