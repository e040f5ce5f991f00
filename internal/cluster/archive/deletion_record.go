package archive

import (
	"context"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// ReadDeletion returns an archive's copy of a delete's record, unchecked. The ID is its hash, so it does not matter whose the archive is.
func ReadDeletion(ctx context.Context, a settings.Archive, id deletion.ID) ([]byte, error) {
	store, err := open(a)
	if err != nil {
		return nil, err
	}
	return store.Read(ctx, deletionName(id), 0, objstore.Whole)
}
