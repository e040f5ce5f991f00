package api

import (
	"bytes"
	"encoding/json"
	"time"
)

// Statistics is the reply of /api/v1/stats.
type Statistics struct {
	// Rows are in order of time, then of falling first function, unless the query sorts them.
	Rows []Row `json:"rows"`
	// By and Functions name the rows' columns, in the order of the query. Functions includes those that math makes.
	By        []string `json:"by,omitempty"`
	Functions []string `json:"functions,omitempty"`
	// Seconds names those Functions whose results are seconds, since they are of durations.
	Seconds []string `json:"seconds,omitempty"`
	// Error has the relative error of each function that is not exact.
	Error map[string]float64 `json:"error,omitempty"`
	// Truncated is set if there were too many groups, so that rows are left out. Those that are given cover all their lines.
	Truncated bool    `json:"truncated,omitempty"`
	Summary   Summary `json:"summary"`
}

// Row has the functions' values for the lines of one step and one group.
type Row struct {
	// Time is the start of the step, and zero if the request gave no step.
	Time time.Time
	// End is where the step or the range ends. It is set only with a zone, in which steps differ in length.
	End time.Time
	// By has the lines' value for each field that the stage goes by, unless they lack that field.
	By map[string]string
	// Quoted spells for a query each of those values that is not UTF-8.
	Quoted map[string]string
	Results
	// Before has the same for the earlier range, if the request gave compare.
	Before *Results
}

// Results has each function's result in one of three maps. In JSON they are one object, such as a row's "values".
type Results struct {
	// Values has the numbers, and nil for any function with no result, such as the mean of no numbers.
	// A result beyond the range of a float64 is nil too, and makes the answer partial.
	Values map[string]*float64
	// Texts has the results of first and last, and the times, in RFC 3339. Lists has those of values.
	Texts map[string]string
	Lists map[string][]string
	// More names the Lists that were cut.
	More []string
}

// RowJSON is a Row as it is sent. Each of its values is a float64, a string, a list of strings, or nil.
type RowJSON struct {
	Time       time.Time         `json:"time,omitzero"`
	End        time.Time         `json:"end,omitzero"`
	By         map[string]string `json:"by"`
	Quoted     map[string]string `json:"quoted,omitempty"`
	Values     map[string]any    `json:"values"`
	More       []string          `json:"more,omitempty"`
	Before     map[string]any    `json:"before,omitzero"`
	MoreBefore []string          `json:"more_before,omitempty"`
}

// MarshalJSON writes a RowJSON.
func (r Row) MarshalJSON() ([]byte, error) {
	sent := RowJSON{Time: r.Time, End: r.End, By: r.By, Quoted: r.Quoted, Values: r.joined(), More: r.More}
	if r.Before != nil {
		sent.Before, sent.MoreBefore = r.Before.joined(), r.Before.More
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false) // That is for the caller's encoder to choose.
	err := encoder.Encode(sent)
	return text.Bytes(), err
}

// UnmarshalJSON reads a RowJSON.
func (r *Row) UnmarshalJSON(data []byte) error {
	var sent RowJSON
	if err := json.Unmarshal(data, &sent); err != nil {
		return err
	}
	*r = Row{Time: sent.Time, End: sent.End, By: sent.By, Quoted: sent.Quoted, Results: splitResults(sent.Values, sent.More)}
	if sent.Before != nil {
		r.Before = new(splitResults(sent.Before, sent.MoreBefore))
	}
	return nil
}

func (r *Results) joined() map[string]any {
	all := make(map[string]any, len(r.Values)+len(r.Texts)+len(r.Lists))
	for name, number := range r.Values {
		all[name] = number
	}
	for name, text := range r.Texts {
		all[name] = text
	}
	for name, list := range r.Lists {
		all[name] = list
	}
	return all
}

func splitResults(all map[string]any, more []string) Results {
	r := Results{Values: make(map[string]*float64, len(all)), More: more}
	for name, value := range all {
		switch value := value.(type) {
		case float64:
			r.Values[name] = &value
		case string:
			r.SetText(name, value)
		case []any:
			list := make([]string, len(value))
			for i, element := range value {
				list[i], _ = element.(string)
			}
			r.SetList(name, list)
		default:
			r.Values[name] = nil
		}
	}
	return r
}

// SetText adds to Texts.
func (r *Results) SetText(name, text string) {
	if r.Texts == nil {
		r.Texts = map[string]string{}
	}
	r.Texts[name] = text
}

// SetList adds to Lists.
func (r *Results) SetList(name string, list []string) {
	if r.Lists == nil {
		r.Lists = map[string][]string{}
	}
	r.Lists[name] = append([]string{}, list...)
}
