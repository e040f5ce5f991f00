package segment

import (
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Datasets is the datasets that a search may read. It is immutable, and nil allows every one.
//
// A table's Info names its datasets. So a table that has none of these is passed over, and one that has
// no other costs nothing more. In the rest, matching starts from their rows in place of all the rows.
type Datasets struct {
	list    line.DatasetList
	numbers []line.Dataset // ascending
	names   map[line.Dataset]string
}

var defaultOnly = newDatasets(line.DefaultDataset)

// OnlyReceipts allows no dataset of lines. It is for looking a receipt up, and not for a search.
var OnlyReceipts = &Datasets{numbers: []line.Dataset{line.Receipts}}

// Only returns the datasets in a list. An empty list allows none.
func Only(list line.DatasetList) *Datasets {
	if list == defaultOnly.list {
		return defaultOnly
	}
	return newDatasets(list)
}

func newDatasets(list line.DatasetList) *Datasets {
	d := &Datasets{list: list, names: map[line.Dataset]string{}}
	for name := range list.All {
		d.names[line.DatasetNamed(name)] = name
	}
	d.numbers = slices.Sorted(maps.Keys(d.names))
	return d
}

// List returns what Only was given.
func (d *Datasets) List() line.DatasetList {
	if d == nil {
		return ""
	}
	return d.list
}

// Has reports whether a dataset is one of them.
func (d *Datasets) Has(dataset line.Dataset) bool {
	if d == nil {
		return true
	}
	_, found := slices.BinarySearch(d.numbers, dataset)
	return found
}

// Name returns the name of one of them. Where every dataset is allowed, only that of the default one is known.
func (d *Datasets) Name(dataset line.Dataset) string {
	if dataset == 0 {
		return line.DefaultDataset
	}
	if d == nil {
		return ""
	}
	return d.names[dataset]
}

func (d *Datasets) equal(other *Datasets) bool {
	return d == other || d != nil && other != nil && d.list == other.list
}

// Numbers returns theirs, which the caller must not change.
func (d *Datasets) Numbers() []line.Dataset { return d.numbers }

// Share is one dataset's part of a source.
type Share = table.Share

// Coverage is how much of a table some datasets have.
type Coverage uint8

// The coverages.
const (
	CoversNone Coverage = iota
	CoversSome
	CoversAll
)

// Cover says how many of a source's lines are in the datasets. It does no I/O.
func (d *Datasets) Cover(info *Info) Coverage {
	var in, out bool
	for share := range info.Shares {
		has := d.Has(share.Dataset)
		in, out = in || has, out || !has
	}
	switch {
	case !out:
		return CoversAll
	case in:
		return CoversSome
	}
	return CoversNone
}

// coversAllLines reports whether a source has nothing beside the datasets' lines but receipts.
func (d *Datasets) coversAllLines(info *Info) bool {
	for share := range info.Shares {
		if share.Dataset != line.Receipts && !d.Has(share.Dataset) {
			return false
		}
	}
	return true
}

// keep removes from live the rows of other datasets.
func (d *Datasets) keep(live rowset.Set, t table.Table, c table.Cursor, sets *rowset.Arena) {
	if d.Cover(t.Info()) == CoversAll || live.Empty() {
		return
	}
	defer sets.Release(sets.Mark())
	key, lines := datasetRowsKey{t.ID(), d.list}, int(t.Info().Lines)
	rows, known := recentDatasetRows.get(key, lines)
	if !known {
		own := sets.New(lines)
		c.InDatasets(d.numbers, own)
		rows = rowset.Freeze(own)
		recentDatasetRows.put(key, datasetRows{rows, lines})
	}
	live.And(rows.Thaw(sets, lines))
}

// Within returns a Plan that matches only the lines of some datasets. Unless p is for the same ones, it starts with no memory of matches.
func (p *Plan) Within(d *Datasets) *Plan {
	if p.datasets.equal(d) {
		return p
	}
	own := *p
	own.datasets, own.memo = d, new(memo)
	return &own
}

// filter removes from live the rows that are in other datasets, or that the query's filter does not match.
func (p *Plan) filter(t table.Table, c table.Cursor, sets *rowset.Arena, live rowset.Set) {
	if p.datasets == nil || !p.datasets.coversAllLines(t.Info()) {
		p.datasets.keep(live, t, c, sets)
		p.root.filter(c, sets, live)
		return
	}
	p.root.filter(c, sets, live)
	removeReceipts(live, t, c, sets)
}

// soleDataset returns the dataset of every match in a table, if that is known without reading any.
func (p *Plan) soleDataset(info *Info) (_ line.Dataset, known bool) {
	switch {
	case info.Datasets == nil:
		return 0, true
	case len(info.Datasets) == 1:
		return info.Datasets[0].Dataset, true
	case p.datasets != nil && len(p.datasets.numbers) == 1:
		return p.datasets.numbers[0], true
	}
	return 0, false
}

func (s *scanner) Dataset() (line.Dataset, error) {
	if sole, known := s.plan.soleDataset(s.table.Info()); known {
		return sole, nil
	}
	if s.chunkDatasets == nil {
		datasets := make([]line.Dataset, len(s.chunk))
		if err := table.Use(s.table, s.plan.pause, func(c table.Cursor, _ *rowset.Arena) { c.DatasetsOf(s.chunk, datasets) }); err != nil {
			return 0, err
		}
		s.chunkDatasets = datasets
	}
	return s.chunkDatasets[s.at], nil
}
