package store

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

var writeSample = flag.Bool("write-sample", false, "write the sample of the present format; never for one that has been released")

const (
	presentSample = "testdata/store-v1"
	sampleBatches = 29
)

// Every release must open the directories that earlier ones wrote.
func TestSamplesOpen(t *testing.T) {
	if *writeSample {
		must(t, os.RemoveAll(presentSample))
		s, err := NewShared(SharedConfig{Manual: true, SealLines: 8}).Open(presentSample, nil)
		must(t, err)
		fill(t, s, 0, sampleBatches-1)
		must(t, s.Flush())
		_, _, err = s.Append(testBatch(sampleBatches - 1))
		must(t, err)
		s.SaveState([]byte("record"))
		must(t, s.Close())
	}
	samples, _ := filepath.Glob("testdata/store-v*")
	if !slices.Contains(samples, presentSample) {
		t.Fatal("the present format has no sample")
	}
	for _, sample := range samples {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(sample)))
		s, err := NewShared(SharedConfig{Manual: true}).Open(dir, nil)
		must(t, err)
		must(t, s.Scrub())
		checkHolds(t, s, upTo(sampleBatches))
		if got := heldWithTags(t, s, func(int) uint32 { return 0 }); !slices.Equal(got, upTo(sampleBatches)) || string(s.State()) != "record" {
			t.Errorf("%s has the batches %v and the record %q", sample, got, s.State())
		}
		must(t, s.Close())
	}
}

func FuzzLogRecord(f *testing.F) {
	s := openManual(f, vfs.NewMem())
	fill(f, s, 0, 5)
	f.Add(s.changeSince(true).appendTo(nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		var sum, ch change
		if pb.Decode(body, &ch) == nil && sum.apply(&ch) && sum.First != sum.Sealed+1 {
			t.Fatalf("batches start at %d, after %d sealed", sum.First, sum.Sealed)
		}
	})
}
