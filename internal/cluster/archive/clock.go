package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// Retention goes by the time that a cluster has seen pass, and a charter may be a year old. So that time has
// small records of its own, of which only the latest is kept. Without one, a recovered cluster keeps lines for longer.

const clocksFolder = "clocks"

type clock struct {
	// Archive and Charter are the ID and the number of a charter that had the retentions of that moment.
	Archive        string                  `json:"archive"`
	Charter        uint64                  `json:"charter"`
	Present        int64                   `json:"present"`
	RetentionClock shardmap.RetentionClock `json:"clock"`
}

// clockIsDue reports whether a map's time has passed the recorded one by enough to matter to some retention.
func clockIsDue(m *shardmap.Map, recorded int64) bool {
	const share, longest = 32, 10 * time.Minute
	shortest := m.Retentions().Shortest
	return shortest > 0 && m.Present-recorded > int64(min(shortest/share, longest))
}

// recordClock is for a map that has just been recorded.
func recordClock(ctx context.Context, store objstore.Store, m *shardmap.Map) error {
	c, err := readCharter(ctx, store, m.Cluster)
	if err != nil {
		return err
	}
	own := uint64(m.Present / int64(time.Second))
	if err := objstore.CreateRecord(ctx, store, clocksFolder, own, clock{c.ID, c.number, m.Present, m.RetentionClock}); err != nil && !errors.Is(err, objstore.ErrExists) {
		return err
	}
	numbers, err := objstore.RecordNumbers(ctx, store, clocksFolder, 0)
	for i := 0; err == nil && i < len(numbers) && numbers[i] < own; i++ {
		err = store.Remove(ctx, objstore.RecordName(clocksFolder, numbers[i]))
	}
	return err
}

// readClock brings a charter's map up to the latest time that was recorded.
func readClock(ctx context.Context, store objstore.Store, c charter, m *shardmap.Map) error {
	numbers, err := objstore.RecordNumbers(ctx, store, clocksFolder, 0)
	if err != nil {
		return err
	}
	for _, number := range slices.Backward(numbers) {
		var latest clock
		err := objstore.ReadRecord(ctx, store, clocksFolder, number, &latest)
		if err != nil && !errors.Is(err, objstore.ErrAbsent) && !errors.Is(err, objstore.ErrDamaged) {
			return err
		}
		if err == nil && latest.Archive == c.ID && latest.Charter <= c.number && latest.Present > m.Present {
			m.MovePresent(latest.Present)
			m.RetentionClock = latest.RetentionClock
		}
	}
	return nil
}
