package intake

import (
	"cmp"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// serveNodes answers a client that discovers Elasticsearch's nodes. The client replaces its own addresses with those
// listed, so the only safe one is the address that it has just used. If that is unknown, a refusal leaves it its own.
func (s *Service) serveNodes(w http.ResponseWriter, r *http.Request) {
	host, port, known := dialledAddress(r)
	if !known {
		writeElasticRefusal(w, &refusal{http.StatusNotFound, "a proxy hides the address that this client used: " +
			"turn sniffing off, or have the proxy set X-Forwarded-Host and X-Forwarded-Port"})
		return
	}
	address := net.JoinHostPort(host, port)
	writeJSON(w, http.StatusOK, object{"cluster_name": "shardlight", "nodes": object{address: object{
		"name": address, "host": host, "version": s.config.ElasticVersion, "roles": []string{"data", "ingest"},
		"http": object{"publish_address": address, "bound_address": []string{address}},
	}}})
}

// dialledAddress returns the address to which the client sent r. A false header misleads only its own sender.
func dialledAddress(r *http.Request) (host, port string, known bool) {
	first := func(header string) string { // of a chain of proxies
		value, _, _ := strings.Cut(r.Header.Get(header), ",")
		return strings.TrimSpace(value)
	}
	var ownPort string
	if local, ok := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr); ok {
		ownPort = strconv.Itoa(local.Port)
	}
	forwardedHost, forwardedPort := first("X-Forwarded-Host"), first("X-Forwarded-Port")
	named := cmp.Or(forwardedHost, r.Host)
	host, port, err := net.SplitHostPort(named)
	if err != nil {
		host = strings.Trim(named, "[]")
	}
	proxied := slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Port", "X-Forwarded-Proto", "X-Real-IP"},
		func(header string) bool { return first(header) != "" })
	switch {
	case forwardedHost != "":
	case !r.ProtoAtLeast(1, 1): // By default nginx speaks HTTP/1.0, and names its upstream as the Host.
		return "", "", false
	case proxied && port == ownPort && port != forwardedPort: // Other proxies may have done that too.
		return "", "", false
	case !proxied && (ownPort == "80" || ownPort == "443"):
		port = cmp.Or(port, ownPort)
	}
	// A name without a port need not mean the scheme's usual one, since proxies often drop it.
	port = cmp.Or(port, forwardedPort)
	return host, port, host != "" && port != ""
}
