package term

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestTimeSpellings(t *testing.T) {
	var spellings struct {
		Zone  string
		Now   time.Time
		Cases []struct{ Text, From, Want, Error string }
	}
	data, err := os.ReadFile("testdata/times.json")
	if err == nil {
		err = json.Unmarshal(data, &spellings)
	}
	zone, zoneErr := time.LoadLocation(spellings.Zone)
	if err != nil || zoneErr != nil {
		t.Fatal(err, zoneErr)
	}
	for _, c := range spellings.Cases {
		got, err := ParseBound(c.Text, c.From, spellings.Now.In(zone))
		if got != c.Want || err != nil && !strings.Contains(err.Error(), c.Error) {
			t.Errorf("%+v: got %q, %v", c, got, err)
		}
	}
	havana, _ := time.LoadLocation("America/Havana")
	if got, err := ParseBound("2026-03-08", "", spellings.Now.In(havana)); got != "2026-03-08T05:00:00Z" {
		t.Errorf("a day with no midnight: got %q, %v", got, err)
	}
}
