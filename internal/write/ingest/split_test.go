package ingest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A retry after an upgrade is stored twice if any of these figures moves.
func TestKeyedBatchesNeverChange(t *testing.T) {
	digest := sha256.Sum256([]byte("request"))
	records := make([]line.Record, 4100)
	records[4097].Message = strings.Repeat("x", line.MaxLineBytes)
	var got []string
	for _, stream := range []string{"", "web-17:/var/log/app.log"} {
		for b := range Batches(Request{Records: records, Digest: &digest, Stream: stream, Sequence: 9}, line.BatchID{1}) {
			got = append(got, fmt.Sprintf("%x %d %d", b.ID, b.Lines, shardmap.Home(b.ID, 600)))
		}
	}
	want := []string{
		"1f58b9145b24d108d7ac3888733800003229833b9c1e4182 4096 443",
		"1f58b9145b24d108d7ac3888733800013229833b9c1e4182 2 405",
		"1f58b9145b24d108d7ac3888733800023229833b9c1e4182 2 443",
		"a185894841cd0e7200000000000900003229833b9c1e4182 4096 230",
		"a185894841cd0e7200000000000900013229833b9c1e4182 2 71",
		"a185894841cd0e7200000000000900023229833b9c1e4182 2 323",
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got\n%s", strings.Join(got, "\n"))
	}
}

func TestAStreamsBatchesSortBySequence(t *testing.T) {
	var previous line.ID
	for _, sequence := range []uint64{0, 1, 255, 256, 1 << 32, MaxSequence} {
		digest := sha256.Sum256(fmt.Append(nil, sequence))
		for b := range Batches(Request{Records: make([]line.Record, 5000), Digest: &digest, Stream: "s", Sequence: sequence}, line.BatchID{}) {
			id := line.ID{Batch: b.ID}
			if id.Compare(previous) <= 0 {
				t.Fatalf("sequence %d sorts too early", sequence)
			}
			previous = id
		}
	}
}
