package msg

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/pb"
)

func sampleSourceRequest() *SourceRequest {
	parts := []Request{&Count{Plan: "p", From: 1, To: 9, By: "host"}, &Scan{Plan: "p", Lines: 5}}
	return &SourceRequest{Datasets: "a,b", NamesDatasets: true, Budget: time.Second, Caller: "ann", Query: "error", Name: "eu", Request: &Several{Parts: parts}}
}

func TestASourceMessageIsReadWholeOrNotAtAll(t *testing.T) {
	request := sampleSourceRequest().Encode()
	if got, err := DecodeSourceRequest(request); err != nil || got.Name != "eu" || !bytes.Equal(got.Encode(), request) {
		t.Errorf("the request came back as %+v, %v", got, err)
	}
	reply := (&SourceReply{ClusterID: "c", Shards: 3, Missing: []api.Missing{{}, {Shard: 2, Reason: "down", Doubt: true}}, Reply: &Counts{}}).Encode()
	if got, err := DecodeSourceReply(reply); err != nil || len(got.Missing) != 2 || !bytes.Equal(got.Encode(), reply) {
		t.Errorf("the reply came back as %+v, %v", got, err)
	}
	for n := range request {
		if _, err := DecodeSourceRequest(request[:n]); err == nil {
			t.Errorf("%d of a request's %d bytes were accepted", n, len(request))
		}
	}
	for n := range reply {
		if _, err := DecodeSourceReply(reply[:n]); err == nil {
			t.Errorf("%d of a reply's %d bytes were accepted", n, len(reply))
		}
	}
}

func TestAnotherSourceVersionIsNamed(t *testing.T) {
	request := sampleSourceRequest()
	request.Version = SourceVersion + 1
	if _, err := DecodeSourceRequest(pb.Append(nil, request)); err == nil || !strings.Contains(err.Error(), "upgrade the older") {
		t.Errorf("got %v", err)
	}
}
