package alerting

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/guard"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestLabelsDoNotReachAControllerThatMayDropThem(t *testing.T) {
	for _, c := range []struct {
		version shardmap.ClusterVersion
		texts   string
		saved   bool
	}{
		{shardmap.VersionAlertRouting - 1, `&labels={"a":"b"}`, false},
		{shardmap.VersionAlertRouting - 1, `&annotations={"a":"b"}`, false},
		{shardmap.VersionAlertRouting - 1, `&labels={}`, true},
		{shardmap.VersionAlertRouting, `&labels={"a":"b"}`, true},
	} {
		asked := false
		s := &Service{config: Config{
			Settings:       func() settings.Set { return settings.Set{} },
			ClusterVersion: func() shardmap.ClusterVersion { return c.version },
			Control: func(context.Context, *msg.Admin) (*msg.AdminReply, error) {
				asked = true
				return &msg.AdminReply{Status: http.StatusOK}, nil
			},
		}}
		ctx := guard.AsRole(t.Context(), settings.Set{}, settings.SearchRole, "engineer")
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/api/v1/alerts", strings.NewReader("name=A&query=error"+c.texts))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		_, refused := s.serveSave(r)
		if asked != c.saved || (refused == nil) != c.saved || refused != nil && refused.Status != http.StatusConflict {
			t.Errorf("%+v: control was asked: %v, and the refusal is %v", c, asked, refused)
		}
	}
}
