package msg

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Origin gives query.ClusterField its value, in requests for the nodes of one cluster. It is for one goroutine.
type Origin struct {
	Name string
	// bound saves decoding a plan again for each shard.
	bound map[originPlan]query.Encoded
}

type originPlan struct {
	plan    query.Encoded
	counted bool
}

// Bind returns a request whose plans have been through query.Plan.InCluster. That is r itself if none needs it, and r is never changed.
func (o *Origin) Bind(r Request) (_ Request, err error) {
	switch m := r.(type) {
	case *Scan:
		return bindPlan(o, m, func(m *Scan) *query.Encoded { return &m.Plan }, false)
	case *Tail:
		return bindPlan(o, m, func(m *Tail) *query.Encoded { return &m.Plan }, false)
	case *Count:
		return bindPlan(o, m, func(m *Count) *query.Encoded { return &m.Plan }, m.By == query.ClusterField && m.Aggregate == CountLines)
	case *Poll:
		if !slices.ContainsFunc(m.Plans, namesCluster) {
			return r, nil
		}
		own := *m
		own.Plans = slices.Clone(m.Plans)
		for i := 0; i < len(own.Plans) && err == nil; i++ {
			var plan query.Encoded
			plan, err = o.plan(query.Encoded(m.Plans[i]), false)
			own.Plans[i] = string(plan)
		}
		return &own, err
	case *Several:
		for i, part := range m.Parts {
			bound, err := o.Bind(part)
			if err != nil {
				return nil, err
			}
			if bound != part {
				if r == Request(m) {
					r = &Several{Ask: m.Ask, Parts: slices.Clone(m.Parts)}
				}
				r.(*Several).Parts[i] = bound
			}
		}
	}
	return r, nil
}

func bindPlan[T any, P interface {
	*T
	Request
}](o *Origin, m P, planOf func(P) *query.Encoded, counted bool) (Request, error) {
	plan, err := o.plan(*planOf(m), counted)
	if err != nil || plan == *planOf(m) {
		return m, err
	}
	own := P(new(*m))
	*planOf(own) = plan
	return own, nil
}

// namesCluster relies on an encoded plan having each field's name as it is.
func namesCluster(plan string) bool { return strings.Contains(plan, query.ClusterField) }

func (o *Origin) plan(plan query.Encoded, counted bool) (query.Encoded, error) {
	if !counted && !namesCluster(string(plan)) {
		return plan, nil
	}
	if bound, known := o.bound[originPlan{plan, counted}]; known {
		return bound, nil
	}
	decoded, err := plan.Decode()
	if err != nil {
		return "", err
	}
	bound, err := decoded.InCluster(o.Name, counted).Encode()
	if err != nil {
		return "", err
	}
	if o.bound == nil {
		o.bound = map[originPlan]query.Encoded{}
	}
	o.bound[originPlan{plan, counted}] = bound
	return bound, nil
}
