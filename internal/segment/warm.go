package segment

import "slices"

// Warm readies the newest blocks of some segments, which are in log order and
// share a cache, as sealing would have. It takes those that arrived since then,
// up to that many bytes of cache, and stops once proceed returns false.
func Warm(segments []*Segment, since, bytes int64, proceed func() bool) error {
	var blocks []*blockRef
	for _, s := range slices.Backward(segments) {
		for i := len(s.blocks) - 1; i >= 0 && s.blocks[i].MaxArrival >= since && s.file.cache != nil; i-- {
			// About a third of a block is IDs, which stay on disk.
			if bytes -= int64(s.blocks[i].Bytes) * 2 / 3; bytes >= 0 {
				blocks = append(blocks, &s.blocks[i])
			}
		}
	}
	for _, b := range slices.Backward(blocks) {
		if !proceed() {
			break
		}
		v, err := b.view()
		if err == nil {
			err = v.LoadUsual()
		}
		if err != nil {
			return err
		}
		b.file.cache.ready(b.hash, v.Block)
	}
	return nil
}
