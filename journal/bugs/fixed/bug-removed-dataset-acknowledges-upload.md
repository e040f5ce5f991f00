# An upload is acknowledged into a dataset that has been removed

State: fixed

**Found by** an independent test of datasets and rules.

**How it showed.** `shop` became an alias of `store` during an upload of 13 s. The reply was 200, and no search found the lines until `shop` was added again.

**Cause.** The dataset was chosen before the body was read, and the batch was dated afterwards, past the removal's horizon.

**Fix.** The dataset is chosen again once the body has come. The writer dates a batch, then vouches for the settings, and then refuses a removed dataset. A syslog round whose dataset is gone chooses anew.

**Cost.** None.

**Test.** `TestAnUploadGoesWhereItsNameLeadsOnceItHasCome` in `server/gateway`.
