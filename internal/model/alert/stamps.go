package alert

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
)

// A board can be lost before anybody has read it, so a later record need not know all that an earlier one did.
// Stamps show whether it does. They are a version vector of the changes that bear on what receivers hear.

// maxStamps bounds the gateways that a state remembers. One that is forgotten only causes a needless Merge.
const maxStamps = 8

// Stamps has the time of each gateway's last such change, by a hash of its ID. It is never changed in place.
type Stamps map[uint32]int64

func (s Stamps) with(other Stamps) Stamps {
	joined := Stamps{}
	maps.Copy(joined, s)
	for gateway, at := range other {
		joined[gateway] = max(joined[gateway], at)
	}
	newest := slices.SortedFunc(maps.Keys(joined), func(a, b uint32) int { return cmp.Compare(joined[b], joined[a]) })
	for _, gateway := range newest[min(len(newest), maxStamps):] {
		delete(joined, gateway)
	}
	return joined
}

// AgreeBesides reports whether two sets of stamps differ at most in one gateway's.
func (s Stamps) AgreeBesides(other Stamps, gateway string) bool {
	own := Stamps{stampID(gateway): math.MaxInt64}
	return maps.Equal(s.with(own), other.with(own))
}

func stampID(gateway string) uint32 { return uint32(xxh3.HashString(gateway)) }

// Stamp notes that a gateway is about to send a notice, or has sent one.
func (s *State) Stamp(gateway string, now time.Time) {
	id := stampID(gateway)
	s.Stamps = s.Stamps.with(Stamps{id: max(now.UnixNano(), s.Stamps[id]+1)})
}

// Lacks reports whether an old copy shows that this state does not follow from it.
func (s *State) Lacks(old *State) bool {
	if s.Addresses == [Receivers]uint64{} && !s.Evaluated.IsZero() { // An earlier release has run it, and keeps no stamps.
		return false
	}
	for gateway, at := range old.Stamps {
		if at > s.Stamps[gateway] {
			return true
		}
	}
	return s.beganAfter(old)
}

// beganAfter reports whether this state began afresh, and so left out some of an old one's runs.
func (s *State) beganAfter(old *State) bool {
	return !s.Removed && s.Revision == old.Revision && !old.Evaluated.IsZero() && (s.Evaluated.IsZero() || s.Began.After(old.next()))
}
