package ship

import "os"

// standsBesideItsArchive reports whether a looks like what "gunzip -k" leaves: a
// rotated file beside an older archive that has its name and starts with its text.
// Another generation may do so too, so the files' times or the lines' must agree.
func (t *tracker) standsBesideItsArchive(a *arrival) bool {
	if a.file.packed || a.original() || len(a.head) == 0 {
		return false
	}
	for _, suffix := range compressionSuffixes {
		if t.isArchiveOf(a.path+suffix, a) {
			return true
		}
	}
	return false
}

func (t *tracker) isArchiveOf(path string, a *arrival) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	handle, err := t.descriptors.open(path)
	if err != nil {
		return false
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil || a.born <= handle.id.Born {
		return false
	}
	isStart, _ := a.file.isStartOf(newContent(handle), compareBytes)
	return isStart && (info.ModTime().Equal(a.info.ModTime()) || t.timedLines(a, int64(len(a.head))) > 0)
}
