package ship

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// upgrade fills in what version 1 of the state lacks, given its text and when it
// was saved. Its cursors get their checkpoints when their files are next read.
func (s *state) upgrade(body []byte, saved time.Time) error {
	var old struct{ Watches []struct{ Family filename } }
	if err := json.Unmarshal(body, &old); err != nil {
		return err
	}
	s.upgraded = saved
	watched := map[filename]bool{}
	for i, w := range old.Watches {
		s.Watches[i].Log, watched[s.Watches[i].Path] = w.Family, true
	}
	for _, c := range s.Cursors {
		// Version 1 kept only the log's name less one rotation suffix.
		c.Log, c.Family = c.Family, familyOf(string(c.Family))
		if named := withoutGeneration(filepath.Join(filepath.Dir(string(c.Log)), filepath.Base(string(c.Path)))); familyOf(named) == c.Family {
			c.Log = filename(named)
		}
		if real, ok := targetOf(c); ok {
			c.Log = filename(real)
		}
		// It watched no log whose name looked rotated. What has changed since its last run is unsent.
		if !watched[c.Path] {
			w := watch{Path: c.Path, Log: c.Log, Since: saved}
			if isArchive(c.Path) {
				w.Log, w.Modified = archiveAsOf(c, saved)
			}
			s.Watches, watched[c.Path] = append(s.Watches, w), true
		}
	}
	return nil
}

// targetOf returns the real path of a cursor's name, if that still leads to its file.
func targetOf(c *cursor) (string, bool) {
	real, err := filepath.EvalSymlinks(string(c.Path))
	if err != nil {
		return "", false
	}
	info, err := os.Stat(real)
	return withoutCompression(real), err == nil && identityOf(info) == c.identity && filepath.Base(real) != filepath.Base(string(c.Path))
}

// archiveAsOf returns the real path of a cursor's compressed file, and a time of
// modification that the file no longer has if it has changed since the state was saved.
func archiveAsOf(c *cursor, saved time.Time) (real filename, modified int64) {
	path, err := filepath.EvalSymlinks(string(c.Path))
	if err != nil {
		path = filepath.Join(filepath.Dir(string(c.Log)), filepath.Base(string(c.Path)))
	}
	if info, err := os.Stat(path); err == nil && info.ModTime().Before(saved) {
		return filename(path), info.ModTime().UnixNano()
	}
	return filename(path), saved.UnixNano() - 1
}

// sentMember is the start of a tar archive's member, which a release up to 0.3.3 had sent from the member's own file.
type sentMember struct {
	// Start is its place in the archive's text.
	Start  int64  `json:"start"`
	Length int64  `json:"length"`
	Sum    uint64 `json:"sum,string"`
}

// skipMembers moves a tar archive's cursor over the text that a release up to 0.3.3 had marked as not to be sent.
func (f *file) skipMembers() {
	if len(f.Skips) > 0 && f.Offset >= f.Skips[0][0] {
		f.skipTo(f.Skips[0][1]) // A failure shows again at the next read.
		f.Skips = f.Skips[1:]
	}
	for {
		f.Members = slices.DeleteFunc(f.Members, func(m sentMember) bool { return m.Start < f.Offset || m.Length == 0 })
		i := slices.IndexFunc(f.Members, func(m sentMember) bool { return m.Start == f.Offset })
		if i < 0 {
			return
		}
		m, rest := f.Members[i], f.content
		f.Members, rest.skip = slices.Delete(f.Members, i, i+1), m.Start
		if rest.matchPrefix(&cursor{Checkpoints: checkpoints{{m.Length, m.Sum}}}).like == same {
			f.skipTo(m.Start + m.Length)
		}
	}
}
