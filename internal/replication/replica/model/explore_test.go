package model

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// system is a model whose states are values of type S.
type system[S comparable] interface {
	start() S
	// steps visits every state that can follow s.
	steps(s S, visit func(S, step))
	// wrong describes how s breaks a promise, or is "".
	wrong(s S) string
}

// step names an action: a format in which %a and %b are nodes, and %n is b as a number.
type step struct {
	format string
	a, b   int
}

func (s step) String() string {
	return strings.NewReplacer("%a", name(s.a), "%b", name(s.b), "%n", fmt.Sprint(s.b)).Replace(s.format)
}

func name(node int) string { return string(rune('A' + node)) }

// explore searches breadth first. It returns the number of states, and the
// shortest way to a wrong one if there is any. States are remembered by a 64-bit
// hash, so among 10^8 of them the chance that one is skipped is 0.03%.
func explore[S comparable](m system[S]) (states int, trace string) {
	seed := maphash.MakeSeed()
	hash := func(s S) uint64 { return maphash.Comparable(seed, s) }
	var seen parents
	seen.add(hash(m.start()), 0)
	for frontier := []S{m.start()}; len(frontier) > 0; {
		states += len(frontier)
		var (
			mu      sync.Mutex
			next    []S
			wrong   *S
			workers sync.WaitGroup
		)
		for part := range slices.Chunk(frontier, len(frontier)/runtime.GOMAXPROCS(0)+1) {
			workers.Go(func() {
				var found []S
				for i, s := range part {
					if m.wrong(s) != "" {
						mu.Lock()
						wrong = &part[i]
						mu.Unlock()
						return
					}
					from := hash(s)
					m.steps(s, func(to S, _ step) {
						if to != s && seen.add(hash(to), from) {
							found = append(found, to)
						}
					})
				}
				mu.Lock()
				next = append(next, found...)
				mu.Unlock()
			})
		}
		workers.Wait()
		if wrong != nil {
			return states, replay(m, hash, seen.path(hash(*wrong))) + "  so " + m.wrong(*wrong)
		}
		frontier = next
	}
	return states, ""
}

// parents maps each state seen to the one from which it was first reached.
type parents [256]struct {
	sync.Mutex
	of map[uint64]uint64
}

func (p *parents) add(state, parent uint64) (fresh bool) {
	part := &p[uint8(state)]
	part.Lock()
	defer part.Unlock()
	if _, seen := part.of[state]; seen {
		return false
	}
	if part.of == nil {
		part.of = map[uint64]uint64{}
	}
	part.of[state] = parent
	return true
}

// path lists the states that lead from the start, which it omits, to state.
func (p *parents) path(state uint64) (path []uint64) {
	for ; state != 0; state = p[uint8(state)].of[state] {
		path = append(path, state)
	}
	slices.Reverse(path)
	return path[1:]
}

func replay[S comparable](m system[S], hash func(S) uint64, path []uint64) string {
	var out strings.Builder
	s := m.start()
	for i, want := range path {
		found := false
		m.steps(s, func(to S, how step) {
			if !found && hash(to) == want {
				s, found = to, true
				fmt.Fprintf(&out, "%3d. %v\n", i+1, how)
			}
		})
	}
	return out.String()
}
