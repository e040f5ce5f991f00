package mcp

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
)

// answer is a reply of the API. It holds little more of that than a result has room for.
type answer struct {
	summary api.Summary
	// about has the reply's other members, such as its total.
	about map[string]any
	// list is the name of the data.
	list string
	// items are the first of the data, of which there are count in all.
	items []item
	count int
	// share is what an item may cost if they do not all fit whole. room is what is left for more of them.
	share, room int
	// longest bounds the bytes of the items' strings.
	longest int
	// held is the items' memory, and buffers that of reading and decoding them. account counts both.
	held, buffers int
	account       *account
}

func (c *call) newAnswer() *answer {
	const leastShare = 1 << 10
	return &answer{about: map[string]any{}, list: c.tool.list, share: max(c.budget/8, leastShare), room: c.budget, longest: c.budget / 2, account: c.account}
}

// add takes the next line or row.
func (a *answer) add(raw []byte) error {
	a.count++
	if a.room <= 0 || a.held > mostHeldBytes {
		return a.charge(raw)
	}
	it, _, err := a.decode(raw)
	a.items, a.room = append(a.items, it), a.room-min(it.cost, a.share)
	return err
}

// decode makes an item, and adds its bytes to what is held.
func (a *answer) decode(raw []byte) (_ item, bytes int, _ error) {
	value, err := decode(raw)
	if err != nil {
		return item{}, 0, err
	}
	if members, ok := value.(map[string]any); ok { // These are of no use to an agent.
		delete(members, "shard")
		delete(members, "filter")
		sample, _ := members["sample"].(map[string]any)
		delete(sample, "shard")
		if message, ok := sample["message"].(string); ok && members["sample_cut"] == true {
			sample["message"] = excerpt{text: message, whole: len(message), orMore: true}
		}
	}
	value, bytes = clip(value, a.longest)
	it := newItem(value, a.share)
	bytes += cap(it.json)
	a.held += bytes
	return it, bytes, a.charge(raw)
}

// charge brings the account up to date, once a record has been read.
func (a *answer) charge(raw []byte) error {
	a.buffers = max(a.buffers, min(readCopies*len(raw), mostHeldBytes))
	return a.account.hold(a.held + a.buffers)
}

func decode(raw []byte) (value any, err error) {
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	err = decoder.Decode(&value)
	return value, err
}

// read makes the call's read, and fails unless parse finds its summary.
func (c *call) read(ctx context.Context, a *answer, parse func(io.Reader) error) error {
	body, err := c.reader(ctx, c.tool.name, c.form)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := parse(body); errors.Is(err, errNoMemory) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", client.ErrNoSummary, err)
	}
	if a.summary.Status == "" {
		return client.ErrNoSummary
	}
	_, _ = io.Copy(io.Discard, body) // The read then ends by itself, and is not cancelled.
	return nil
}

// readLines reads a stream, and passes each of its lines to add.
func (c *call) readLines(ctx context.Context, a *answer, add func(raw []byte) error) error {
	const maxRecordBytes = 64 << 20
	return c.read(ctx, a, func(body io.Reader) error {
		records := bufio.NewScanner(body)
		records.Buffer(nil, maxRecordBytes)
		for a.summary.Status == "" && records.Scan() {
			var err error
			if raw := records.Bytes(); bytes.HasPrefix(raw, []byte(`{"id"`)) {
				err = add(raw)
			} else {
				err = json.Unmarshal(raw, &api.Trailer{Summary: &a.summary})
			}
			if err != nil {
				return err
			}
		}
		return records.Err()
	})
}

// readTable reads a reply that is one object, a row at a time, since it may have a hundred megabytes of them.
func (c *call) readTable(ctx context.Context, a *answer) error {
	return c.read(ctx, a, func(body io.Reader) error {
		decoder := json.NewDecoder(body)
		decoder.UseNumber()
		if start, err := decoder.Token(); start != json.Delim('{') {
			return errors.Join(errors.New("the reply is not a JSON object"), err)
		}
		for decoder.More() {
			name, err := decoder.Token()
			switch {
			case err != nil:
			case name == "summary":
				err = decoder.Decode(&a.summary)
			case name == a.list:
				err = a.addAll(decoder)
			default:
				var value any
				err = decoder.Decode(&value)
				a.about[fmt.Sprint(name)] = value
			}
			if err != nil {
				return err
			}
		}
		_, err := decoder.Token()
		return err
	})
}

func (a *answer) addAll(decoder *json.Decoder) error {
	if start, err := decoder.Token(); start != json.Delim('[') {
		return err
	}
	var raw json.RawMessage
	for decoder.More() {
		if err := decoder.Decode(&raw); err != nil {
			return err
		}
		if err := a.add(raw); err != nil {
			return err
		}
	}
	_, err := decoder.Token()
	return err
}
