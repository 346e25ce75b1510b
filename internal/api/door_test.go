package api

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

func TestRulesAndPollsAreToldFromDashboards(t *testing.T) {
	for target, want := range map[string]bool{
		"/api/v1/query?query=up":                                   true,
		"/observed/api/v1/query?query=up":                          true,
		"/v1/now?metric=load":                                      true,
		"/v1/eval?expr=up":                                         true,
		"/v1/query?from=now-1h&to=now":                             true,
		"/v1/query?from=now-1h&to=now&step=1h":                     true,
		"/v1/query?from=2027-01-05T14%3A00&to=2027-01-06&step=10h": true,
		"/v1/query?from=now-1h&to=now&step=1m&wait=1m":             true,
		"/v1/query?from=now-1h&to=now&step=1m":                     false,
		"/v1/query?from=now-1h&to=now&step=day":                    false,
		"/v1/eval?expr=up&from=now-1h&to=now&step=1m":              false,
		"/api/v1/query_range?query=up":                             false,
		"/v1/labels":                                               false,
	} {
		path, parameters, _ := strings.Cut(target, "?")
		if isRule(path, nil, parameters, true) != want {
			t.Errorf("%s is a rule: %v", target, !want)
		}
		alert, panel := http.Header{}, http.Header{}
		alert.Set("FromAlert", "true")
		panel.Set("X-Dashboard-UID", "a")
		if !isRule(path, alert, parameters, true) || isRule(path, panel, parameters, true) {
			t.Errorf("%s: Grafana's word does not count", target)
		}
	}
}

func TestAPeekedFormReadsAsItWouldHave(t *testing.T) {
	for _, want := range []error{nil, io.ErrUnexpectedEOF} {
		var body io.Reader = strings.NewReader("step=1m")
		if want != nil {
			body = io.MultiReader(body, iotest.ErrReader(want))
		}
		r := httptest.NewRequest(http.MethodPost, "/v1/query", body)
		r.ContentLength = 7
		form, known := peekForm(r)
		text, err := io.ReadAll(r.Body)
		if !known || form != "step=1m" || string(text) != form || !errors.Is(err, want) {
			t.Errorf("it peeked at %q, and left %q and %v", form, text, err)
		}
	}
}

func TestOnlyRefusalsBeyondTheAffordedRateSwampANode(t *testing.T) {
	for perSecond, want := range map[time.Duration]bool{refusalsEachCore: false, 4 * refusalsEachCore: true} {
		synctest.Test(t, func(t *testing.T) {
			e := NewExcess(2)
			for range perSecond {
				e.Note("flooder")
				time.Sleep(time.Second / perSecond)
			}
			if e.Swamped() != want || !e.HasRefused("flooder") {
				t.Errorf("at %d a second it is swamped: %v", perSecond, !want)
			}
			time.Sleep(time.Second)
			if e.Swamped() || e.HasRefused("flooder") {
				t.Error("a second later, the flood still counts")
			}
		})
	}
}

func TestAFloodsConnectionsSwampANodeAndHoldNoRefusalBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := NewExcess(1)
		for range connectionsEachCore {
			e.NoteConnection()
		}
		if !e.Swamped() || e.Note("flooder") {
			t.Errorf("it is swamped: %v, and holds refusals back: %v", e.Swamped(), e.Note("flooder"))
		}
	})
}
