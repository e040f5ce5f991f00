# A gateway whose disk hangs takes no new map, and honours revoked tokens

State: fixed

**Found by** an independent tester of the core.

**How it showed.** The file system under a gateway's directory was frozen. 30 s after `token revoke`, that gateway still answered the token. After a drain its searches were partial and its writes refused. `status` showed it as well.

**Cause.** One goroutine both published maps and saved them, so a save that hung held back every later map. Heartbeats gave the version received, so control took it to be in force.

**Fix.** A gateway publishes on a goroutine that never touches the disk. A node must still save a map that concerns it before it acts, and with a hung disk it cannot serve anyway.

**Cost.** None.

**Test.** `TestAGatewayWhoseDiskHangsTakesNewMaps` in `internal/cluster/agent`.
