package ship

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// testdata/state-1 was written by the first release, and every later one must
// open it. It has read two lines of /var/log/app.log, and not yet sent the second.
func TestOpensTheStoredSample(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.must(os.CopyFS(r.config.StateDir, os.DirFS("testdata/state-1")))
	s, _, err := loadState(r.config.StateDir)
	r.must(err)
	log := filename(r.path("app.log"))
	s.Cursors[0].Path, s.Cursors[0].Log, s.Cursors[0].Family = log, log, log
	r.must(s.save(r.config.StateDir))

	r.appendText("app.log", tied("sent"))
	r.log("app.log", "waiting", "unread")
	r.ship()
	r.check()
}

func TestARequestThatWasNeverCommittedIsNeverSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "once")
	p := r.start()
	before, err := os.ReadFile(filepath.Join(r.config.StateDir, stateFile))
	r.must(err)
	p.poll()
	r.must(os.WriteFile(filepath.Join(r.config.StateDir, stateFile), before, 0o600))
	r.log("app.log", "more")
	r.ship()
	r.check()
}

func TestDamageStopsTheShipper(t *testing.T) {
	t.Parallel()
	for _, name := range []string{stateFile, fmt.Sprintf(requestName, 0)} {
		r := newRig(t, "app.log")
		r.appendText("app.log", tied("m"))
		r.start().poll()
		path := filepath.Join(r.config.StateDir, name)
		data, err := os.ReadFile(path)
		r.must(err)
		data[len(data)-5] ^= 1
		r.must(os.WriteFile(path, data, 0o600))
		if _, err := Run(t.Context(), r.config); err == nil || !strings.Contains(err.Error(), name+" is damaged") {
			t.Errorf("%s: %v", name, err)
		}
		r.check()
	}
}

func TestOneShipperAtATime(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	first, _ := tryLock(dir)
	defer first.Close()
	if second, err := tryLock(dir); first == nil || second != nil || err != nil {
		t.Error(first, second, err)
	}
}

func FuzzState(f *testing.F) {
	sample, err := os.ReadFile("testdata/state-1/state")
	if err != nil {
		f.Fatal(err)
	}
	_, body, _ := strings.Cut(string(sample), "\n")
	f.Add([]byte(body))
	f.Add([]byte(`{"stream":"s","cursors":[null]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		s, err := decodeState(append(headerFor("state 1", body), body...), time.Time{})
		if err != nil {
			return
		}
		for _, c := range s.Cursors {
			if c.Offset < 0 || c.Offset > 0 && len(c.Head) == 0 || len(c.Head) > headBytes {
				t.Fatalf("an impossible cursor passed: %+v", c)
			}
		}
	})
}
