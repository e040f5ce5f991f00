package gen

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

// maxRealLine is where a replayed line is cut, well below the length at which a store splits it.
const maxRealLine = 32 << 10

// source is one file of real logs, which stands for one service.
type source struct {
	name  string
	lines []string
}

// corpus is a directory of real logs.
type corpus struct {
	sources []*source
	upTo    []int // running total of the sources' lines
}

// corpora maps a directory to the function that reads it once, since every generator of a run shares it.
var corpora sync.Map

func loadCorpus(dir string) (*corpus, error) {
	load, _ := corpora.LoadOrStore(dir, sync.OnceValues(func() (*corpus, error) { return readCorpus(dir) }))
	return load.(func() (*corpus, error))()
}

func readCorpus(dir string) (*corpus, error) {
	if dir == "" {
		return nil, fmt.Errorf("the real shape needs a directory of *.log files: set %s", RealLogsVariable)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, fmt.Errorf("reading real logs: %w", err)
	}
	c := new(corpus)
	total := 0
	for _, entry := range entries {
		name, isLog := strings.CutSuffix(entry.Name(), ".log")
		if !isLog {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err != nil {
			return nil, fmt.Errorf("reading real logs: %w", err)
		}
		s := &source{name: name}
		for l := range strings.Lines(string(text)) {
			l = strings.TrimRight(strings.ToValidUTF8(l[:min(len(l), maxRealLine)], "\uFFFD"), " \t\r\n")
			if l != "" {
				s.lines = append(s.lines, l)
			}
		}
		if len(s.lines) > 0 {
			total += len(s.lines)
			c.sources, c.upTo = append(c.sources, s), append(c.upTo, total)
		}
	}
	if total == 0 {
		return nil, fmt.Errorf("%s has no lines in *.log files", dir)
	}
	return c, nil
}

func (c *corpus) lines() int { return c.upTo[len(c.upTo)-1] }

// sourceOf gives each source a share of the hosts that equals its share of the lines.
func (c *corpus) sourceOf(rank int) *source {
	i, _ := slices.BinarySearch(c.upTo, spread(rank, c.lines())+1)
	return c.sources[i]
}
