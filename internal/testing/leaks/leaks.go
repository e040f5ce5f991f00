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

// Main runs a package's tests, and then checks that every goroutine has ended.
// Call it from TestMain.
func Main(m *testing.M) {
	goleak.VerifyTestMain(m, runtimesOwn...)
}
