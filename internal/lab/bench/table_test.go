package bench

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func lastLine(t *testing.T, r *Record) (all, last string) {
	t.Helper()
	var b strings.Builder
	if err := r.Print(&b); err != nil {
		t.Fatal(err)
	}
	all = strings.TrimSpace(b.String())
	return all, all[strings.LastIndex(all, "\n")+1:]
}

func TestTableFindsTheWorstWindowAndTheStall(t *testing.T) {
	r := &Record{Duration: time.Minute, Fault: "kill", FaultAt: 30 * time.Second}
	for i := range 6000 {
		took := 5 * time.Millisecond
		switch {
		case i == 100:
			took = 900 * time.Millisecond // long before the fault
		case i >= 3000 && i < 3020:
			took = 200 * time.Millisecond // 2% of ten seconds, and under 1% of the run
		}
		r.add(Light, time.Duration(i)*10*time.Millisecond, took, "", nil)
	}
	all, last := lastLine(t, r)
	if last != "p99 light=5.0 stall=200 failed=0 wrong=0 score=0.250" || !strings.Contains(all, "worst ten seconds: 10.0 times its goal; goal 3: MISSED") {
		t.Error(all)
	}
}

func TestFailuresOnAnyHostAreInfiniteWaits(t *testing.T) {
	a, b := &Record{Duration: time.Minute}, &Record{Duration: time.Minute}
	for range 98 {
		a.add(Labels, 0, time.Millisecond, "", nil)
	}
	b.add(Labels, 0, time.Millisecond, "", errors.New("refused"))
	b.add(Labels, 0, time.Millisecond, "", wrong(errors.New("invented")))
	if err := a.Merge(b); err != nil {
		t.Fatal(err)
	}
	if all, last := lastLine(t, a); last != "p99 labels=+Inf stall=0 failed=2 wrong=1 score=+Inf" {
		t.Error(all)
	}
	if a.Merge(&Record{Duration: time.Hour}) == nil {
		t.Error("another run was merged")
	}
}

func TestARefusalCountsEvenIfTheClientGetsThrough(t *testing.T) {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/cluster" && calls.Add(1) == 1 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	c, err := NewMeteredClient(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	call := func(ctx context.Context) error {
		_, err := c.Cluster(ctx)
		return err
	}
	if _, err := Measure(t.Context(), timeout, call); err == nil || !strings.Contains(err.Error(), "429") {
		t.Errorf("the refused call gave %v", err)
	}
	began := time.Now()
	if end, err := Measure(t.Context(), timeout, call); err != nil || end.Before(began) || end.After(time.Now()) {
		t.Errorf("the next call ended at %s with %v", end, err)
	}
}
