package deletes

import (
	"context"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// History lists a map's deletes for an auditor, the oldest first. It needs no key, and holds one volume at a time.
func (s Sources) History(ctx context.Context, m *shardmap.Map) ([]api.PastDelete, error) {
	history, seen := []api.PastDelete{}, map[deletion.ID]bool{}
	for _, d := range m.Deletions {
		if d.Lost {
			history = append(history, api.PastDelete{ID: d.ID.String(), At: timeOf(d.At), Lines: int64(d.Lines), Kind: api.DeleteUnknown, Erased: d.Erased, Lost: true})
		}
		if !d.NeedsRecord() {
			continue
		}
		r, err := s.Fetch(ctx, m, d.ID)
		if err != nil {
			return nil, err
		}
		err = r.Each(d.At, func(each deletion.Member) error {
			if !seen[each.ID()] && each.Size() > 0 && !each.IsOfTombstones() { // A restore may have listed one again.
				seen[each.ID()], history = true, append(history, describe(each, d.Erased))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	// A restore lists the volumes first, and a single record may be older.
	slices.SortStableFunc(history, func(a, b api.PastDelete) int { return a.At.Compare(b.At) })
	return history, nil
}

func describe(r deletion.Member, erased bool) api.PastDelete {
	d := api.PastDelete{ID: r.ID().String(), At: timeOf(r.At), Lines: int64(r.Lines()), Kind: api.DeleteByQuery, Erased: erased}
	if before := r.Scope().Before; before != 0 { // A restore lists a delete anew, and this stays.
		d.At = timeOf(before)
	}
	if note := r.Note(); note != nil {
		d.Who, d.Values = note.Who, note.Values
		if note.Values > 0 {
			d.Kind = api.DeleteByValues
		}
		d.Part = note.Part
	}
	return d
}

func timeOf(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }
