//go:build !amd64 || purego

package packed

func packLane(_ *uint64, _ uint64, _ int, _ *byte)     {}
func boundsOfEights(_ *uint64, _ int, _, _ *[8]uint64) {}
