//go:build !purego

package page

import "testing"

func TestPagesAreCheckedWithoutAVX512(t *testing.T) {
	defer func(had bool) { hasVectors = had }(hasVectors)
	hasVectors = false
	TestPagesAreClosedUpToTheFirstWrongOne(t)
}
