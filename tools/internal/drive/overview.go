package drive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

const overviewPath = "/api/v1/overview"

// hasOverview reports whether a gateway knows that endpoint, which the first release lacks.
func (s *HTTPStore) hasOverview(ctx context.Context, gateway int) bool {
	response, err := s.do(ctx, s.client, http.MethodGet, gateway, overviewPath+"?newest=0", http.Header{}, nil)
	if err != nil {
		return true
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusBadRequest
}

// overview is the dialect of one job whose questions go in one request. It stands in for that of the lines.
type overview struct {
	*shardlight
	// others are the job's answers after the lines.
	others []oracle.Answer
}

// askOverview asks all of a job's questions at once, and reports false if the store cannot take that.
func (s *HTTPStore) askOverview(ctx context.Context, j *Job) bool {
	d, ok := s.dialect.(*shardlight)
	if !ok || !d.overview {
		return false
	}
	o := overview{d, j.Answers[histogramAnswer:]}
	lines := s.askIn(ctx, o, j.Answers[linesAnswer].Question, 0)
	j.Answers[linesAnswer] = lines
	for i := range o.others {
		a := &o.others[i]
		a.Sent, a.FirstByte, a.Floor, a.Rules = lines.Sent, lines.FirstByte, a.From, lines.Rules
		if a.Done == 0 { // The reply failed before this part.
			a.Done, a.Status, a.Detail = lines.Done, lines.Status, lines.Detail
		}
	}
	return true
}

func (o overview) request(q *oracle.Question) (string, url.Values) {
	_, form := o.shardlight.request(q)
	form.Del("order")
	for _, a := range o.others {
		switch {
		case a.Names:
			form.Set("names", strconv.Itoa(api.DefaultFieldsLimit))
		case a.Top > 0:
			form.Add("field", a.By)
			form.Set("values", strconv.Itoa(a.Top))
		default:
			form.Set("step", a.Step.String())
			form.Set("by", a.By)
		}
	}
	return overviewPath, form
}

// read times each part by its own last byte. It parses them only once all have come.
func (o overview) read(lines *oracle.Answer, body io.Reader) error {
	buffer := chunks.Get().(*bytes.Buffer)
	defer chunks.Put(buffer)
	arrived, err := readTimed(buffer, body)
	if err != nil {
		return err
	}
	text := buffer.Bytes()
	end := len(text)
	for i := len(o.others) - 1; i >= 0; i-- {
		start := bytes.LastIndexByte(text[:max(end-1, 0)], '\n') + 1
		name, record, _ := bytes.Cut(text[start:end], []byte(":"))
		if string(name) != `{"histogram"` && string(name) != `{"fields"` {
			return errors.New("the overview lacks a part")
		}
		if err := o.shardlight.read(&o.others[i], bytes.NewReader(bytes.TrimSuffix(record, []byte("}\n")))); err != nil {
			return err
		}
		o.others[i].Done = arrived(end)
		end = start
	}
	lines.Done = arrived(end)
	if err := o.shardlight.read(lines, bytes.NewReader(text[:end])); err != nil {
		return err
	}
	// Each summary's figures include those of the ones before it.
	for i := len(o.others) - 1; i >= 0; i-- {
		a, before := &o.others[i], lines
		if i > 0 {
			before = &o.others[i-1]
		}
		a.ShardRequests -= before.ShardRequests
		a.Hedges -= before.Hedges
		a.BytesFromShards -= before.BytesFromShards
	}
	return nil
}

// readTimed fills buffer with all of body. The function that it returns says when so many bytes had come.
func readTimed(buffer *bytes.Buffer, body io.Reader) (arrived func(size int) int64, err error) {
	var sizes []int
	var times []int64
	buffer.Reset()
	for err == nil {
		buffer.Grow(64 << 10)
		room := buffer.AvailableBuffer()
		var n int
		n, err = body.Read(room[:cap(room)])
		buffer.Write(room[:n])
		sizes, times = append(sizes, buffer.Len()), append(times, now())
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return func(size int) int64 {
		i, _ := slices.BinarySearch(sizes, size)
		return times[i]
	}, nil
}
