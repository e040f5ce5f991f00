// Package httpcoding compresses HTTP replies as zstd or gzip, and reads them back.
//
// A compressed reply is one zstd frame or one gzip member, since some clients stop after the first.
// Whatever the handler has flushed can be decoded at once. See journal/searching/compressed-replies.md.
package httpcoding

import (
	"net/http"
	"net/netip"
	"strconv"
	"strings"
)

// The names of the content codings.
const (
	Zstd     = "zstd"
	gzipName = "gzip"
	identity = "identity"
)

// choose returns the coding that the client ranks highest. Among equals, zstd comes before gzip, and that before identity.
// A client on this machine has no link to spare, so it gets identity unless it has ranked that lower.
func choose(r *http.Request) string {
	weights := parseWeights(strings.Join(r.Header.Values("Accept-Encoding"), ","))
	weightOf := func(coding string, unlisted float64) float64 {
		for _, name := range []string{coding, "*"} {
			if weight, listed := weights[name]; listed {
				return weight
			}
		}
		return unlisted
	}
	best, weight := Zstd, weights[Zstd] // A client that says "*" may be older than zstd.
	if other := weightOf(gzipName, 0); other > weight {
		best, weight = gzipName, other
	}
	if weight == 0 || weightOf(identity, 0) > weight || isLocal(r) && weightOf(identity, 1) >= weight {
		return identity
	}
	return best
}

// parseWeights reads an Accept-Encoding. A weight that is not valid counts as 0.
func parseWeights(header string) map[string]float64 {
	weights := map[string]float64{}
	for item := range strings.SplitSeq(strings.ToLower(header), ",") {
		name, parameter, weighted := strings.Cut(item, ";")
		weight := 1.0
		if weighted {
			weight, _ = strconv.ParseFloat(strings.TrimPrefix(strings.TrimSpace(parameter), "q="), 64)
		}
		if valid := weight >= 0 && weight <= 1; !valid {
			weight = 0
		}
		weights[strings.TrimSpace(name)] = weight
	}
	return weights
}

// isLocal reports whether the request came over loopback, and not from a proxy.
func isLocal(r *http.Request) bool {
	peer, err := netip.ParseAddrPort(r.RemoteAddr)
	return err == nil && peer.Addr().IsLoopback() && r.Header.Get("X-Forwarded-For") == "" && r.Header.Get("Forwarded") == ""
}
