package gateway

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/strictjson"
	"github.com/shardlight/shardlight/internal/model/query"
)

const maxDeleteBytes = api.MaxDeleteBytes

func readDeleteRequest(r *http.Request) (request api.DeleteRequest, err error) {
	var body bytes.Buffer
	if err := strictjson.Decode(io.TeeReader(r.Body, &body), &request); err != nil {
		return request, fmt.Errorf("the request is not the expected JSON object: %w", err)
	}
	if request.Field != "" || request.Values != nil {
		if err := checkValues(&request); err != nil {
			return request, err
		}
	} else if strings.TrimSpace(request.Query) == "" {
		return request, errors.New("a delete needs a query; * is every line")
	}
	var given struct{ From, To, Dataset json.RawMessage }
	_ = json.Unmarshal(body.Bytes(), &given) // It has just been decoded.
	switch {
	case given.From != nil && request.From == "", given.To != nil && request.To == "": // An unset variable must not widen a delete.
		return request, errors.New("from and to may not be empty; to cover every timestamp, leave both out (in Go, set AllTime)")
	case given.Dataset != nil && strings.Trim(request.Dataset, ", ") == "":
		return request, errors.New("dataset has no name in it; leave it out to delete from every dataset")
	case request.From == "" && request.To != "":
		return request, errors.New("to needs a from; leave both out to cover every timestamp")
	}
	return request, nil
}

// checkValues also takes the blank values out.
func checkValues(request *api.DeleteRequest) error {
	const maxFieldBytes = 1024
	if long := slices.IndexFunc(request.Values, func(value string) bool { return len(value) > api.MaxDeleteValueBytes }); long >= 0 {
		return fmt.Errorf("value %d has over %d bytes", long+1, api.MaxDeleteValueBytes)
	}
	request.Values = slices.DeleteFunc(request.Values, func(value string) bool { return strings.TrimSpace(value) == "" })
	switch {
	case request.Query != "":
		return errors.New("a delete takes a query, or a field and its values, and not both")
	case request.Field == "":
		return errors.New("values need the name of their field")
	case request.Field == query.TimeField || len(request.Field) > maxFieldBytes:
		return errors.New("no line has a field of that name; for times, give a range")
	case len(request.Values) == 0:
		return errors.New("a field needs at least one value that is not blank")
	case len(request.Values) > api.MaxDeleteValues:
		return fmt.Errorf("one delete takes %d values", api.MaxDeleteValues)
	}
	return nil
}

// fingerprint stands for a query, or for values, in the audit. It ties a dry run to its delete,
// and is too short for anybody to find a password by trying guesses against it.
func fingerprint(request api.DeleteRequest) string {
	sum := sha256.Sum256([]byte(request.Query + request.Field + strings.Join(request.Values, "\n")))
	return fmt.Sprintf("sha256:%x", sum[:2])
}
