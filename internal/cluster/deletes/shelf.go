package deletes

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// shelve leaves a stored volume's bytes to the disk. If the file fails later, they come from another member.
func (k *Keeper) shelve(r *deletion.Record) *deletion.Record {
	id := r.ID()
	return r.Shelved(func() (*deletion.Record, error) {
		whole, err := ReadFile(k.dir, id)
		k.mu.Lock()
		m := k.layout
		k.mu.Unlock()
		if err == nil || m == nil {
			return whole, err
		}
		ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
		defer cancel()
		whole, err = k.sources.Fetch(ctx, m, id)
		if err == nil && m.HasDeletion(id) {
			k.log.Warn("the record of earlier deletes could not be read, and has been fetched again", "id", id, "error", k.write(whole))
		}
		return whole, err
	})
}

// onDisk returns a record for another member, from its own file or from within a volume's. It asks nobody else.
func (k *Keeper) onDisk(id deletion.ID) *deletion.Record {
	if r, err := ReadFile(k.dir, id); err == nil {
		return r
	}
	k.mu.Lock()
	held := slices.Collect(maps.Values(k.records))
	k.mu.Unlock()
	for _, r := range held {
		if r.ID() != id && !r.MayHold(id) {
			continue
		}
		if r.Bytes() == nil {
			r, _ = ReadFile(k.dir, r.ID())
		}
		if r == nil {
			continue
		}
		if found, _ := (deletion.Set{r}).Find(id); found != nil {
			return found
		}
	}
	return nil
}

// dropFolded forgets the records that a map's stored volumes have taken in, and removes their files.
func (k *Keeper) dropFolded(m *shardmap.Map) {
	for _, d := range m.Deletions {
		if d.Folded == 0 {
			continue
		}
		k.mu.Lock()
		volume, due := k.records[d.ID], k.stored[d.ID] && !k.tidied[d.ID]
		k.tidied[d.ID] = k.tidied[d.ID] || due
		k.mu.Unlock()
		if due {
			k.drop(m, volume.Parts())
		}
	}
}

func (k *Keeper) drop(m *shardmap.Map, ids []deletion.ID) {
	for _, id := range ids {
		if m.HasDeletion(id) { // A restore has brought it again.
			continue
		}
		k.mu.Lock()
		r := k.records[id]
		delete(k.records, id)
		delete(k.stored, id)
		delete(k.refused, id)
		delete(k.tidied, id)
		k.mu.Unlock()
		if r == nil {
			r, _ = ReadFile(k.dir, id)
		}
		if r != nil {
			k.drop(m, r.Parts())
		}
		_ = os.Remove(filepath.Join(k.dir, Dir, id.String())) // A file that stays has no effect.
	}
}
