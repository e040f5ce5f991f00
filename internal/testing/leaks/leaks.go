// Package leaks fails a package whose tests leave goroutines running.
package leaks

import (
	"testing"

	"go.uber.org/goleak"
)

// Main runs a package's tests, and then checks that every goroutine has ended.
// Call it from TestMain.
func Main(m *testing.M) {
	goleak.VerifyTestMain(m)
}
