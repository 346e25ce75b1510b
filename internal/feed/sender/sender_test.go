package sender

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
)

func serve(t *testing.T, pages map[string]string) *Reader {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		page, has := pages[strings.TrimPrefix(r.URL.Path, "/under")]
		if user, secret, _ := r.BasicAuth(); !has || user != "me" || secret != "word" {
			http.Redirect(w, r, "/under/flags", http.StatusFound)
		} else if strings.HasPrefix(page, "{") {
			fmt.Fprintf(w, `{"status":"success","data":%s}`, page)
		} else {
			fmt.Fprint(w, page)
		}
	}))
	t.Cleanup(server.Close)
	reader, err := NewReader(Config{URL: strings.Replace(server.URL, "//", "//me@", 1) + "/under/", Secret: "word", ReceiverPort: "7690"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reader.Close)
	return reader
}

const twoTargets = `{"activeTargets":[{"labels":{"job":"a","rack":"own"},"lastScrape":"1970-01-01T00:00:07Z"},
	{"labels":{"job":"b"},"lastScrape":"0001-01-01T00:00:00Z"}]}`

func expectState(t *testing.T, r *Reader, want State) {
	t.Helper()
	if err := r.Read(t.Context()); err != nil {
		t.Fatal(err)
	}
	got := *r.Latest()
	if got.Clock.Date.IsZero() || got.Clock.Answered.Before(got.Clock.Asked) {
		t.Errorf("the clock is %+v", got.Clock)
	}
	got.Clock, got.Listed = Clock{}, Clock{}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestPrometheus(t *testing.T) {
	pages := map[string]string{
		"/api/v1/targets": twoTargets,
		"/api/v1/status/config": fmt.Sprintf(`{"yaml":%q}`, `
global: {evaluation_interval: 1m, external_labels: {rack: r, replica: x}}
remote_write:
  - {url: "http://elsewhere:9090/api/v1/write"}
  - url: http://127.0.0.1:7690/api/v1/write
    write_relabel_configs: [{source_labels: [job], regex: b, action: drop}, {target_label: dc, replacement: "1"}]`),
		"/api/v1/rules": `{"groups":[{"rules":[
			{"type":"recording","name":"by","query":"sum by (instance) (x)"},
			{"type":"recording","name":"without","query":"max without (cpu, mode) (x) / ignoring (unit) y"},
			{"type":"recording","name":"chained","query":"2 * without_ + chained"},
			{"type":"recording","name":"without_","query":"avg without (cpu) (x)"},
			{"type":"recording","name":"whole","query":"topk(3, rate(x[5m])) * on (instance) group_left (rack) y"},
			{"type":"alerting","name":"alert","query":"sum(x) > 1"}]}]}`,
	}
	r := serve(t, pages)
	want := State{
		Targets:        []Target{{map[string]string{"job": "a", "rack": "own", "replica": "x", "dc": "1"}, 7000}},
		ExternalLabels: []string{"dc", "rack", "replica"}, Filtering: DropsSome,
		Lossy: map[string]Loss{
			"by": {Others: true}, "without": {Labels: []string{"cpu", "mode", "unit"}}, "chained": {Labels: []string{"cpu"}}, "without_": {Labels: []string{"cpu"}},
		},
	}
	expectState(t, r, want)
	read := r.Latest()
	for path, page := range pages {
		for _, broken := range []string{"<html>", "{", `{"yaml":7,"activeTargets":7,"groups":7}`} {
			pages[path] = broken
			if err := r.Read(t.Context()); err == nil || r.Latest() != read {
				t.Errorf("%s for %s is taken for a reading", broken, path)
			}
		}
		pages[path] = page
	}
}

func TestVmagent(t *testing.T) {
	pages := map[string]string{"/api/v1/targets": twoTargets, "/api/v1/status/config": `{"yaml":"global: {}"}`, "/flags": `-remoteWrite.label="rack=$1,dc=2"` + "\n"}
	want := State{
		Targets:        []Target{{map[string]string{"job": "a", "rack": "$1", "dc": "2"}, 7000}, {map[string]string{"job": "b", "rack": "$1", "dc": "2"}, 0}},
		ExternalLabels: []string{"dc", "rack"}, Filtering: DropsNone,
	}
	r := serve(t, pages)
	expectState(t, r, want)
	pages["/flags"] += `-remoteWrite.urlRelabelConfig="filters.yml"` + "\n"
	want.Filtering = Hidden
	expectState(t, r, want)
}

func TestARedirectIsNotFollowed(t *testing.T) {
	if err := serve(t, map[string]string{"/flags": `{"yaml":""}`}).Read(t.Context()); err == nil || !strings.Contains(err.Error(), "302") {
		t.Errorf("got %v", err)
	}
}
