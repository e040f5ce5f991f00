package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var mutantSeeds = flag.Uint64("mutants", 0, "give each planted bug this many seeds to be found in")

// mutant is a planted bug: a file under internal/, and texts to replace in it,
// each followed by its replacement.
type mutant struct {
	name, file string
	edits      []string
	// script, if set, names the test that must find it, since few seeds would. Its failure must have the text of says.
	script, says string
	// rest, if set, is the bug's part in another file.
	rest *mutant
}

func plant(name, file string, edits ...string) mutant {
	return mutant{name: name, file: file, edits: edits}
}

func (m mutant) and(file string, edits ...string) mutant {
	m.rest = new(plant(m.name, file, edits...))
	return m
}

func (m mutant) foundBy(script string) mutant { return m.failsWith(script, "promise 1") }

func (m mutant) failsWith(script, says string) mutant {
	m.script, m.says = script, says
	return m
}

// TestMutants shows that the simulation has teeth. It builds the simulation
// with one bug at a time, and requires some seed to fail.
func TestMutants(t *testing.T) {
	if *mutantSeeds == 0 {
		t.Skip("give -mutants")
	}
	chosen := mutants
	if *alwaysPairs {
		chosen = pairMutants
	}
	for _, m := range chosen {
		t.Run(m.name, func(t *testing.T) {
			if m.script != "" {
				out, _ := exec.Command(m.build(t), "-test.run=^"+m.script+"$").CombinedOutput() // It should fail.
				if !strings.Contains(string(out), m.says) {
					t.Errorf("not found by %s: %s", m.script, out)
				}
				return
			}
			earliest := outcome{Seed: math.MaxUint64}
			spread(m.build(t), *first, *mutantSeeds, func(o outcome) {
				if o.Violation != "" && o.Seed < earliest.Seed && passes(o.Seed) {
					earliest = o
				}
			}, func(seed uint64) bool { return seed < earliest.Seed })
			if earliest.Violation == "" {
				t.Fatalf("not found in %d seeds", *mutantSeeds)
			}
			violation, _, _ := strings.Cut(earliest.Violation, "\n")
			t.Logf("found in %d seeds: %s", earliest.Seed-*first+1, violation)
		})
	}
}

// passes reports whether a seed passes with no bug planted.
func passes(seed uint64) (ok bool) {
	spread(os.Args[0], seed, 1, func(o outcome) { ok = o.Violation == "" }, func(uint64) bool { return false })
	return ok
}

func TestEveryMutantStillApplies(t *testing.T) {
	for _, m := range slices.Concat(mutants, pairMutants) {
		t.Run(m.name, func(t *testing.T) { m.apply(t) })
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// apply returns the texts of the files that get the bug, by their paths.
func (m mutant) apply(t *testing.T) (texts map[string]string) {
	original, err := filepath.Abs(filepath.Join("../..", m.file))
	must(t, err)
	source, err := os.ReadFile(original)
	must(t, err)
	for i := 0; i < len(m.edits); i += 2 {
		if n := strings.Count(string(source), m.edits[i]); n != 1 {
			t.Fatalf("%s has %q %d times: bring this mutant up to date", m.file, m.edits[i], n)
		}
	}
	texts = map[string]string{}
	if m.rest != nil {
		texts = m.rest.apply(t)
	}
	texts[original] = strings.NewReplacer(m.edits...).Replace(string(source))
	return texts
}

// build returns a test binary that has the bug. No source file is changed.
func (m mutant) build(t *testing.T) (binary string) {
	dir, edited := t.TempDir(), map[string]string{}
	for original, text := range m.apply(t) {
		edited[original] = filepath.Join(dir, fmt.Sprint(len(edited), ".go"))
		must(t, os.WriteFile(edited[original], []byte(text), 0o600))
	}
	binary, overlay := filepath.Join(dir, "sim.test"), filepath.Join(dir, "overlay.json")
	replacements, err := json.Marshal(map[string]any{"Replace": edited})
	must(t, err)
	must(t, os.WriteFile(overlay, replacements, 0o600))
	if out, err := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}
