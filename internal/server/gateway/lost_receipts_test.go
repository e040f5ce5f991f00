package gateway_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// receiptsInArchive returns how many the first shard's catalog lists, and the paths of the segments that have them.
func (a *archived) receiptsInArchive() (receipts int64, paths []string) {
	log := catalog.NewLog(objstore.Directory(a.dir), 0, 1)
	a.must(log.Follow(a.t.Context()))
	for _, s := range log.Segments {
		if s.ReceiptLines() > 0 {
			receipts, paths = receipts+s.ReceiptLines(), append(paths, filepath.Join(a.dir, "shards/0/segments", s.Name))
		}
	}
	return receipts, paths
}

// The other tests of lost segments pass over those of receipts.
func TestALostSegmentOfReceiptsCostsNoAnswerAndIsUploadedAgain(t *testing.T) {
	a := startWithThreeColdSegments(t)
	want, lost := a.receiptsInArchive()
	a.Stop() // That empties the caches.
	for _, path := range lost {
		a.must(os.Remove(path))
	}
	a.Reopen()
	a.check()
	a.expect(0, "", "admin", "flush")
	got, paths := a.receiptsInArchive()
	if want < 3 || got != want || slices.ContainsFunc(paths, func(path string) bool { return slices.Contains(lost, path) }) {
		t.Errorf("the archive had %d receipts in %q, and has %d in %q", want, lost, got, paths)
	}
	a.retryUnderOtherRules("default: {retention: off, hot: 1s},")
}
