package promapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/sync/semaphore"
)

// slowReader runs a function while the node is in the middle of writing to it.
type slowReader struct {
	*httptest.ResponseRecorder
	meanwhile func()
}

func (r slowReader) Write(b []byte) (int, error) {
	r.meanwhile()
	return r.ResponseRecorder.Write(b)
}

func TestUnreadRepliesAreBounded(t *testing.T) {
	s := &server{budget: semaphore.NewWeighted(replyBudget)}
	status := func(cells int, meanwhile func()) int {
		w := slowReader{httptest.NewRecorder(), meanwhile}
		e := func(*http.Request) (reply, error) { return reply{data: plain{1}, cells: cells}, nil }
		s.handle(e)(w, httptest.NewRequest(http.MethodGet, "/api/v1/query", nil))
		return w.Code
	}
	var large, small int
	first := status(replyBudget, func() { large, small = status(largeReply+1, func() {}), status(largeReply, func() {}) })
	if after := status(replyBudget, func() {}); first != 200 || large != 429 || small != 200 || after != 200 {
		t.Errorf("the first reply has status %d; meanwhile a large one %d and a small one %d; afterwards %d", first, large, small, after)
	}
}
