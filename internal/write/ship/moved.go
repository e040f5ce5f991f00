package ship

import "path/filepath"

// noteMovedDirectory notes that a file starts like an open one that had its name, in a directory that has
// been replaced and kept. A copy and a new run with an equal start look the same, so the file is sent whole.
func (t *tracker) noteMovedDirectory(a *arrival) verdict {
	for _, old := range t.files {
		if old.rotated && !old.remnant && !deleted(old.info) && (old.Path == a.named || old.Path == a.owner) &&
			filepath.Base(string(old.At)) == filepath.Base(a.path) && headsAgree(a.head, old.Head) {
			a.repeats = max(a.repeats, min(old.Offset, int64(len(a.head))))
		}
	}
	return pass
}
