package intake

import (
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// route is the part that a request's way to its dataset has in the names by which gateways remember its refusal.
type route struct {
	to destination
	// via is the alias or the roles that led there, if to is a real destination.
	via string
}

// scoped returns a name that no sender with another route shares.
func (r route) scoped(name string) string {
	if r.via == "" {
		return r.to.scoped(name)
	}
	return r.to.scoped(name) + " by " + r.via
}

// routesOf returns those under which a refusal of a job may be remembered. A new refusal goes under the first.
//
// That is the sender's own words, which no change of the settings alters. But gateways before receipts go by where those words
// lead. So do all others while they may have such peers, and what they have remembered by then is looked for until it is forgotten.
func (s *Service) routesOf(j *job) []route {
	said, led := route{to: j.asSaid()}, route{to: j.destination}
	if j.named.parameter != "" && j.named.parameter != j.dataset {
		led.via = "=" + j.named.parameter
	} else {
		led.via = strings.Join(settings.Without(j.roles, settings.IsBuiltinRole), " ")
	}
	if s.noteMixed() {
		return []route{led}
	} else if last := s.lastMixed.Load(); last != nil && time.Since(*last) < mergeTime {
		return []route{said, led}
	}
	return []route{said}
}

// noteMixed reports whether the cluster may have gateways from before receipts, and notes the time if so.
func (s *Service) noteMixed() bool {
	layout := s.config.Map()
	if layout == nil || layout.ClusterVersion >= shardmap.VersionReceipts {
		return false
	}
	s.lastMixed.Store(new(time.Now()))
	return true
}
