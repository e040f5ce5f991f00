// Package limits has the test that takes every stage and function to the limits of docs/limits.md.
//
// Each must keep within a bound on memory, offer to pause often, and stop when it is told to. With -v the test prints a table:
//
//	go test ./internal/testing/limits -v -timeout 1h -every-line -work 1s
package limits
