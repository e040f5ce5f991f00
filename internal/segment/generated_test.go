package segment

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// checkEverywhere puts the model's batches in one memory table, and in a merge of
// segments as a store would make them, and checks both.
func checkEverywhere(t *testing.T, m *model, queries []string, by []string) {
	var segments []Source
	table := NewMemtable(1)
	for i, b := range m.batches {
		must(t, table.Add(line.Pos(i+1), b))
		if table.Full() || i+1 == len(m.batches) {
			segments, table = append(segments, segmentOf(t, nil, table.Snapshot())), NewMemtable(line.Pos(i+2))
		}
	}
	merged := segmentOf(t, NewCache(1<<30), segments...)
	must(t, merged.Verify())
	m.checkBatches(t, merged)
	m.checkFields(t, merged)
	for _, s := range []Source{memtableOf(t, 1, m.batches), merged, openOf(t, nil, fileOf(t, nil, merged))} {
		for i, text := range queries {
			q := query.MustParse(text)
			m.checkScan(t, s, q, allKeys, i%2 == 0)
			info := s.Info()
			m.checkCount(t, s, q, info.MinTime+(info.MaxTime-info.MinTime)/7*int64(i%3), info.MaxTime+int64(i%2), int64(i%4)*7e9, by[i%len(by)])
		}
	}
}

func TestGeneratedShapes(t *testing.T) {
	seconds := map[gen.Shape]time.Duration{gen.Fleet: 34, gen.Long: 2, gen.Wide: 1, gen.Unique: 6, gen.Unicode: 3, gen.Years: 5}
	for _, shape := range gen.Shapes {
		t.Run(string(shape), func(t *testing.T) {
			t.Parallel()
			var m model
			for b := range gen.New(gen.Config{Seed: 5, Shape: shape}).Batches(benchStart, benchStart.Add(seconds[shape]*time.Second)) {
				m.add(b.Records, len(m.batches)%50 == 3)
			}
			queries := []string{
				"*", "level:error " + gen.FamousOrder, "service:payments -level:info", `"connection reset"`, "host:=web-1", "*8-412*", "time*",
				`/5\d\d ms/`, "duration_ms:>=200", "-trace_id:*", "*0-", "ЗАКАЗ OR 仓库", "ConnectionPool.java:212", "*", "*", "*", "*",
				"status:>=500", `/vehicle TB2\d+7 /`, `/order \d+-41\d\d/`, "*efac*", "trace_id:6b*", `/peer 10\.3\.\d+\.\d+:5432/`,
			}
			for i := 0; i < len(m.lines); i += len(m.lines) / 6 {
				words := strings.Fields(m.lines[i].Message)
				queries = append(queries, query.Quote(words[len(words)-1]), query.Quote(m.lines[i].Fields[len(m.lines[i].Fields)-1].Value))
			}
			checkEverywhere(t, &m, queries, []string{"", "level", "host", "status", "trace_id", "region", "service"})
		})
	}
}

var logsDir = flag.String("logs", "", "a directory of real log files, for TestOtherProgramsLogs")

// TestOtherProgramsLogs looks for words, and pieces of words, of real log files.
func TestOtherProgramsLogs(t *testing.T) {
	if *logsDir == "" {
		t.Skip("give -logs")
	}
	paths, _ := filepath.Glob(filepath.Join(*logsDir, "*"))
	if len(paths) == 0 {
		t.Fatal("no files in", *logsDir)
	}
	var m model
	var queries []string
	for _, path := range paths {
		text, err := os.ReadFile(path)
		must(t, err)
		for messages := range slices.Chunk(strings.Split(string(text), "\n"), 1000) {
			records := make([]line.Record, len(messages))
			for i, message := range messages {
				records[i] = line.Record{Time: int64(len(m.lines)+i) / 3 * 1e9, Message: message, Fields: []line.Field{{Name: "file", Value: path}}}
			}
			m.add(records, false)
			if words := strings.Fields(messages[len(messages)/2]); len(words) > 0 {
				word := words[len(m.batches)%len(words)]
				queries = append(queries, query.Quote(word), "*"+query.Quote(word[len(word)/3:])+"*")
			}
		}
	}
	checkEverywhere(t, &m, queries, []string{"", "file", query.MessageField})
}
