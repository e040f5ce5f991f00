package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardlight/shardlight/tools/fault/judge"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

// tallySegments counts the segments that the members logged, and fails if the round never made some kind.
func (r *round) tallySegments(report *judge.Report) error {
	logs, err := filepath.Glob(filepath.Join(r.Dir, "logs", "*.log"))
	if err != nil {
		return err
	}
	kinds := []string{rig.Sealed, rig.Merged, rig.Compressed}
	for _, path := range logs {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, kind := range kinds {
			report.Tally[kind] += bytes.Count(text, []byte(kind))
		}
	}
	for _, kind := range kinds {
		if report.Tally[kind] == 0 {
			return fmt.Errorf("seed %d: no %s; give the round more scenes or fewer shards", r.Seed, kind)
		}
	}
	return nil
}
