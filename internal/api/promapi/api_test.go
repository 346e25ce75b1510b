package promapi_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
)

// post sends a form, as Grafana does.
func (a *archive) post(t *testing.T, path, form string) (status int, body string) {
	t.Helper()
	response, err := http.Post(a.url+"/api/v1/"+path, "application/x-www-form-urlencoded", strings.NewReader(form))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	b, err := io.ReadAll(response.Body)
	if err != nil || !json.Valid(b) {
		t.Fatalf("%s: the reply %.200q is not JSON: %v", path, b, err)
	}
	return response.StatusCode, strings.ReplaceAll(string(b), "\n", "")
}

func TestEndpoints(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.fill(t)

	t.Run("unsupported expressions are refused by name", func(t *testing.T) {
		for expr, name := range map[string]string{
			`"text"`:                          "string",
			`histogram_sum(load)`:             "function histogram_sum",
			`sum without (__lacuna__) (load)`: "without __lacuna__",
		} {
			status, body := a.post(t, "query", "query="+url.QueryEscape(expr))
			if status != http.StatusUnprocessableEntity || !strings.Contains(body, name) || !strings.Contains(body, "is not supported") {
				t.Errorf("%s: %d %s; want 422 naming %q", expr, status, body, name)
			}
		}
	})

	t.Run("forms", func(t *testing.T) {
		at := fmt.Sprint("&time=", begin.Add(time.Hour).Unix())
		for _, c := range []struct {
			path, form string
			status     int
			want       string
		}{
			{"query", "query=1%2B1&time=4", 200, `{"resultType":"scalar","result":[4,"2"]}`}, // Grafana's health check
			{"query", "query=1e-7&time=2027-01-01T00:00:00.05Z", 200, `[1798761600.050,"1e-07"]`},
			{"query", "query=count(load)&lookback_delta=1ms" + at, 200, `"2"]`},
			{"query", "query=load&limit=1" + at, 200, "truncated due to limit"},
			{"query", "query=lod" + at, 200, `"result":[]},"warnings":["no declared source matches`},
			{"query", "query=lod[1m]" + at, 200, `"resultType":"matrix","result":[]}`},
			{"status/buildinfo", "", 200, `"version":"3.0.0"`},
			{"format_query", `query=sum+by(a)(load{b!~"c|d"}/2)`, 200, `"data":"sum by (a) (load{b!~\"c|d\"} / 2)"`},
			{"format_query", "query=sum(", 400, "not PromQL"},
			{"format_query", "query=" + strings.Repeat("(", 100) + "1" + strings.Repeat(")", 100), 400, "nested over 100"},
			{"parse_query", "query=" + strings.Repeat("a", 70_000), 413, "over 65536 bytes"},
			{"parse_query", "", 400, "not PromQL"},
			{"parse_query", `query=rate(a{b=~"c.*"}[1m]+@+end())`, 200, `[{"matchers":[{"name":"b","type":"=~","value":"c.*"},{"name":"__name__","type":"=","value":"a"}],` +
				`"name":"a","offset":0,"range":60000,"startOrEnd":"end","timestamp":null,"type":"matrixSelector"}]`},
			{"parse_query", "query=-(a)/on(b)sum(c)", 200, `"matching":{"card":"one-to-one","include":[],"labels":["b"],"on":true},"op":"/"`},
			{"parse_query", "query=topk(2,a)[1h:]", 200, `"grouping":[],"op":"topk","param":{"type":"numberLiteral","val":"2"}`},
			{"metadata", "metric=load", 200, `"period":"30s"`},
			{"metadata", "limit=1&limit_per_metric=1", 200, `"load":[`},
			{"labels", "start=-292273086-05-16T16:47:06Z&end=292277025-08-18T07:12:54.999999999Z", 200, `"site"`},
			{"query", "query=count(load)&step=300s" + at, 200, `"5"]`}, // as vmalert asks
			{"label/__lacuna__/values", "", 200, `["certain","lower","missing","possible","upper"]`},
			{"alerts", "", 200, `"alerts":[]`},
			{"metadata", "limit=-1", 200, `"load":[`},
			{"labels", "start=-9223309901257974&end=9223309901257974", 200, `"site"`},
			{"query", "query=count(load)&lookback_delta=0&round_digits=3" + at, 200, `"5"]`},
			{"rules", "", 200, `"groups":[]`},
			{"query_exemplars", "query=load", 200, `"data":[]`},
			{"label/absent/values", "", 200, `"data":[]`},
			{"query", "", 400, "query is required"},
			{"query", "query=sum(", 400, "not PromQL"},
			{"query", "query=%zz", 400, "not form-encoded"},
			{"query", "query=1" + strings.Repeat("-1", 100_000), 400, "tokens"},
			{"query", "query=" + strings.Repeat("x", 2<<20), 413, "bytes"},
			{"query", "query=load&time=1798761600000", 400, "not milliseconds"},
			{"query_range", "query=load&start=2026&end=2027&step=1d", 400, "write 2026-01-01T00:00:00Z"},
			{"series", "match[]=load&end=20270105", 400, "looks like a date"},
			{"query", "query=load&time=NaN", 400, "not a time"},
			{"query_range", "query=load&start=2&end=1&step=1", 400, "end is before start"},
			{"query_range", "query=load&start=1&end=2&step=0", 400, "step="},
			{"query_range", "query=load&start=1&end=20000&step=1s", 400, "limit 11000"},
			{"query_range", "query=load[1m]&start=1&end=2&step=1", 400, "range vector"},
			{"labels", "match=load", 400, "unknown parameter"},
			{"series", "", 400, "match[] is required"},
			{"series", "match[]=sum(load)", 400, "not a selector"},
			{"admin/tsdb/delete_series", "match[]=load", 404, "not supported"},
		} {
			if status, body := a.post(t, c.path, c.form); status != c.status || !strings.Contains(body, c.want) {
				t.Errorf("%s with %.60s: %d %.300s; want %d with %s", c.path, c.form, status, body, c.status, c.want)
			}
		}
	})

	t.Run("labels and series", func(t *testing.T) {
		ctx, from, to := t.Context(), begin, begin.Add(time.Hour)
		expect := func(want string) func(any, v1.Warnings, v1.Infos, error) {
			return func(got any, _ v1.Warnings, _ v1.Infos, err error) {
				t.Helper()
				if b, _ := json.Marshal(got); err != nil || string(b) != want {
					t.Errorf("got %s, %v; want %s", b, err, want)
				}
			}
		}
		expect(`["__lacuna__","__name__","gpu","machine","rack","site"]`)(a.LabelNames(ctx, nil, from, to))
		expect(`["__lacuna__","__name__","machine","site"]`)(a.LabelNames(ctx, []string{`{site="cork"}`}, from, to))
		expect(`["load"]`)(a.LabelValues(ctx, "__name__", nil, time.Time{}, time.Time{}))
		expect(`["ayr","bern"]`)(a.LabelValues(ctx, "site", []string{`load{gpu="a100"}`}, from, to))
		expect(`["ayr"]`)(a.LabelValues(ctx, "site", nil, from, to, v1.WithLimit(1)))
		expect(`[]`)(a.LabelValues(ctx, "site", nil, from.Add(-time.Hour), from.Add(-time.Second)))
		expect(`[{"__name__":"load","machine":"n1.cork","site":"cork"},{"__name__":"load","machine":"n3.ayr","site":"ayr"}]`)(
			a.Series(ctx, []string{`load{gpu=""}`, `{site="cork"}`}, from, to))
	})
}
