package ship

import (
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestUTF8MayBeAppendedToAUTF16File(t *testing.T) {
	known.Bug(t, "bug-ship-garbles-utf8-after-utf16.md", func(t *testing.T) {
		r := newRig(t, "a.log")
		r.appendText("a.log", string(wide(r.randomLines(200))))
		r.logMany("a.log", 4)
		r.ship()
		r.check()
	})
}
