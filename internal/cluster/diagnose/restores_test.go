package diagnose

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestARestoreIsAProblemOfEachOfItsDatasets(t *testing.T) {
	restore := settings.Restores.Put("*", settings.Restore{Unfinished: []string{"a"}, Datasets: []string{"default", "layoffs"}})
	named := 0
	for _, p := range Describe(Facts{Map: &shardmap.Map{Settings: settings.Of(restore)}}).Problems {
		if strings.Contains(p.Message, "layoffs") {
			named++
			if p.Dataset != "layoffs" {
				t.Errorf("anybody would see %+v", p)
			}
		}
	}
	if named != 1 {
		t.Errorf("%d problems name the dataset", named)
	}
}
