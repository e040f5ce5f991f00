package gateway

import (
	"net/http"
	"reflect"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/cluster/member"
)

// Patterns lists every route of a gateway but those of ingest and the page's files.
func Patterns() []string {
	api := apiRoutes(new(member.Env), nil, nil, nil)
	scoped := scopedRoutes(&member.Env{Guard: guard.New(nil), Metrics: prometheus.NewRegistry()}, api, nil, nil, nil, nil)
	return slices.Compact(slices.Sorted(slices.Values(append(patternsOf(api), patternsOf(scoped)...))))
}

// patternsOf reads a mux's private tree, since net/http has no way to list one. It panics if that tree changes its shape.
func patternsOf(mux *http.ServeMux) (patterns []string) {
	var visit func(node reflect.Value)
	visit = func(node reflect.Value) {
		if node.IsNil() {
			return
		}
		node = node.Elem()
		if pattern := node.FieldByName("pattern"); !pattern.IsNil() {
			patterns = append(patterns, pattern.Elem().FieldByName("str").String())
		}
		visit(node.FieldByName("multiChild"))
		visit(node.FieldByName("emptyChild"))
		for _, child := range node.FieldByName("children").FieldByName("s").Seq2() {
			visit(child.FieldByName("value"))
		}
		for _, child := range node.FieldByName("children").FieldByName("m").Seq2() {
			visit(child)
		}
	}
	visit(reflect.ValueOf(mux).Elem().FieldByName("tree").Addr())
	return patterns
}
