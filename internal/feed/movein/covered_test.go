package movein

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	scraper "github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

const neighbour = `job="node",instance="next-HOST:9100"`

// declared declares the story's machine from some step on, with a stream that the old archive lacks.
func (s *story) declared(site string, step int, labels map[string]string) {
	s.change(client.Machine{Site: site, Labels: labels, Start: new(at(step)), Streams: map[string]client.Stream{"load": {Period: 1000}}})
}

// never checks that no slot is known to have some total.
func (s *story) never(metric string, steps int, totals string) {
	s.Helper()
	if slots := string(s.slots(metric, "", steps)); strings.ContainsAny(slots, totals) {
		s.Errorf("%s has the slots %s", metric, slots)
	}
}

// outageOfARelay fills one from an old archive that scrapes at some offset. The relay has vouched for most of the step after its last scrape.
func (s *story) outageOfARelay(offset int64) {
	s.relayed(map[string]string{"job": "node"}, "1111")
	must(s.archive.Write(s.Context(), &client.Write{Marks: []client.Mark{{Machine: s.Site, Metric: "target/node", Epoch: at(20), Through: at(21)}}}))
	s.offset = offset
	s.scraped(node, strings.Repeat("1", 13))
	s.copy()
}

func TestNoTwinMakesAPause(t *testing.T) {
	t.Parallel()
	twins := map[string]func(*story){}
	for offset := int64(1000); offset < interval; offset += 3500 {
		twins[fmt.Sprint("twin-", offset)] = func(s *story) {
			s.scraped(node, "11111111        11111111")
			s.copy()
			second := newStory(s.T, s.archive, s.Site)
			second.offset = offset
			second.scraped(node, strings.Repeat("1", 24))
			second.copy()
			s.never("jobs", 23, "02?")
		}
		twins[fmt.Sprint("relay-", offset)] = func(s *story) {
			s.outageOfARelay(offset)
			s.never("jobs", 12, "02")
		}
	}
	tellAll(t, twins)
}

func TestAllThatACopySeesIsCovered(t *testing.T) {
	t.Parallel()
	all := maps.Clone(storiesOfTerms)
	maps.Copy(all, storiesOfLabels)
	maps.Copy(all, storiesOfSeries)
	tellAll(t, all)
}

var storiesOfTerms = map[string]func(*story){
	"silent-as-the-range-begins": func(s *story) {
		s.scraped(neighbour, "1111111111")
		s.scraped(node, "22      22")
		s.From, s.To = at(3), at(6)
		s.copy()
		s.shows("jobs", "", "000???")
	},
	"retired-with-another-stream": func(s *story) {
		s.declared(s.Site, 0, nil)
		s.change(client.Machine{End: new(at(2))})
		s.scraped(neighbour, "11111111")
		s.scraped(node, "    2222")
		s.DryRun = true
		dry := s.copy()
		s.DryRun = false
		if got := s.copy(); got != dry {
			s.Errorf("got %+v, and in the dry run %+v", got, dry)
		}
		s.shows("jobs", "", "11113333")
	},
	"came-from-another-site": func(s *story) {
		s.declared("elsewhere", 10, nil)
		s.change(client.Machine{Term: 2, Since: new(at(12)), Site: s.Site})
		s.scraped(neighbour, "11111111")
		s.scraped(node, "22222222")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "33333333")
		}
	},
	"copied-before-it-came": func(s *story) {
		s.declared("elsewhere", 10, nil)
		s.scraped(node, "22222222")
		s.copy()
		s.change(client.Machine{Term: 2, Since: new(at(12)), Site: s.Site})
		s.copy()
		s.shows("jobs", "", "22222222")
	},
	"move-of-which-the-archive-has-not-heard": func(s *story) {
		s.scraped(node, "12345678")
		s.relayed(map[string]string{"job": "node"}, "1234")
		s.Site += "-new"
		s.refused("lacuna machines change")
		s.Relay.Names.Alike = naming.Distinct
		s.copy()
	},
	"move-while-the-relay-is-behind": func(s *story) {
		s.scraped(node, "12345678")
		s.relayed(map[string]string{"job": "node"}, "1234")
		s.Site += "-new"
		s.From = at(6)
		s.refused("lacuna machines change")
		s.Relay.Names.Alike = naming.Distinct
		s.copy()
	},
	"move-with-a-twin-whose-values-differ": func(s *story) {
		s.relayed(map[string]string{"job": "node"}, "1234")
		s.scraped(node, "12945678")
		s.Site += "-new"
		s.refused("lacuna machines change")
	},
	"move-from-a-target-to-a-stream": func(s *story) {
		s.scraped(node, "1234")
		s.copy()
		s.rules("jobs")
		s.Site += "-new"
		s.refused("lacuna machines change")
	},
	"move-beside-a-relay-with-its-own-clock": func(s *story) {
		s.relayed(map[string]string{"job": "node"}, "1234")
		s.offset += 7000
		s.scraped(node, "12345678")
		machine := s.Site
		s.Site += "-new"
		s.refused("lacuna machines change")
		s.Relay.Names.Names = map[string]string{machine: machine}
		s.copy()
		s.Relay.Names.Names = nil
		s.copy()
	},
	"move-with-an-unknown-value-and-fewer-metrics": func(s *story) {
		s.KeptAll = true
		s.scraped(node, "1234")
		s.series(`other{`+node+`}`, "2222") // two values for a time make it unknown
		s.copyOf("jobs", "other")
		s.Site += "-new"
		s.refused("lacuna machines change")
		s.Relay.Series = s.Relay.Series[:1]
		s.refused("lacuna machines change")
	},
	"voided-copy-at-a-wrong-site": func(s *story) {
		s.scraped(node, "1234")
		s.copy()
		s.voidTarget(0, 9)
		s.Site += "-new"
		s.copy()
		s.shows("jobs", "", "1234")
	},
	"namesake-that-is-scraped-at-the-same-times": func(s *story) {
		s.scraped(node, "12245678")
		s.relayed(map[string]string{"job": "node"}, "1234")
		s.Site += "-new"
		s.refused("--alike distinct")
		s.Relay.Names.Alike = naming.Distinct
		s.copy()
		s.shows("jobs", "", "12245678")
	},
	"port-and-name-changed-before-the-range": func(s *story) {
		s.scraped(`job="node",instance="HOST:9101"`, "11")
		s.scraped(node, "  11")
		s.scraped(`job="node",instance="HOST.example.org:9100"`, "    222222")
		s.From = at(6)
		s.copy()
		s.shows("jobs", "", "0000002222")
	},
	"target-that-resumes-before-its-term": func(s *story) {
		s.scraped(node+`,rack="x"`, "111")
		s.To = at(3)
		s.copyOf("jobs")
		s.scraped(node+`,rack="y"`, "   222222")
		relabelled := &client.Target{Labels: map[string]string{"job": "node", "instance": s.Site + ":9100", "rack": "y"}, Profile: s.Relay.Series.Profile(nil)}
		s.change(client.Machine{Streams: map[string]client.Stream{"target/node": {End: new(at(3))}}})
		resumed := client.Stream{Period: period, Hold: interval * 3 / 2, Since: new(at(3)), GivenUp: new(at(9)), Target: relabelled}
		s.change(client.Machine{Term: 2, Since: new(at(6)), Streams: map[string]client.Stream{"target/node": resumed}})
		s.To = model.MaxTime
		s.copyOf("jobs", "other")
		s.shows("jobs", "", "111222222")
		s.shows("other", `rack="y"`, "000111111")
	},
	"moved-away": func(s *story) {
		s.scraped(neighbour, "11111111")
		s.scraped(node, "222222")
		s.To = at(2)
		s.copy()
		s.change(client.Machine{Term: 2, Since: new(at(4) - 1000), Site: "elsewhere"})
		s.To = model.MaxTime
		s.copy()
		s.shows("jobs", "", "33331111")
	},
	"earlier-labels-in-an-ended-term": func(s *story) {
		s.scraped(node+`,rack="x"`, "111")
		s.scraped(node+`,rack="y"`, "   22222")
		s.From = at(6)
		s.copy()
		s.change(client.Machine{Term: 2, Since: new(at(20))})
		s.From = 0
		s.copy()
		s.shows("jobs", "", "11122222")
	},
	"ended-target-runs-again": func(s *story) {
		s.scraped(neighbour, "1111111111")
		s.scraped(node, "22FFFF2222")
		s.To = at(2)
		s.copy()
		s.change(client.Machine{Streams: map[string]client.Stream{"target/node": {End: new(at(2))}}})
		s.To = model.MaxTime
		for range 2 {
			s.copy()
			s.shows("jobs", "", "33??11???")
		}
	},
	"ended-stream-runs-again": func(s *story) {
		s.rules("jobs")
		s.scraped(neighbour, "1111111111")
		s.scraped(node, "22FFFF2222")
		s.To = at(2)
		s.copy()
		s.change(client.Machine{Streams: map[string]client.Stream{"jobs": {End: new(at(2))}}})
		s.To = model.MaxTime
		for range 2 {
			s.copy()
			s.shows("jobs", "", "33??11???")
		}
	},
	"one-machine-is-refused": func(s *story) {
		s.change(client.Machine{Site: s.Site, Start: new(at(10)), Streams: map[string]client.Stream{"jobs": {Period: period, End: new(at(11))}}})
		s.scraped(neighbour, "11111")
		s.scraped(node, "22222")
		for range 2 {
			s.refused(s.Site + " is copied only where it has sources")
			s.shows("jobs", `machine=~"next.*"`, "1111")
			s.shows("jobs", "", "????")
		}
	},
	"faster-than-the-interval": func(s *story) {
		s.Relay.Interval = 2 * interval
		s.scraped(node, "11111111"+strings.Repeat(" ", 20)+"11111111")
		s.copy()
		answer := must(s.archive.Query(s.Context(), client.Query{Metric: "jobs", Match: client.MatchMachines(s.Site), From: begin, To: at(30), Over: "count"}))
		if answer.Missing < 20 {
			s.Errorf("at most %d of the 20 scrapes are said to be missing", answer.Missing)
		}
	},
}

var storiesOfLabels = map[string]func(*story){
	"label-that-only-the-up-has": func(s *story) {
		s.Relay.PassLabels, s.Relay.Series = []string{"rack"}, must(selection.ParseAll([]string{"jobs"}))
		s.series(`up{`+node+`,rack="x"}`, "1111")
		s.series(selection.Count+`{`+node+`,rack="x"}`, "1111")
		s.series(`jobs{`+node+`}`, "2222")
		s.copy()
		s.shows("jobs", `rack="x"`, "2222")
	},
	"label-comes-and-goes": func(s *story) {
		s.rules("jobs")
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(node+`,rack="x"`, "    2222    4444")
		s.scraped(node, "1111    3333")
		s.copy()
		s.shows("jobs", `rack="x"`, "0000222200004444")
	},
	"label-changes-between-copies": func(s *story) {
		s.rules("jobs")
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(node+`,rack="x"`, "1111")
		s.scraped(node+`,rack="y"`, "    2222")
		s.To = at(2)
		s.copy()
		s.To, s.DryRun = model.MaxTime, true
		dry := s.copy()
		s.DryRun = false
		if got := s.copy(); got != dry {
			s.Errorf("got %+v, and in the dry run %+v", got, dry)
		}
		s.shows("jobs", `rack="x"`, "11110000")
		s.shows("jobs", `rack="y"`, "00002222")
	},
	"label-is-added-before-the-machine-is-declared": func(s *story) {
		s.rules("jobs")
		s.Relay.PassLabels = []string{"rack"}
		s.declared(s.Site, 10, map[string]string{"rack": "x"})
		s.scraped(node, "1111")
		s.scraped(node+`,rack="x"`, "    2222")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "11112222")
			s.shows("jobs", `rack="x"`, "00002222")
		}
	},
	"label-of-a-machine-that-is-down": func(s *story) {
		s.rules("jobs")
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(neighbour+`,rack="x"`, "1111")
		s.scraped(node+`,rack="x"`, "FFFF")
		s.copy()
		s.shows("jobs", `rack="x"`, "????")
	},
	"history-under-another-name": func(s *story) {
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(node+`,rack="x"`, "1111")
		s.relayed(map[string]string{"job": "node"}, "    1111")
		s.copy()
		q := client.Query{Metric: "jobs", Match: client.MatchMachines(s.Site), From: begin, To: at(8)}
		both := fmt.Sprintf(`machine=~"%s(@.*)?"`, s.Site)
		_, errQuery := s.archive.Query(s.Context(), q)
		_, errExpression := s.archive.Evaluate(s.Context(), client.Expression{Expr: "jobs" + q.Match, Time: at(2)})
		for _, err := range []error{errQuery, errExpression} {
			if err == nil || !strings.Contains(err.Error(), both) {
				s.Errorf("a question by the machine's name got %v", err)
			}
		}
		if q.From = at(4); !must(s.archive.Query(s.Context(), q)).Complete {
			s.Error("its own time is not complete")
		}
		s.shows("jobs", both, "11111111")
	},
	"label-of-a-series-is-not-passed": func(s *story) {
		s.Relay.PassLabels = []string{"account"}
		s.relayed(map[string]string{"job": "node"}, "2222")
		s.scraped(node, "2222")
		s.copy()
		s.shows("jobs", "", "2222")
	},
	"several-sites": func(s *story) {
		s.scraped(node+`,site="HOST"`, "1111")
		s.scraped(neighbour+`,site="troon"`, "2222")
		s.refused("--one-site")
		s.copyOf(fmt.Sprintf(`jobs{site=%q}`, s.Site))
		s.shows("jobs", "", "1111")
		s.Relay.OneSite = true
		s.copyOf("jobs")
		s.shows("jobs", "", "3333")
	},
	"several-sites-of-a-stream": func(s *story) {
		s.rules("jobs")
		s.series(`jobs{site="ayr",`+node+"}", "1111")
		s.series(`jobs{site="troon",`+neighbour+"}", "2222")
		s.refused("--one-site")
	},
	"several-sites-without-an-up": func(s *story) {
		s.series(`jobs{site="ayr",`+node+"}", "1111")
		s.series(`jobs{site="troon",`+neighbour+"}", "2222")
		s.refused("--one-site")
	},
	"an-exporters-own-sites": func(s *story) {
		s.KeptAll = true
		s.series(`up{`+node+"}", " 1111")
		s.series(`jobs{site="a.example",`+node+"}", "11111")
		s.series(`jobs{site="b.example",`+node+"}", "22222")
		s.copy()
		s.shows("jobs", "", "?3333")
	},
	"wrong-label-is-mended": func(s *story) {
		s.rules("jobs")
		s.scraped(node+`,rack="x"`, "1111")
		s.scraped(node+`,rack="y"`, "    22222222222222")
		s.Labels = map[string]string{"rack": "x"}
		s.copy()
		s.Labels, s.Relay.PassLabels = nil, []string{"rack"}
		s.refused("lacuna machines void " + s.Site + " --from " + spell(at(4)) + " --to " + spell(at(17)+period))
		s.shows("jobs", `rack="y"`, "0000????")
		must(s.archive.Void(s.Context(), client.Void{Match: client.MatchMachines(s.Site), From: at(4), To: at(17) + period, Reason: "x"}))
		s.copy()
		s.shows("jobs", `rack="x"`, "11110000")
		s.shows("jobs", `rack="y"`, "00002222")
	},
	"oldest-part-first-beside-a-relay": func(s *story) {
		s.scraped(node+`,rack="x"`, "1111")
		s.scraped(node+`,rack="y"`, "    22222222")
		s.relayed(map[string]string{"job": "node", "rack": "y"}, "        2222")
		s.To = at(2)
		s.copy()
		s.From, s.To = at(2), model.MaxTime
		s.copy()
		s.shows("jobs", "", "111122222222")
	},
}

var storiesOfSeries = map[string]func(*story){
	"series-lose-a-label-between-copies": func(s *story) {
		s.KeptAll = true
		s.series(`up{rack="x",`+node+`}`, "11111111")
		s.series(`jobs{rack="x",`+node+`}`, "1111x")
		s.To = at(2)
		s.copy()
		s.series(`jobs{`+node+`}`, "    2222")
		s.To = model.MaxTime
		s.copy()
		s.shows("jobs", `rack="x"`, "11110000")
		s.shows("jobs", `rack=""`, "00002222")
	},
	"series-lack-a-label-of-the-relays-target": func(s *story) {
		s.KeptAll = true
		s.relayed(map[string]string{"job": "node", "rack": "x"}, "11")
		must(s.archive.Write(s.Context(), &client.Write{Marks: []client.Mark{{Machine: s.Site, Metric: "target/node", Epoch: at(20), Through: at(21)}}}))
		s.series(`up{rack="x",`+node+`}`, "11111111")
		s.series(`jobs{account="a",rack="x",`+node+`}`, "1111x")
		s.series(`jobs{`+node+`}`, "    2222")
		s.copy()
		s.shows("jobs", `rack="x"`, "1111????")
		s.shows("jobs", `rack=""`, "0000????")
	},
	"first-samples-are-lost": func(s *story) {
		s.rules("jobs")
		s.scraped(neighbour, "11111111")
		s.scraped(node, "00SSSS22")
		s.copy()
		s.shows("jobs", "", "11????33")
	},
	"all-samples-are-lost": func(s *story) {
		s.rules("jobs")
		s.scraped(neighbour, "1111111111")
		s.scraped(node, "00SS000000")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "11????1111")
		}
	},
	"stream-begins-later": func(s *story) {
		s.rules("jobs")
		s.scraped(neighbour, "1111111111")
		s.scraped(node, "0F00FF2222")
		s.copy()
		s.shows("jobs", "", "1111??3333")
	},
	"series-lack-a-label-of-their-up": func(s *story) {
		s.KeptAll = true
		s.series(`up{`+node+`}`, "1111")
		s.series(`up{rack="x",`+node+`}`, "    1111")
		s.series(`up{rack="y",`+node+`}`, "        1111")
		s.series(`jobs{`+node+`}`, "123456789123")
		s.copy()
		s.shows("jobs", `rack=""`, "123456789123")
		s.shows("up", `rack="x"`, "000011110000")
	},
	"own-label-against-that-of-the-up": func(s *story) {
		s.KeptAll, s.Relay.Series = true, must(selection.ParseAll([]string{`jobs{cluster="hpc"}`, `rare{queue="long"}`}))
		s.series(`up{cluster="prod",queue="all",`+node+`}`, "1111")
		s.series(`jobs{cluster="hpc",queue="all",`+node+`}`, "1234")
		s.series(`rare{cluster="hpc",queue="long",`+node+`}`, "  11")
		s.copy()
		s.shows("jobs", "", "1234")
		s.shows("rare", `queue="long"`, "0011")
	},
	"own-label-that-the-up-gains": func(s *story) {
		s.KeptAll = true
		s.series(`up{`+node+`}`, "1111")
		s.series(`up{cluster="prod",`+node+`}`, "    1111")
		s.series(`jobs{cluster="hpc",`+node+`}`, "12345678")
		s.copy()
		s.shows("jobs", `cluster="hpc"`, "12345678")
	},
	"own-label-that-no-selector-names": func(s *story) {
		s.KeptAll = true
		s.series(`up{owner="ops",`+node+`}`, "1111")
		s.series(`jobs{owner="users",`+node+`}`, "1234")
		s.copy()
		s.shows("jobs", `owner="users"`, "1234")
	},
	"targets-that-only-an-odd-label-tells-apart": func(s *story) {
		s.scraped(node+`,"service.name"="a"`, "111111")
		s.offset = 11_000
		s.scraped(node+`,"service.name"="b"`, "222222")
		for range 2 {
			s.copy()
			s.never("jobs", 5, "012456")
		}
	},
	"buckets-of-a-relay-that-scrapes": func(s *story) {
		s.KeptAll, s.Relay.Series = true, must(selection.ParseAll([]string{`wait_bucket{le="1.0"}`, "share"}))
		s.Relay.Exporters = []*scraper.Exporter{{Machine: s.Site, Address: scraper.Address{Job: "node", Instance: s.Site + ":9100"}}}
		for _, series := range []string{`up{`, `wait_count{`, `wait_bucket{le="1",`, `share{quantile="1",`} {
			s.series(series+node+"}", "1111")
		}
		s.copy()
		s.shows("wait_bucket", `le="1.0"`, "1111")
		s.shows("share", `quantile="1"`, "1111")
	},
}
