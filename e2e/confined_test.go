package e2e

import (
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// confined asks a node in every way that there is to read, and fails if a reply has one of some words.
func (w *world) confined(args []string) error {
	native := fmt.Sprintf("?metric=jobs&from=%d&to=%d", minute(0), minute(10))
	paths := []string{
		"/v1/machines", "/v1/labels", "/v1/why" + native, "/v1/readings" + native, "/v1/availability" + native + "&by=site",
		"/v1/query" + native + "&by=machine,site&over=max",
		"/v1/query" + native + "&then=max&across=max&partial=true",
		"/v1/query" + native + "&by=site&step=day&match=" + url.QueryEscape(`site=~".+"`),
		"/v1/query" + native + "&by=site&match=" + url.QueryEscape(`machine=~"(.?){40}[0-9]"`), // a costly match
		"/v1/now?metric=jobs&by=site&estimate=true",
		fmt.Sprintf("/v1/eval?expr=max(jobs)&estimate=true&time=%d", minute(11)),
		"/api/v1/labels", "/api/v1/metadata", "/api/v1/series?match[]=" + url.QueryEscape(`{__name__=~".+"}`),
	}
	for _, label := range []string{"site", "machine", "__name__", "__interval__", "__hold__"} {
		paths = append(paths, "/api/v1/label/"+label+"/values")
	}
	at := fmt.Sprint(minute(9) / 1000)
	for _, expr := range []string{
		"jobs", "max(jobs)", "max_over_time(jobs[9m])", "max_over_time(max(jobs)[9m:])",
		"quantile_over_time(0.5, jobs[9m])", "topk(1, jobs)", "max without (gpu) (jobs)",
	} {
		paths = append(paths, fmt.Sprintf("/v1/eval?time=%d&expr=%s", minute(9), url.QueryEscape(expr)),
			"/api/v1/query?time="+at+"&query="+url.QueryEscape(expr),
			"/api/v1/query_range?step=60&start="+at+"&end="+at+"&query="+url.QueryEscape(expr))
	}
	paths = append(paths, "/api/v1/query?time="+at+"&query="+url.QueryEscape("jobs[9m]"))
	for _, path := range paths {
		status, reply, err := w.exchange(args[0], http.MethodGet, path, http.Header{}, "")
		if err != nil || status != http.StatusOK {
			return fmt.Errorf("%s: status %d: %s: %w", path, status, reply, err)
		}
		reply = agePattern.ReplaceAll(reply, nil)
		for _, word := range args[1:] {
			if strings.Contains(string(reply), word) {
				return fmt.Errorf("%s shows %s: %s", path, word, reply)
			}
		}
	}
	return nil
}

// agePattern finds the age of an answer about the present. That comes from the clock, and may spell a word by chance,
// as 1m20s spells m2. Its instant stays in the reply.
var agePattern = regexp.MustCompile(`"age":"[0-9ms]+"`)
