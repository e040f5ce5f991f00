package ship

import "io/fs"

// A log that was seen only empty leaves no text to know its copy by. So when it is gone, a later generation
// stands for it. One that the log has outlived does not: the lines that came after it are somewhere else.

// madeOf returns when a file got its text, in Unix nanoseconds. A compressor may set the time of modification back.
func madeOf(info fs.FileInfo, born int64) int64 { return max(info.ModTime().UnixNano(), born) }

// noteEmptyGeneration lets an empty file stand for the empty log that it may have been made of.
func (t *tracker) noteEmptyGeneration(a *openedFile) {
	made := madeOf(a.info, a.born)
	for _, c := range t.idle {
		isNewArchive := a.file.packed && a.info.ModTime().UnixNano() >= c.Seen
		if len(c.Head) == 0 && a.log == c.Log && made > c.Outlived && (a.keptTimeOf(c) || isNewArchive && !t.stillExists(c)) {
			c.Rotated = true
		}
	}
	for _, f := range t.files {
		if f.Log == a.log {
			t.outlive(f, made)
		}
	}
}

// noteOutlived is outlive for the generations that are open.
func (t *tracker) noteOutlived() {
	latest := map[filename]int64{}
	for _, f := range t.files {
		if f.Rotated {
			latest[f.Log] = max(latest[f.Log], madeOf(f.info, f.Born))
		}
	}
	for _, f := range t.files {
		t.outlive(f, latest[f.Log])
	}
}

// outlive notes when one of a log's generations was made, if a file is that log and is empty.
func (t *tracker) outlive(f *file, made int64) {
	if len(f.Head) == 0 && f.isLive() && made > f.Outlived {
		f.Outlived, t.batch.dirty = made, true
	}
}
