package movein

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

func (s *story) copyOf(selectors ...string) Tally {
	s.Helper()
	s.Relay.Series = must(selection.ParseAll(selectors))
	return s.copy()
}

func (s *story) voidTarget(from, to int) string {
	void := client.Void{Match: client.MatchMachines(s.Site), Metric: "target/node", From: at(from), To: at(to), Reason: "x"}
	return must(s.archive.Void(s.Context(), void)).Corrections[0].ID
}

func TestALaterCopyAddsMetrics(t *testing.T) {
	t.Parallel()
	tellAll(t, map[string]func(*story){
		"wider-selectors": func(s *story) {
			s.scraped(node, "1234F678")
			s.copyOf("other")
			s.DryRun = true
			dry := s.copyOf("other", "jobs")
			s.DryRun = false
			if got := s.copy(); got != dry || got.Added != 7 {
				s.Errorf("got %+v, and in the dry run %+v", got, dry)
			}
			s.shows("jobs", "", "1234?678??")
			if again := s.copy(); again.Added != 0 {
				s.Errorf("the third copy has %+v", again)
			}
		},
		"a-failure-that-saved-scrapes-lack-is-no-series": func(s *story) {
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			s.relayed(map[string]string{"job": "node"}, "111111")
			for text, picture := range map[string]string{
				"up{": "111111", `jobs{account="a",`: "111111", "node_textfile_scrape_error{": "011110", selection.Count + "{": "222222",
			} {
				s.series(text+node+"}", picture)
			}
			s.copy()
			s.shows("jobs", "", "111111")
		},
		"one-series-over-each-seam": func(s *story) {
			s.scraped(node, "123456789")
			s.To = at(4)
			s.copyOf("other")
			for _, end := range []int{2, 3, 9} {
				s.To = at(end)
				s.copyOf("other", "jobs")
				got := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("sum(max_over_time(jobs{site=%q}[1h]))", s.Site), Time: at(end-1) + period}))
				answer := must(s.archive.Query(s.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines(s.Site), From: begin, To: at(end-1) + period, Over: "max"}))
				if want := float64(end); got.Series[0].Lower[0] != want || got.Series[0].Upper[0] != want || answer.Series[0].Lower[0] != want {
					s.Errorf("the peak is %v, and not %+v or %+v", want, got.Series, answer.Series)
				}
			}
			levels := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("sum(jobs{site=%q})", s.Site), From: begin + period, To: at(9), Step: interval}))
			if got := fmt.Sprint(levels.Series[0].Lower); got != "[1 2 3 4 5 6 7 8 9]" {
				s.Errorf("the levels are %s", got)
			}
			if got := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("jobs{site=%q}", s.Site), Time: at(4)})); len(got.Series) != 1 {
				s.Errorf("the term begins with %+v", got.Series)
			}
		},
		"more-series-of-a-metric": func(s *story) {
			s.KeptAll = true
			s.scraped(node, "1111")
			s.series(`jobs{account="b",`+node+"}", "2222")
			s.copyOf(`jobs{account="a"}`)
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			s.refused(`lack jobs{account="b"}`)
			s.Relay.Series = must(selection.ParseAll([]string{`jobs{account="b"}`}))
			s.refused(`lack jobs{account="b"}`)
			s.shows("jobs", "", "????")
			s.shows("jobs", `account="b"`, "????")
			s.shows("jobs", `account="a"`, "1111")
		},
		"more-series-in-between": func(s *story) {
			s.KeptAll = true
			s.scraped(node, strings.Repeat("1", 20)+"00"+strings.Repeat("1", 20))
			s.series(`jobs{account="b",`+node+"}", strings.Repeat(" ", 20)+"22x")
			s.copyOf(`jobs{account="a"}`)
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			s.refused(`lack jobs{account="b"}`)
			s.shows("jobs", "", strings.Repeat("1", 20)+"???"+strings.Repeat("1", 19))
		},
		"twins-that-meet-a-series-a-scrape-apart": func(s *story) {
			s.KeptAll = true
			for replica, picture := range []string{"  222222x", "   222222x"} {
				s.scraped(fmt.Sprintf(`%s,replica="%d"`, node, replica), "111111111111")
				s.series(fmt.Sprintf(`jobs{account="b",%s,replica="%d"}`, node, replica), picture)
				s.series(fmt.Sprintf(`other{passing="%d",%s,replica="%[1]d"}`, replica, node), "     1x")
			}
			s.copy()
			s.copy()
			s.never("jobs", 11, "?")
		},
		"more-series-from-some-time-on": func(s *story) {
			s.KeptAll = true
			s.scraped(node, "11111111")
			s.series(`jobs{account="b",`+node+"}", "22222222")
			s.From = at(5)
			s.copyOf("jobs")
			s.From = 0
			s.copyOf(`jobs{account="a"}`)
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			s.refused(`lack jobs{account="b"}`)
			s.shows("jobs", "", "??????33")
		},
		"more-series-than-a-relay-scraped": func(s *story) {
			s.KeptAll = true
			s.relayed(map[string]string{"job": "node"}, "11111111")
			s.offset = 7000
			s.scraped(node, "11111111")
			s.series(`jobs{account="passing",`+node+"}", "  22x")
			s.SameSelectors = true
			s.copy()
			s.shows("jobs", "", "11111111")
			s.SameSelectors = false
			s.series(`jobs{account="b",`+node+"}", "22222222")
			s.refused(`lack jobs{account="b"}`)
			s.shows("jobs", "", "1???????")
		},
		"one-scrape-of-a-series-beside-a-relay":    briefSeries("   2x", "111???11"),
		"two-scrapes-of-a-series-beside-a-relay":   briefSeries("   22x", "111????1"),
		"three-scrapes-of-a-series-beside-a-relay": briefSeries("  222x", "11?????1"),
		"one-level-in-the-slot-of-a-new-label": func(s *story) {
			s.scraped(node, "1234")
			s.scraped(node+`,rack="y"`, "    56")
			s.copy()
			got := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("sum(jobs{site=%q})", s.Site), Time: at(4)}))
			if got.Series[0].Lower[0] != 4 {
				s.Errorf("got %+v", got.Series)
			}
		},
		"one-series-after-an-earlier-target": func(s *story) {
			s.scraped(node, "123456789")
			s.From = at(4)
			s.copyOf("other", "jobs")
			s.From = 0
			s.copyOf("jobs")
			got := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("sum(max_over_time(jobs{site=%q}[1h]))", s.Site), Time: at(8) + period}))
			answer := must(s.archive.Query(s.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines(s.Site), From: begin, To: at(8) + period, Over: "max"}))
			levels := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("jobs{site=%q}", s.Site), From: begin + period, To: at(9), Step: interval}))
			if all := fmt.Sprint(got.Series[0].Lower, answer.Series[0].Lower, levels.Series[0].Lower); all != "[9] [9] [1 2 3 4 5 6 7 8 9]" {
				s.Errorf("the peaks and the levels are %s", all)
			}
		},
		"again-in-a-silence": func(s *story) {
			s.scraped(node, "1234")
			s.copyOf("other")
			for _, end := range []int{10, 20} {
				s.To = at(end)
				s.copyOf("other", "jobs")
			}
			s.change(client.Machine{End: new(at(6))})
			s.shows("jobs", "", "1234????00")
		},
		"only-the-new-metric": func(s *story) {
			s.scraped(node, "12345678")
			s.copyOf("other")
			s.To = at(4)
			s.copyOf("jobs")
			s.From, s.To = at(4), model.MaxTime
			s.copy()
			s.never("jobs", 7, "0?")
			s.shows("jobs", "", "12345678")
		},
		"recording-rule": func(s *story) {
			s.scraped(node, "111111")
			s.offset = 700
			s.series(`jobs:sum{`+node+"}", "111111")
			s.copyOf("jobs")
			s.copyOf("jobs", "jobs:sum")
			s.shows("jobs:sum", "", "??????")
			s.shows("jobs", "", "111111")
		},
		"voids": func(s *story) {
			s.scraped(node, "12345678")
			s.copyOf("other")
			earlier := s.voidTarget(2, 4)
			s.Relay.Series = must(selection.ParseAll([]string{"jobs"}))
			s.refused("kept aside")
			s.voidTarget(6, 7)
			s.shows("jobs", "", "12005608")
			must(s.archive.Reverse(s.Context(), client.Reversal{ID: earlier}))
			s.shows("jobs", "", "12345608")
		},
		"retraction": func(s *story) {
			s.scraped(node, "12345678")
			s.copyOf("other")
			s.change(client.Machine{Retracted: map[string][]client.Span{"target/node": {{From: at(2), To: at(4)}}}})
			s.copyOf("other", "jobs")
			s.shows("jobs", "", "12??5678")
		},
		"after-the-relays-last-scrape": func(s *story) {
			s.scraped(node, "11111111")
			s.relayed(map[string]string{"job": "node"}, "1111")
			s.copyOf("other")
			s.shows("other", "", "1111????")
		},
		"retired-too-soon": func(s *story) {
			s.scraped(node, "11111111")
			s.To = at(3) + period
			s.copyOf("other")
			s.change(client.Machine{End: &s.To})
			s.copyOf("jobs")
			s.To = model.MaxTime
			s.copy()
			s.never("jobs", 8, "2")
		},
		"as-a-stream-afterwards": func(s *story) {
			s.scraped(node, "11111111")
			s.To = at(2)
			s.copyOf("other")
			s.copyOf("jobs")
			s.rules("jobs")
			s.To = model.MaxTime
			s.copy()
			s.never("jobs", 8, "02")
		},
	})
}

// briefSeries is a story in which a relay's own scrapes lack a series that the old archive has for a moment.
func briefSeries(picture, want string) func(*story) {
	return func(s *story) {
		s.KeptAll = true
		s.relayed(map[string]string{"job": "node"}, "11111111")
		s.offset = 7000
		s.scraped(node, "11111111")
		s.series(`jobs{account="b",`+node+"}", picture)
		s.refused(`lack jobs{account="b"}`)
		s.shows("jobs", "", want)
		s.shows("jobs", `account="a"`, "11111111")
	}
}
