package pattern

import (
	"bytes"
	"math"
	"net/netip"
	"strconv"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
)

// This file matches the leaves that compare a whole value as a number, a duration or an address.

// mayBeTyped reports whether a value of the current pattern could be of the leaf's kind.
func (m *Matcher) mayBeTyped() bool {
	only := func(characters string) bool {
		for _, c := range m.pattern {
			if c != slotMark && strings.IndexByte(characters, c) < 0 {
				return false
			}
		}
		return true
	}
	switch m.leaf.Kind {
	case query.Number:
		// The most words that a number has are those of 1.5e-3.
		return len(m.slots) <= 3 && only("+-.eE")
	case query.Duration:
		return only("+-.nsumh")
	}
	// The zone of an address, after "%", is any text.
	return bytes.IndexByte(m.pattern, '%') >= 0 || bytes.ContainsAny(m.pattern, ".:") && only(".:abcdefABCDEF")
}

func (m *Matcher) matchTyped() {
	l := m.leaf
	integers := true
	for i := range m.slots {
		integers = integers && m.slots[i].kind == kindNumber && m.slots[i].digits == 0
	}
	const integer, address = "\x80", "\x80.\x80.\x80.\x80"
	pattern := intern.String(m.pattern)
	network, isNetwork := l.Network()
	switch {
	case !integers:
		m.eachBlock(m.check)
	case l.Op == query.Compare && pattern == integer:
		m.compareIntegers(&m.slots[0])
	case l.Op == query.Text && pattern == l.pattern && (pattern == integer || pattern == address) && !l.hasPaddedNumber():
		// Such values have one spelling each, so equal values are equal text.
		m.matchWholeWords()
	case isNetwork && network.Addr().Is4() && pattern == address:
		m.matchNetwork(network)
	default:
		m.eachBlock(m.check)
	}
}

// hasPaddedNumber reports whether one of the leaf's variable words is not a plain integer, as 007 and 1e3 are not.
func (l *Leaf) hasPaddedNumber() bool {
	for _, v := range l.variables {
		if word := v.Word; !ClassOf(word).IsNumber() || len(word) > 1 && word[0] == '0' {
			return true
		}
	}
	return false
}

// compareIntegers finds by bisection where the leaf's verdict changes, and then compares whole lanes with that.
func (m *Matcher) compareIntegers(s *slot) {
	matches := func(x uint64) bool {
		m.value = strconv.AppendUint(m.value[:0], x, 10)
		return m.leaf.MatchValue(intern.String(m.value))
	}
	low, high := s.base, s.greatest()
	lowMatches := matches(low)
	if lowMatches == matches(high) {
		if lowMatches {
			m.found.AddRange(m.group.first, m.group.first+m.group.entries)
		}
		return
	}
	for high-low > 1 {
		if middle := low + (high-low)/2; matches(middle) == lowMatches {
			low = middle
		} else {
			high = middle
		}
	}
	matching := numberRange{high, s.greatest()}
	if lowMatches {
		matching = numberRange{s.base, low}
	}
	m.eachRun([areas]bool{near: true}, func(first int, masks []uint64) { m.keepBetween(s, matching, first, masks) })
}

// keepBetween keeps in the masks of a run of blocks the entries whose number in a slot lies in a range.
func (m *Matcher) keepBetween(s *slot, r numberRange, first int, masks []uint64) {
	switch {
	case r.high < s.base || r.low > s.greatest():
		clear(masks)
	case r.low > s.base || r.high < s.greatest():
		m.narrow(s.nearLimb(), first, masks, func(lanes packed.Lanes, masks []uint64) {
			lanes.KeepBetween(max(r.low, s.base)-s.base, r.high-s.base, masks)
		})
	}
}

// matchNetwork compares each of four slots with a range. A value with a number above 255 is no address, and is tested as text.
func (m *Matcher) matchNetwork(network netip.Prefix) {
	octets := network.Addr().As4()
	m.eachRun([areas]bool{near: true}, func(first int, masks []uint64) {
		all, addresses := m.left[:len(masks)], m.part[:len(masks)]
		copy(all, masks)
		for i := range octets {
			m.keepBetween(&m.slots[i], numberRange{0, math.MaxUint8}, first, masks)
		}
		copy(addresses, masks)
		for i, octet := range octets {
			m.keepBetween(&m.slots[i], numberRange{uint64(octet), uint64(octet | 0xff>>max(network.Bits()-8*i, 0))}, first, masks)
		}
		for i := range masks {
			masks[i] |= m.check(first+i, all[i]&^addresses[i])
		}
	})
}
