package ship

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

func randomBytes(n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestAGenerationIsNotSentWhileItIsShredded(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"app.log", "app.log*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pattern)
			r.log("app.log", "first")
			p := r.resting()
			r.rename("app.log", "app.log.1")
			r.log("app.log", "second")
			p.rest()
			if pattern == "app.log" {
				r.appendText("app.log.1.gz", string(gzipped(r.read("app.log.1"))))
			}
			for _, name := range []string{"app.log.1", "app.log.9.gz"} { // The second has never been read.
				for _, pass := range [][]byte{randomBytes(4096), bytes.Repeat([]byte{0x92, 0x49, 0x24}, 1366), randomBytes(8192)[4096:]} {
					r.writer(name, 0)(string(pass))
					r.must(os.Chtimes(r.path(name), time.Time{}, time.Now().Add(shredPatience))) // The test may stall.
					p.rest()
				}
				r.remove(name)
			}
			r.log("app.log", "third")
			p.storesEachLineOnce()
			if r.noticed("no copy was found") {
				t.Errorf("notices: %q", r.notices)
			}
		})
	}
}

func TestAGenerationThatStartsWithNoiseIsSentOnceItHasRested(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*")
	r.log("app.log", "first")
	p := r.resting()
	r.appendText("app.log.1", string(randomBytes(1024))+"\n"+tied("real"))
	p.rest()
	r.age("app.log.1", 2*shredPatience)
	p.rest()
	r.sendOutbox()
	if !slices.Contains(r.store.Messages(), "real") {
		t.Errorf("stored %.20q", r.store.Messages())
	}
}
