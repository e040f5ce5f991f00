package serve

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/cold"
)

func TestTheAdviceHasThePhrasesThatTheWebPageReads(t *testing.T) {
	reason := withSize(&cold.Error{Err: errSlowArchive}, 6_600_000_000, 2*time.Second, nil).Error()
	for _, phrase := range []string{"may need 6.6 GB of it", "takes about 1m7s"} {
		if !strings.Contains(reason, phrase) {
			t.Errorf("%q lacks %q", reason, phrase)
		}
	}
}
