package line

import "testing"

func FuzzParseID(f *testing.F) {
	f.Add(ID{Batch: BatchID{1, 2, 3}, Index: 7}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil {
			if again, err := ParseID(id.String()); err != nil || again != id {
				t.Fatalf("%q came back as %v, %v", text, again, err)
			}
		}
	})
}
