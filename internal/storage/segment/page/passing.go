package page

// A search over hours reads far more than the cache holds. If such searches are frequent, they would still displace
// much of the last half hour. So for large items, their uses count as if they had been long ago. See journal/storage/days.md.
const (
	// passingLag, in pieces of work, is some thousands of searches.
	passingLag = 1 << 18
	// A derived item of up to smallBytes saves enough to be kept for hours of segments.
	smallBytes = 64 << 10
)

// timeOfLargeUse returns what the cache's clock should read for a use of a chunk, or of a large derived item.
func (f *File) timeOfLargeUse() uint64 {
	if f.Passing {
		return f.now - passingLag
	}
	return f.now
}
