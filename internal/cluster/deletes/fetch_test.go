package deletes_test

import (
	"testing"

	"github.com/shardlight/shardlight/internal/cluster/deletes"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

func TestARecordThatNoMemberHasComesFromTheArchive(t *testing.T) {
	dir := t.TempDir()
	r, _ := deletion.Decode(deletion.Encode([]line.Key{{}}))
	file, err := settings.ParseFile("archive: {url: 'file://" + dir + "'}")
	if err != nil {
		t.Fatal(err)
	}
	m := new(shardmap.Map)
	m.Settings, _ = file.Apply(m.Settings, 1)
	if _, err := (deletes.Sources{}).Fetch(t.Context(), m, r.ID()); err == nil {
		t.Error("an empty archive gave the record")
	}
	if err := objstore.Directory(dir).Create(t.Context(), "deletions/"+r.ID().String(), r.Bytes()); err != nil {
		t.Fatal(err)
	}
	if got, err := (deletes.Sources{}).Fetch(t.Context(), m, r.ID()); err != nil || got.ID() != r.ID() {
		t.Errorf("got %v, %v", got, err)
	}
}
