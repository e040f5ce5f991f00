package search

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// checkRemote refuses a reply by which another cluster would bury the gateway, or hold up the others' lines for ever.
func (s *scanner) checkRemote(source line.ShardID, m *msg.Lines) error {
	switch g := s.merge.Grant(source); {
	case len(m.Data) > g.Bytes && !g.Overdraw:
		return errors.New("the cluster sent more lines than it was asked for")
	case len(m.Data) == 0 && !m.Done && !s.order().Before(&g.Start, &m.Watermark) && (m.NextBytes <= g.Bytes || g.Overdraw):
		return errors.New("the cluster got no further in the time that it had")
	case m.LeftOut != "" && s.stopsWith(source):
		return errors.New(m.LeftOut)
	}
	return nil
}

func (s *scanner) order() merge.Order { return merge.Order(s.request.Descending) }

// inCluster returns the last line of the merge as a client gets it, which is good until the next call. A remote names itself.
func (s *scanner) inCluster(body []byte) []byte {
	if span := s.call.span; span != nil && len(body) > 0 && !s.merge.LastIsRemote() {
		s.labelled = serve.AppendInCluster(s.labelled[:0], body, span.Self)
		return s.labelled
	}
	return body
}
