# Any `apply` began a new archive on a bare mount point

State: fixed

**Found by** an independent test of the archive.

**How it showed.** A quota was changed while the directory was unmounted. Lines then went cold beneath the mount point, and with the mount back no cold line could be read.

**Cause.** `apply` claimed any empty store that its file named, and an empty directory cannot be told from a lost one.

**Fix.** `apply` claims only a new URL. `accept-loss` begins the present one anew, if every replica finds it empty. See [One archive and one history](../../cluster/one-history.md).

**Cost.** Applying the URL again no longer begins an emptied archive.

**Test.** `TestAnEmptyArchiveIsBegunAnewOnlyByAcceptLoss` and `TestColdLinesAreGivenUpOnlyWhenAnOperatorSaysSo`.
