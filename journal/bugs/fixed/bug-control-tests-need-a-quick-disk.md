# Three tests of control fail on a slow disk

State: fixed

**Found by** a developer, in a run of the tests beside a flood of writes.

**How it showed.** While fsyncs took 0.2 to 0.5 s, `TestCrashDuringZoneOutage`, `TestPausedControlStartsNoRepairs` and `TestUnheardControllerHandsOver` could fail, since replicas had moved.

**Cause.** The fault was in the tests. Control is meant to move replicas off a disk that is slow for `--replace-after`, which they set to 4 s. They assert that nothing moves, and took the machine's disk to be quick.

**Fix.** The clusters of that package's `start` keep their directories in `/dev/shm`, through `clustertest.Options.InMemory`. No assertion, limit or workload changed. None of them cuts the power, so none needs a real fsync.
A machine with under 4 GiB free there uses its disk as before, and the test logs so.

**Test.** Those three, with a build whose fsyncs take 0.12 to 0.42 s on anything but tmpfs. Two failed before, and all pass now.
