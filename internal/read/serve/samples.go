package serve

import (
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A sample has up to maxSampleBytes of its message, and as much of its fields.
const maxSampleBytes = 2048

// A shard gives the samples that it has once it has had to read so many messages for them, which takes about half a second.
const maxReadForSamples = 400_000

// sampleJob answers a msg.Count that asks for Samples, from the newest sources that it can.
type sampleJob struct {
	request   *msg.Count
	datasets  *segment.Datasets
	patterns  *template.Set
	sampler   segment.Sampler
	templates segment.TemplateCounts
	counter   segment.Counter
	renderer  Renderer
	reply     msg.Counts
}

func newSampleJob(m *msg.Count, plan *segment.Plan, s *session) Job {
	j := &sampleJob{request: m, datasets: s.snapshot.Datasets(), patterns: template.NewSet(m.Only)}
	j.sampler = segment.Sampler{Wanted: map[string]bool{}, Take: j.take}
	for _, pattern := range m.Only[:min(m.Samples, len(m.Only))] {
		j.sampler.Wanted[pattern] = true
	}
	j.templates.TemplateQuestion = segment.TemplateQuestion{Patterns: j.patterns, Sampler: &j.sampler}
	j.counter = s.snapshot.Count(plan, m.From, m.To, &segment.Counts{Templates: &j.templates})
	return j
}

func (j *sampleJob) Step() (msg.Reply, error) {
	for start := time.Now(); time.Since(start) < stepTime; {
		done, err := j.counter.Next()
		if err != nil {
			return nil, err
		}
		if done || len(j.sampler.Wanted) == 0 || j.templates.Read > maxReadForSamples {
			return &j.reply, nil
		}
	}
	return nil, nil
}

func (j *sampleJob) take(pattern string, dataset line.Dataset, id line.ID, r *line.Record) {
	short, room := line.Record{Time: r.Time, Message: r.Message}, maxSampleBytes
	if len(r.Message) > maxSampleBytes {
		short.Message = strings.ToValidUTF8(r.Message[:maxSampleBytes], "")
	}
	fields := pushed.WithoutHidden(slices.Clone(r.Fields))
	for _, f := range fields {
		if size := len(f.Name) + len(f.Value); size <= room {
			short.Fields, room = append(short.Fields, f), room-size
		}
	}
	j.reply.Samples = append(j.reply.Samples, msg.SampleLine{
		Pattern: j.patterns.Place(pattern), JSON: j.renderer.Append(nil, j.request.Shard, j.datasets.Name(dataset), id, &short),
		Cut: len(short.Message) < len(r.Message) || len(short.Fields) < len(fields),
	})
}

func (j *sampleJob) Close() { j.counter.Close() }
