package drive

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

const (
	readClockEvery = 500 * time.Millisecond
	// A reading's round trip is its error, so one above slowestReading is dropped.
	slowestReading = 40 * time.Millisecond
	// firstReadingWait and lastReadingWait bound the tries for those two readings.
	firstReadingWait = 30 * time.Second
	lastReadingWait  = 2 * time.Second
)

// Timed runs one process's share of a run by the clock of the gateway at
// reference. It gives run the lead of that clock over this machine's, for its
// timetable. The record's times get that lead added, and the record has
// readings from throughout the run, by which the check allows for drift.
func Timed(ctx context.Context, access Access, reference string, run func(lead time.Duration) (Record, error)) (Record, error) {
	access.URLs = []string{reference}
	gateway, err := Shardlight(access)
	if err != nil {
		return Record{}, err
	}
	defer gateway.Close()
	first, err := gateway.readClockWithin(ctx, firstReadingWait)
	if err != nil {
		return Record{}, fmt.Errorf("reading the clock of %s: %w", reference, err)
	}
	running, stop := context.WithCancel(ctx)
	readings := make(chan []oracle.Reading)
	go func() { readings <- gateway.followClock(running, first) }()
	record, err := run(first.Offset())
	stop()
	record.Clocks = []*oracle.Clock{{Reference: reference, Lead: first.Offset(), Readings: <-readings}}
	record.advance(first.Offset())
	return record, err
}

// followClock reads the clock until ctx ends, and once more. The check bridges readings that fail.
func (s *HTTPStore) followClock(ctx context.Context, first oracle.Reading) []oracle.Reading {
	readings := []oracle.Reading{first}
	for more := true; more; {
		more = sleep.For(ctx, readClockEvery)
		if r, err := s.readClockWithin(context.WithoutCancel(ctx), lastReadingWait); err == nil {
			readings = append(readings, r)
		}
	}
	return readings
}

// readClockWithin tries until it has a quick reading.
func (s *HTTPStore) readClockWithin(ctx context.Context, wait time.Duration) (oracle.Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var failure error
	for {
		r, err := s.readClock(ctx)
		if err == nil {
			return r, nil
		}
		if failure == nil || ctx.Err() == nil {
			failure = err
		}
		if !sleep.For(ctx, 100*time.Millisecond) {
			return r, failure
		}
	}
}

func (s *HTTPStore) readClock(ctx context.Context) (r oracle.Reading, err error) {
	var connected atomic.Int64 // a handshake is no part of the round trip
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(now()) }})
	response, err := s.do(ctx, s.client, http.MethodGet, 0, "/healthz", http.Header{}, nil)
	if err != nil {
		return r, err
	}
	r.Sent, r.Done = connected.Load(), now()
	defer response.Body.Close()
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return r, err
	}
	r.Theirs, err = strconv.ParseInt(response.Header.Get(api.ClockHeader), 10, 64)
	if err != nil {
		return r, fmt.Errorf("/healthz gave %s with no %s header", response.Status, api.ClockHeader)
	}
	if took := time.Duration(r.Done - r.Sent); took < 0 || took > slowestReading {
		return r, fmt.Errorf("the round trip took %v, and may take %v", took, slowestReading)
	}
	return r, nil
}

// advance adds lead to all of one process's times.
func (r *Record) advance(lead time.Duration) {
	add := func(times ...*int64) {
		for _, t := range times {
			if *t != 0 {
				*t += int64(lead)
			}
		}
	}
	for i := range r.Ledgers {
		l := &r.Ledgers[i]
		add(&l.Began, &l.Ended)
		l.Shift += int64(lead)
	}
	for _, job := range r.Jobs {
		add(&job.Due)
	}
	for _, a := range r.Answers() {
		add(&a.Sent, &a.FirstByte, &a.Done)
	}
	for _, c := range r.Clocks {
		for i := range c.Readings {
			add(&c.Readings[i].Sent, &c.Readings[i].Done)
		}
	}
	// These began at a whole second of the reference, and were rounded down on this machine's clock.
	seconds := -time.Unix(0, -int64(lead)).Unix()
	for i := range r.Usage {
		r.Usage[i].Unix += seconds
	}
	for i := range r.Events {
		r.Events[i].Unix += seconds
	}
}
