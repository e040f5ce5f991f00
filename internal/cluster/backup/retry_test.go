package backup

import (
	"errors"
	"log"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALastingFailureIsMentioned(t *testing.T) {
	for lasts, want := range map[time.Duration]string{time.Second: "", 10 * time.Second: "waiting up to 1m0s for shard 3: shard is forming\n"} {
		synctest.Test(t, func(t *testing.T) {
			var notices strings.Builder
			began := time.Now()
			err := newShardCaller(nil, 3, log.New(&notices, "", 0)).retry(t.Context(), func() error {
				if time.Since(began) < lasts {
					return errors.New("shard is forming")
				}
				return nil
			})
			if err != nil || notices.String() != want {
				t.Errorf("after %v: %v, and the notices %q", lasts, err, &notices)
			}
		})
	}
}

func TestFaultsFarApartDoNotAddUp(t *testing.T) {
	for faults, ends := range map[int]bool{3: false, 100: true} {
		synctest.Test(t, func(t *testing.T) {
			c, tries := newShardCaller(nil, 3, quiet), 0
			err := c.retry(t.Context(), func() error {
				time.Sleep(2 * patience)
				c.answered++
				if tries++; tries <= faults {
					return errors.New("the snapshot has gone")
				}
				return nil
			})
			if (err != nil) != ends {
				t.Errorf("%d faults gave %v", faults, err)
			}
		})
	}
}
