//go:build !purego

package packed

// These may be called only if hasAVX512 is set.

// packLane writes a lane of 64 values, each less base. It writes eight words at a time, so out must have room for up to seven more.
//
//go:noescape
func packLane(values *uint64, base uint64, width int, out *byte)

// boundsOfEights finds the least and the greatest value at each place of one or more rows of eight.
//
//go:noescape
func boundsOfEights(values *uint64, eights int, least, greatest *[8]uint64)
