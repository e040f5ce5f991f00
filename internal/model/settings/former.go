package settings

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/rules"
)

const formerKind = "former-intake"

var formerIntake = register(Kind[FormerIntake]{Name: formerKind, Shape: Unlisted})

// formerIntakeLife is far longer than a retry is recognised for. The next change after that forgets a FormerIntake.
const formerIntakeLife = 30 * 24 * time.Hour

// FormerIntake is what is known of the settings under which requests may have been stored with no receipt.
// It stands in for their receipts. A cluster that has always saved those, and can tell, has none.
type FormerIntake struct {
	// Until is a time by which every such request had been sent, in Unix nanoseconds.
	Until int64 `json:"until"`
	// Unchanged says that the cluster had never had rules or a second dataset, and has since run a release that saves receipts.
	Unchanged bool `json:"unchanged,omitempty"`
	// Rules has each list that was not empty, newest first.
	Rules [][]rules.Rule `json:"rules,omitempty"`
	// Names is an encoded set, of the datasets and the roles.
	Names []byte `json:"names,omitempty"`
	// NamesLedTo has the earlier datasets of each name or alias that has moved. RolesWrote has the earlier lists of each role that has.
	NamesLedTo map[string][]string   `json:"names_led_to,omitempty"`
	RolesWrote map[string][][]string `json:"roles_wrote,omitempty"`
}

// Directions returns the settings that led senders to their datasets.
func (f FormerIntake) Directions() (names Set) {
	_ = pb.Decode(f.Names, &names) // The map's checksum covers it.
	return names
}

// FormerIntake also returns the revision at which it was recorded.
func (s Set) FormerIntake() (_ FormerIntake, recorded Revision, exists bool) {
	former, exists := formerIntake.Get(s, formerKind)
	return former, s.find(formerKind, formerKind).Revision, exists
}

// AsFormerIntake returns what s tells of the requests that have been stored until some time.
func (s Set) AsFormerIntake(until int64) FormerIntake {
	type change struct { // Only releases before 0.4.0 list what it altered.
		Rules  []rules.Rule
		Names  map[string]string
		Writes map[string][]string
	}
	var history struct{ Earlier []change }
	_ = json.Unmarshal(s.find(ruleHistoryKind, ruleHistoryKind).Value, &history)
	former := FormerIntake{Until: until, Names: pb.Append(nil, new(Of(slices.Concat(s.ofKind(datasetsKind), s.ofKind(Roles.Name))...)))}
	former.NamesLedTo, former.RolesWrote = map[string][]string{}, map[string][][]string{}
	for _, c := range slices.Insert(history.Earlier, 0, change{Rules: s.Rules()}) {
		isSame := func(list []rules.Rule) bool { return slices.EqualFunc(list, c.Rules, rules.Rule.Equal) }
		if len(c.Rules) > 0 && !slices.ContainsFunc(former.Rules, isSame) {
			former.Rules = append(former.Rules, c.Rules)
		}
		for name, dataset := range c.Names {
			former.NamesLedTo[name] = append(former.NamesLedTo[name], dataset)
		}
		for role, datasets := range c.Writes {
			former.RolesWrote[role] = append(former.RolesWrote[role], datasets)
		}
	}
	return former
}

// ReceiptsSince returns a time from which every request is known to have had a receipt, or else now.
// Releases that save receipts record no change until every member does, and their histories list no rules.
func (s Set) ReceiptsSince(now int64) int64 {
	var history struct {
		Earlier []struct {
			Rules json.RawMessage
			Until int64
		}
	}
	_ = json.Unmarshal(s.find(ruleHistoryKind, ruleHistoryKind).Value, &history)
	if len(history.Earlier) == 0 || history.Earlier[0].Rules != nil {
		return now
	}
	return max(history.Earlier[0].Until, s.WholeRestore().Changed) // A restore may have brought later requests.
}

// WithFormerIntake records one, in place of any other.
func (s Set) WithFormerIntake(former FormerIntake, now int64) Set {
	e := formerIntake.Put(formerKind, former)
	if bytes.Equal(e.Value, s.find(formerKind, formerKind).Value) {
		return s
	}
	return s.With(now, e)
}

// spentFormerIntake returns the removal of one that no gateway needs any more.
func (s Set) spentFormerIntake(now int64) []Entry {
	if former, _, exists := s.FormerIntake(); exists && time.Duration(now-former.Until) > formerIntakeLife {
		return []Entry{formerIntake.Remove(formerKind)}
	}
	return nil
}
