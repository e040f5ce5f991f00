//go:build !amd64 || purego

package msg

func (p PackedCounts) addByVectors(sums []uint64) (PackedCounts, []uint64) { return p, sums }
