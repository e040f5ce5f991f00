package shardmap

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Rate caps what each gateway takes from the senders whose tokens have one name.
type Rate struct {
	Name           string
	BytesPerSecond uint64
}

// Walk implements pb.Walker.
func (r *Rate) Walk(c *pb.Codec) {
	pb.String(c, 1, &r.Name)
	pb.Uint(c, 2, &r.BytesPerSecond)
}

func (m *Map) findRate(name string) (i int, found bool) {
	return slices.BinarySearchFunc(m.Rates, name, func(r Rate, name string) int { return strings.Compare(r.Name, name) })
}

// RateOf returns the bytes a second that tokens of that name may send, or 0 if there is no cap.
func (m *Map) RateOf(name string) uint64 {
	if i, found := m.findRate(name); found {
		return m.Rates[i].BytesPerSecond
	}
	return 0
}

// SetRate changes one rate, or removes it if it is 0. now is in Unix nanoseconds.
func (m *Map) SetRate(rate Rate, now int64) {
	m.Rates = slices.DeleteFunc(slices.Clone(m.Rates), func(r Rate) bool { return r.Name == rate.Name })
	if rate.BytesPerSecond != 0 {
		i, _ := m.findRate(rate.Name)
		m.Rates = slices.Insert(m.Rates, i, rate)
	}
	m.RatesSet = max(now, m.RatesSet+1)
}
