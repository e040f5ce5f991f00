package ship

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// Lines that wait in a state directory may be sent by any later run, which can have another dataset
// and other credentials. So each request and spool has a destination, and goes there or nowhere.

// destination is where the command that read some lines meant them to go.
type destination struct {
	// Dataset is the name that the command gave. Without one, its token chooses.
	Dataset string `json:"dataset,omitempty"`
	// Token is the fingerprint of that token, and TokenFile the absolute path that it was read from.
	Token     string   `json:"token,omitempty"`
	TokenFile filename `json:"token_file,omitempty"`
	// Inputs is the fingerprint of the command's inputs. It is empty if any of them has no name of its own.
	Inputs string `json:"inputs,omitempty"`
}

func (c *Config) destination() destination {
	to := destination{Dataset: c.Dataset, Token: fingerprint(c.Token)}
	if c.TokenFile != "" && !isAnonymous(c.TokenFile) && !isNamedPipe(c.TokenFile) {
		to.TokenFile = filename(absolute(c.TokenFile))
	}
	var paths []string
	for _, input := range c.Inputs {
		if isAnonymous(input) {
			return to
		}
		paths = append(paths, absolute(input))
	}
	slices.Sort(paths)
	to.Inputs = fingerprint(strings.Join(paths, "\x00"))
	return to
}

// isAnonymous reports whether an input's name means something else to each process.
func isAnonymous(input string) bool {
	return input == "-" || input == "/dev/stdin" || strings.HasPrefix(input, "/dev/fd/") || strings.HasPrefix(input, "/proc/self/")
}

func absolute(path string) string {
	full, _ := filepath.Abs(path) // A failure shows again when the path is opened.
	return cmp.Or(full, path)
}

func fingerprint(text string) string {
	if text == "" {
		return ""
	}
	sum := sha256.Sum256([]byte("ship\x00" + text))
	return hex.EncodeToString(sum[:8])
}

// name is what Config.Redirect calls a destination.
func (d destination) name() string { return cmp.Or(d.Dataset, "token:"+cmp.Or(d.Token, "none")) }

// hasInputsOf reports whether two commands read the same logs, so that one may be the other's correction.
func (d destination) hasInputsOf(run destination) bool {
	return d.Inputs != "" && d.Inputs == run.Inputs
}

// isKnownTo reports whether d's name, or the lack of one, means the same dataset with a run's token.
func (d destination) isKnownTo(run destination) bool {
	renewed := d.hasInputsOf(run) || d.TokenFile != "" && d.TokenFile == run.TokenFile && d.Inputs == run.Inputs
	return d.Dataset != "" || d.Token == run.Token || renewed && run.Dataset == ""
}

// requestRange gives the destination of the requests that are numbered from From to To, inclusive.
type requestRange struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	destination
}

func (r requestRange) contains(number uint64) bool { return r.From <= number && number <= r.To }

// direct records the destination of the newest request.
func (s *state) direct(number uint64, to destination) {
	if last := len(s.Destinations) - 1; last >= 0 && s.Destinations[last].destination == to && s.Destinations[last].To+sequenceStep == number {
		s.Destinations[last].To = number
		return
	}
	s.Destinations = append(s.Destinations, requestRange{number, number, to})
}

// forgetSent bounds the ranges of a long import.
func (b *batch) forgetSent() {
	const manyRanges = 64
	if len(b.state.Destinations) < manyRanges {
		return
	}
	left := slices.DeleteFunc(slices.Clone(b.state.Destinations), func(r requestRange) bool {
		return r.From == r.To && missing(filename(b.outbox.path(r.From)))
	})
	if vfs.OS.SyncDir(b.dir) == nil { // Otherwise a request could come back.
		b.state.Destinations = left
	}
}

// destinationOf returns a run's own if a request goes to the same dataset, or is from a release that recorded none.
func (s *state) destinationOf(number uint64, run destination) destination {
	for _, r := range s.Destinations {
		if r.contains(number) && (r.Dataset != run.Dataset || !r.isKnownTo(run)) {
			return r.destination
		}
	}
	return run
}
