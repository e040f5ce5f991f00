package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// A trimmed segment cannot be removed, one of its batches is saved anew, and then the store starts with damage.
func TestASalvageHoldsNoBatchTwice(t *testing.T) {
	for _, c := range []struct {
		name          string
		sealed, ofLog bool
		want          []int
	}{
		{"the new copy is sealed, and the log is lost", true, true, []int{3, 4, 5, 7, 8, 9, 1}},
		{"the new copy is sealed, and a piece is lost", true, false, []int{7, 8, 9, 1}},
		{"the new copy is logged, and a piece is lost", false, false, []int{7, 8, 9, 1}},
	} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewMem()
			s := storeWithExpiredCopies(t, fs)
			fs.SetHook(func(op vfs.Op, _ string) error {
				if op == vfs.OpRemove {
					return syscall.EIO
				}
				return nil
			})
			again := testBatch(1)
			again.Arrival = 2000
			if _, _, err := s.Append(again); !errors.Is(err, ErrBusy) {
				t.Fatalf("beside its expired copy, a batch got %v", err)
			}
			settle(t, s)
			_, _, err := s.Append(again)
			must(t, err)
			_, err = s.Sync()
			must(t, err)
			if c.sealed {
				s.appendMu.Lock()
				must(t, s.flush())
				s.appendMu.Unlock()
				_, err = s.Sync()
				must(t, err)
			}

			lost := s.view.files[0].name()
			if c.ofLog {
				lost = logName
			}
			fs = fs.Clone()
			fs.SetHook(nil)
			must(t, fs.Remove(fmt.Sprint(testDir, "/", lost)))
			s = openManual(t, fs)
			must(t, s.Discard(nil))
			if got := held(t, s); !slices.Equal(got, c.want) {
				t.Errorf("the store holds %v, want %v", got, c.want)
			}
		})
	}
}
