package guard

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// DefaultUserHeader is where oauth2-proxy, and most others, put the engineer's name.
const DefaultUserHeader = "X-Forwarded-User"

// userIn returns the engineer whom a proxy names. It is only for a request that
// showed a proxy's token. A request with no name is refused, or else a mistake
// in the proxy's configuration would let everybody read unnamed. One with two is
// refused because one of them would be the client's own.
func (g *Guard) userIn(r *http.Request) (string, error) {
	names := r.Header.Values(g.UserHeader)
	if len(names) != 1 || names[0] == "" {
		return "", &Refusal{http.StatusForbidden, fmt.Sprintf("a proxy's token needs the user's name, in one %s header", g.UserHeader)}
	}
	name := names[0]
	if !creds.IsEngineerName(name) {
		return "", &Refusal{http.StatusForbidden, fmt.Sprintf("%s must be at most %d bytes of UTF-8 text", g.UserHeader, creds.MaxEngineerNameBytes)}
	}
	return name, nil
}

// forwardedFor returns the client's address as the proxy saw it. The earlier ones in the list are the client's own word.
func forwardedFor(r *http.Request) string {
	const maxAddressBytes = 64
	list := strings.Join(r.Header.Values("X-Forwarded-For"), ",")
	last := strings.TrimSpace(list[strings.LastIndexByte(list, ',')+1:])
	return last[:min(len(last), maxAddressBytes)]
}
