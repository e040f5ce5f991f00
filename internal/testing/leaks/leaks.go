// Package leaks fails a package whose tests leave goroutines running.
package leaks

import (
	"testing"

	"go.uber.org/goleak"
)

// runtimesOwn are the goroutines on which the runtime calls cleanups and
// finalizers. They show among a program's own while they have work, which after
// many tests on a busy machine can outlast the check.
var runtimesOwn = []goleak.Option{
	goleak.IgnoreAnyFunction("runtime.runCleanups"),
	goleak.IgnoreAnyFunction("runtime.runFinalizers"),
}

// lingering is net/http's sleep of 500 ms before it closes a connection that has unread bytes.
// No server can end it or wait for it, and the check waits for only 430 ms.
var lingering = goleak.IgnoreAnyFunction("net/http.(*conn).closeWriteAndWait")

// Main runs a package's tests, and then checks that every goroutine has ended.
// Call it from TestMain.
func Main(m *testing.M) {
	goleak.VerifyTestMain(m, append(runtimesOwn, lingering)...)
}
