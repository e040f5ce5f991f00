// Package short keeps the tests within 90 s under -short. Without that flag it changes nothing.
package short

import "testing"

// Skip leaves out a test that takes seconds, and cannot make fewer trials.
func Skip(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("too long for -short")
	}
}

// Trials returns how many random trials a test makes: the usual number, or an eighth of it.
func Trials(usual int) int {
	if testing.Short() {
		return (usual + 7) / 8
	}
	return usual
}
