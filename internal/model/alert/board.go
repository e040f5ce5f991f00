package alert

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// Absence is how long a gateway may go without an exchange before its rules pass to others.
	Absence = 5 * time.Second
	// Memory is how long the state of a rule outlasts its last change. That is longer than any rule's every.
	Memory = 25 * time.Hour
	// ExchangeBytes is about the most that one exchange carries each way, since heartbeats share its connection.
	ExchangeBytes = 512 << 10
)

// Record is an encoded State.
type Record struct {
	Key   string          `json:"key"`
	State json.RawMessage `json:"state"`
	// Version is a hash of State. Base, in an offer, is the version that the gateway last had from the board.
	Version uint64 `json:"version"`
	Base    uint64 `json:"base,omitempty"`
	// Generation counts the versions that led to this one, on any board.
	Generation uint64 `json:"generation"`
	// Restored marks an unchanged copy from an earlier board. It may be stale, so any later generation replaces it with no Merge.
	Restored bool `json:"restored,omitempty"`
}

func (r Record) replaces(old Record) bool {
	return old.Version == r.Base || old.Version == r.Version || old.Restored && old.Generation < r.Generation
}

// Offer is a gateway's side of an exchange: the states that it has changed.
type Offer struct {
	Gateway string   `json:"gateway"`
	Cursor  Cursor   `json:"cursor"`
	Records []Record `json:"records,omitempty"`
	// Strain says how much the gateway's searches are waiting, from 0 to 1.
	Strain float64 `json:"strain,omitempty"`
}

// Cursor says how much of which board a gateway has read.
type Cursor struct {
	Board    uint64 `json:"board"`
	Position uint64 `json:"position"`
}

// Update is the board's side of an exchange.
type Update struct {
	// Gateways are those that run rules, sorted. A new board lists none until all have had time to find it.
	Gateways []string `json:"gateways"`
	// Strain is the highest that a gateway last offered. Rules take the nodes from the searches of every gateway.
	Strain float64 `json:"strain,omitempty"`
	// Accepted has the keys of the offered records that the board took.
	Accepted []string `json:"accepted,omitempty"`
	// Records are what others have changed. More says that some did not fit.
	Records []Record `json:"records,omitempty"`
	More    bool     `json:"more,omitempty"`
	Cursor  Cursor   `json:"cursor"`
}

// Board passes states between gateways, by compare-and-swap. It is only in the controller's memory: a new one is filled by the gateways.
type Board struct {
	cursor   Cursor
	began    time.Time
	records  map[string]*posted
	gateways map[string]visit
}

// visit is a gateway's last exchange.
type visit struct {
	at     time.Time
	strain float64
}

type posted struct {
	Record
	position uint64
	at       time.Time
}

// NewBoard takes a number that no other board has had.
func NewBoard(id uint64, now time.Time) *Board {
	return &Board{cursor: Cursor{Board: id}, began: now, records: map[string]*posted{}, gateways: map[string]visit{}}
}

// Exchange takes each offered record that follows from the board's own. For any other, the gateway gets the board's, to Merge.
func (b *Board) Exchange(offer Offer, now time.Time) Update {
	b.gateways[offer.Gateway] = visit{now, offer.Strain}
	maps.DeleteFunc(b.gateways, func(_ string, last visit) bool { return now.Sub(last.at) > Absence })
	maps.DeleteFunc(b.records, func(_ string, p *posted) bool { return now.Sub(p.at) > Memory })
	if offer.Cursor.Board != b.cursor.Board {
		offer.Cursor.Position = 0
	}
	accepted := map[string]bool{}
	for _, r := range offer.Records {
		if old := b.records[r.Key]; old == nil || r.replaces(old.Record) {
			b.records[r.Key], accepted[r.Key] = &posted{Record: r, at: now}, true
		}
		b.cursor.Position++
		b.records[r.Key].position = b.cursor.Position
	}
	update := Update{Accepted: slices.Sorted(maps.Keys(accepted)), Cursor: b.cursor}
	if now.Sub(b.began) >= Absence {
		update.Gateways = slices.Sorted(maps.Keys(b.gateways))
	}
	for _, last := range b.gateways {
		update.Strain = max(update.Strain, last.strain)
	}
	var unread []*posted
	for key, p := range b.records {
		if p.position > offer.Cursor.Position && !accepted[key] {
			unread = append(unread, p)
		}
	}
	slices.SortFunc(unread, func(p, q *posted) int { return cmp.Compare(p.position, q.position) })
	size := 0
	for _, p := range unread {
		if size >= ExchangeBytes {
			update.More, update.Cursor.Position = true, p.position-1
			break
		}
		size += len(p.State)
		update.Records = append(update.Records, p.Record)
	}
	return update
}

// Ranked orders gateways by their claim to a rule. When one comes or goes, only its own rules move.
func Ranked(gateways []string, key string) []string {
	return slices.SortedFunc(slices.Values(gateways), func(a, b string) int {
		return cmp.Compare(xxh3.HashString(a+"\x00"+key), xxh3.HashString(b+"\x00"+key))
	})
}
