package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func copySegment(t fataler, from, to *Store, info SegmentInfo, spoil bool) error {
	im, err := to.Import(info)
	if err != nil {
		return err
	}
	for offset := int64(0); offset < info.Bytes; {
		data, err := from.ReadSegment(info, offset, max(100, int(info.Bytes/8)))
		must(t, err)
		if spoil && offset == 0 {
			data[50]++
		}
		_, err = im.Write(data)
		must(t, err)
		offset += int64(len(data))
	}
	im.ClearedOf = from.ClearedOf(info)
	return im.Commit()
}

func TestRebuildFromSegments(t *testing.T) {
	peer, fs := openManual(t, vfs.NewMem()), vfs.NewMem()
	fill(t, peer, 0, 100)
	s := openManual(t, fs)
	first, _ := peer.SegmentAfter(0)
	if err := copySegment(t, peer, s, first, true); err == nil || s.Damage() != nil || len(fs.Paths()) != 1 {
		t.Fatalf("a spoiled copy gave %v, damage %v and files %v", err, s.Damage(), fs.Paths())
	}

	// Start in the middle of the first segment, as after a merge on the peer.
	fill(t, s, 0, 1)
	copied := 0
	for cursor := line.Pos(1); cursor < peer.End(); cursor = s.End() {
		if info, ok := peer.SegmentAfter(cursor); ok {
			must(t, copySegment(t, peer, s, info, false))
			copied++
		} else {
			fill(t, s, int(cursor), int(cursor)+1)
		}
	}
	_, err := s.Sync()
	must(t, err)
	s = openManual(t, fs.Crash(nil))
	if got := held(t, s); copied == 0 || !slices.Equal(got, upTo(100)) {
		t.Fatalf("copied %d segments, and has %v", copied, got)
	}
	checkHolds(t, s, upTo(100))
}

func TestImportNeverRepeatsABatch(t *testing.T) {
	peer, s := openManual(t, vfs.NewMem()), openManual(t, vfs.NewMem())
	fill(t, peer, 0, 100)
	first, _ := peer.SegmentAfter(0)
	second, _ := peer.SegmentAfter(first.Last)
	inSecond := int(second.Last) - 1
	fill(t, s, inSecond, inSecond+1)
	for _, info := range []SegmentInfo{first, second} {
		if err := copySegment(t, peer, s, info, false); !errors.Is(err, ErrOverlap) {
			t.Fatalf("importing %v gave %v", info, err)
		}
	}
	checkHolds(t, s, []int{inSecond})
}
