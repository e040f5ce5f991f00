package clustertest

import (
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// maxTurnWait ends the wait of a test whose turn may never come: every turn can be held by a parent
// whose parallel subtests wait for "go test" to let them run, which it will not while this test does.
const maxTurnWait = 5 * time.Minute

// turnHolders has the names of this process's tests that hold a turn.
var turnHolders sync.Map

// AwaitTurn caps how many tests run real processes at a time, across all the test processes of this checkout.
// Members keep real deadlines, so clusters that starve one another fail sound tests. A test's turn covers its subtests.
// Making a Member takes one, so only a test that starts its processes in another way calls this.
func AwaitTurn(t testing.TB) {
	levels := strings.Split(t.Name(), "/")
	for i := range levels {
		if _, holds := turnHolders.Load(strings.Join(levels[:i+1], "/")); holds {
			return
		}
	}
	turn := takeTurn()
	turnHolders.Store(t.Name(), true)
	t.Cleanup(func() {
		turnHolders.Delete(t.Name())
		if turn != nil {
			turn.Close()
		}
	})
}

// takeTurn binds one of the turns' abstract sockets, which the kernel releases however the process ends. It returns nil after maxTurnWait.
func takeTurn() net.Listener {
	turns := max(4, 3*runtime.NumCPU()/4)
	root, _ := checkout() // Without one, Binary has already failed.
	for deadline := time.Now().Add(maxTurnWait); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		for i := range turns {
			if turn, err := net.Listen("unix", fmt.Sprintf("@shardlight-test-turn-%s-%d", nameOf(root), i)); err == nil {
				return turn
			}
		}
	}
	return nil
}
