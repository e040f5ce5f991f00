package explore

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/read/search"
)

var errLostDataset = fmt.Errorf("%w: the tail followed a dataset that you may no longer read; start a new one to follow the others", search.ErrForbidden)

// followDatasets puts the call's datasets in the cursor, unless lines that the tail has been showing would stop unannounced.
// To somebody who may not read every dataset, one that was removed looks like one that is forbidden.
func (t *tail) followDatasets() error {
	if t.followed == t.call.Datasets {
		return nil
	}
	reader := crc32.ChecksumIEEE([]byte("/" + guard.PrincipalOf(t.call.Context()).Name))
	sums := []uint32{reader}
	for _, name := range t.call.Datasets.Names() {
		sums = append(sums, crc32.ChecksumIEEE([]byte(name)))
	}
	// Somebody else's cursor is only a place.
	isOwn := slices.Contains(t.progress.datasets, reader)
	if isOwn && !t.call.MayReadAll() && slices.ContainsFunc(t.progress.datasets, func(sum uint32) bool { return !slices.Contains(sums, sum) }) {
		return errLostDataset
	}
	t.followed, t.progress.datasets, t.advanced = t.call.Datasets, sums, true
	return nil
}
