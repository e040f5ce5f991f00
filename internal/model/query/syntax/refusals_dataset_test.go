package syntax

import "testing"

func TestADeleteCannotSeemToSpareADataset(t *testing.T) {
	for source, refused := range map[string]bool{
		"secret NOT dataset:pay": true, "secret -dataset:=pay": true, "secret dataset!=pay": true, "secret | json | where NOT dataset:pay": true,
		"secret dataset:pay": false, `secret -"dataset:pay"`: false,
	} {
		q, err := Parse(source)
		if err != nil {
			t.Fatal(err)
		}
		if err := q.RefuseForDelete(); (err != nil) != refused {
			t.Errorf("%s: %v", source, err)
		}
	}
}
