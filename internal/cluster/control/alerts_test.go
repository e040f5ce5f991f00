package control

import (
	"errors"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAlertsAwaitTheEndOfAnUpgrade(t *testing.T) {
	for text, waits := range map[string]bool{"alerts: []": false, "alerts: [{name: A, query: a}]": true, "notify: {webhook: 'http://localhost'}": true, "loki: {labels: [a]}": true} {
		file, err := settings.ParseFile(text)
		if err != nil {
			t.Fatal(err)
		}
		next, err := file.Apply(settings.Set{}, 1)
		during, after := refuseEarlyAlerts(shardmap.FirstClusterVersion, next), refuseEarlyAlerts(shardmap.SecondClusterVersion, next)
		if err != nil || errors.Is(during, shardmap.ErrAwaitsUpgrade) != waits || after != nil {
			t.Errorf("%s gives %v, then %v during an upgrade, and %v after it", text, err, during, after)
		}
	}
}
