package clustertest

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Test ports lie below the kernel's ephemeral range, so that no outgoing
// connection can take the port of a member that is down for a moment.
const (
	firstPort = 23000
	lastPort  = 32000
	blockSize = 20
)

// Test is what Ports needs of a test. A property test's trial has it too.
type Test interface {
	Helper()
	Fatalf(format string, args ...any)
	Cleanup(func())
}

// Ports reserves count consecutive loopback ports until the test ends, against
// every other test process too, and returns the first.
func Ports(t Test, count int) int {
	t.Helper()
	blocks := (count + blockSize - 1) / blockSize
	starts := (lastPort-firstPort)/blockSize - blocks + 1
	for _, start := range rand.Perm(starts) {
		base := firstPort + start*blockSize
		locks, ok := reserve(base, blocks)
		release := func() {
			for _, lock := range locks {
				lock.Close()
			}
		}
		if ok {
			t.Cleanup(release)
			return base
		}
		release()
	}
	t.Fatalf("no %d free ports from %d to %d", count, firstPort, lastPort)
	return 0
}

// reserve locks each block by binding an abstract socket, which the kernel
// releases however the process ends.
func reserve(base, blocks int) (locks []net.Listener, ok bool) {
	for block := range blocks {
		lock, err := net.Listen("unix", fmt.Sprintf("@shardlight-test-ports-%d", base+block*blockSize))
		if err != nil {
			return locks, false
		}
		locks = append(locks, lock)
	}
	for port := base; port < base+blocks*blockSize; port++ {
		// Dialling, unlike binding, leaves nothing for a child being forked to inherit.
		if conn, err := net.Dial("tcp", Address(port)); err == nil {
			conn.Close()
			return locks, false
		}
	}
	return locks, true
}

// Address returns a port's address on loopback.
func Address(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
