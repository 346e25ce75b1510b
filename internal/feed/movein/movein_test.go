package movein

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origintest"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// begin is shortly before a midnight.
	begin    = 1_704_067_200_000 - 4*interval
	interval = 30_000
	period   = 5000
)

// story has a site of its own. A picture has a character for each interval.
type story struct {
	*testing.T
	Options
	archive *client.Client
	old     origintest.Archive
	// offset is how long after the beginning of an interval the next samples are.
	offset int64
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func at(step int) int64 { return begin + int64(step)*interval }

// series adds one, whose HOST is the story's machine. A digit is a value, and x a stale marker.
func (s *story) series(text, picture string) {
	labels := must(parser.NewParser(parser.Options{}).ParseMetric(strings.ReplaceAll(text, "HOST", s.Site)))
	for i, c := range picture {
		sample := origin.Sample{Time: at(i) + s.offset, Value: float64(c - '0')}
		if c == 'x' {
			sample.Value = math.Float64frombits(value.StaleNaN)
		}
		if c != ' ' {
			s.old.Add(labels, sample)
		}
	}
}

const node = `job="node",instance="HOST:9100"`

// scraped adds a target's scrapes. A digit is one with so many jobs, and 0 one without that series. F has failed, S has
// lost its jobs, and U has lost its count.
func (s *story) scraped(target, picture string) {
	for metric, as := range map[string]string{
		`up{`: "1111111111011", `other{`: "1111111111x11", `jobs{account="a",`: "x123456789x 1", selection.Count + "{": "122222222202 ",
	} {
		s.series(metric+target+"}", strings.Map(func(c rune) rune { return rune((as + " ")[strings.IndexRune("0123456789FSU ", c)]) }, picture))
	}
}

func (s *story) rules(specs ...string) {
	s.Relay.Series = nil
	for _, spec := range specs {
		s.Relay.Rules = append(s.Relay.Rules, must(relay.ParseRule(spec)))
	}
	s.Relay.Series = relay.Parts(s.Relay.Rules)
}

func (s *story) copy() (all Tally) {
	s.Helper()
	summary, err := Copy(s.Context(), &s.old, s.archive, s.Options)
	if err != nil {
		s.Fatal(err)
	}
	for _, source := range summary.Sources {
		all.Add(source.Tally)
	}
	return all
}

func (s *story) refused(want string) {
	s.Helper()
	if _, err := Copy(s.Context(), &s.old, s.archive, s.Options); err == nil || !strings.Contains(err.Error(), want) {
		s.Fatalf("got %v, want an error with %q", err, want)
	}
}

// slots returns the total of a metric in each slot: its last digit, or ? if it is not known.
func (s *story) slots(metric, match string, steps int) (picture []byte) {
	s.Helper()
	answer, err := s.archive.Query(s.Context(),
		client.Query{Metric: metric, Match: fmt.Sprintf("{site=%q,%s}", s.Site, match), From: begin, To: at(steps), Step: period})
	if err != nil {
		s.Fatal(err)
	}
	for i, total := range answer.Series[0].Observed {
		switch {
		case answer.Series[0].Lower[i] < answer.Series[0].Upper[i]:
			picture = append(picture, '?')
		case math.IsNaN(total):
			picture = append(picture, '0')
		default:
			picture = append(picture, '0'+byte(int(total)%10))
		}
	}
	return picture
}

// shows checks the total in the second slot of each interval. Any other slot that is known must agree with a neighbour.
func (s *story) shows(metric, match, want string) {
	s.Helper()
	slots := s.slots(metric, match, len(want))
	for i, c := range slots {
		step := i * period / interval
		if c != want[step] && (i%6 == 1 || c != '?' && c != want[max(step-1, 0)] && c != want[min(step+1, len(want)-1)]) {
			s.Fatalf("%s{%s} has the slots %s, want %s", metric, match, slots, want)
		}
	}
}

// relayed declares a target as a relay would, and stores a scrape for each digit. Spaces between are a gap.
func (s *story) relayed(labels map[string]string, picture string) {
	s.Helper()
	first := strings.IndexAny(picture, "123456789")
	stream := relay.StreamFor(interval)
	labels["instance"] = s.Site + ":9100"
	stream.Target = &client.Target{Labels: labels, Profile: s.Relay.Series.Profile(labels)}
	must(s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: s.Site, Site: s.Site, Start: new(at(first)), Streams: map[string]client.Stream{"target/node": stream}},
	}}))
	write := client.Write{Marks: []client.Mark{{Machine: s.Site, Metric: "target/node", Seq: int64(len(picture) - first), Through: at(len(picture))}}}
	for i, c := range picture[first:] {
		taken := must(client.NewScrape(client.Sample{Metric: "jobs", Labels: map[string]string{"account": "a"}, Value: client.Float(c - '0')}))
		if c != ' ' {
			write.Runs = append(write.Runs,
				client.Run{Machine: s.Site, Metric: "target/node", Seq: int64(i + 1), Time: at(first+i) + s.offset, Scrapes: client.Scrapes{taken}})
		}
	}
	if err := must(s.archive.Write(s.Context(), &write)).Err(); err != nil {
		s.Fatal(err)
	}
}

func (s *story) change(m client.Machine) {
	m.Name = s.Site
	must(s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}))
}

var stories = map[string]func(*story){
	"holes": func(s *story) {
		s.scraped(node, "1203FF45S6U7   89")
		s.DryRun = true
		dry := s.copy()
		if listing, err := s.archive.Machines(s.Context(), client.MatchMachines(s.Site)); err == nil && len(listing.Machines) > 0 {
			s.Error("a dry run has declared the machine")
		}
		s.DryRun = false
		got := s.copy()
		s.shows("jobs", "", "1203??45?6?7???89?")
		s.shows("up", "", "111100111111???11?")
		if got != dry || got.Copied != 10 || got.Samples != 9 || got.Failed != 2 || got.Short != 1 || got.Uncounted != 1 ||
			got.Due != 16*interval+1 || got.Known < 6*interval || got.Known > 9*interval+1 {
			s.Errorf("got %+v, and in the dry run %+v", got, dry)
		}
		if again := s.copy(); again.Copied != 0 || again.Had != 10 || again.Failed != 2 || again.Short != 1 {
			s.Errorf("the second copy has %+v", again)
		}
	},
	"voided": func(s *story) {
		s.scraped(node, "1234567F89")
		s.To = at(2)
		s.copy()
		void := must(s.archive.Void(s.Context(), client.Void{Match: client.MatchMachines(s.Site), From: at(4), To: at(6), Reason: "x"}))
		s.To = model.MaxTime
		s.refused("kept aside")
		s.shows("jobs", "", "1234007?89")
		must(s.archive.Reverse(s.Context(), client.Reversal{ID: void.Corrections[0].ID}))
		s.shows("jobs", "", "1234567?89")
	},
	"never-up": func(s *story) {
		s.scraped(node, "1111")
		s.scraped(`job="node",instance="dead-HOST:9100"`, "FFFF")
		s.Relay.Rules = []relay.Rule{must(relay.ParseRule("other"))}
		s.copy()
		s.shows("jobs", "", "????")
		s.shows("other", "", "????")
		s.shows("other", `machine!~"dead.*"`, "1111")
	},
	"all-begin-together": func(s *story) {
		s.scraped(node, "1111")
		s.offset = 20_000
		s.scraped(`job="node",instance="late-HOST:9100"`, "2222")
		s.copy()
		s.shows("jobs", "", "?333")
	},
	"lost-ups": func(s *story) {
		s.series(`jobs{account="a",`+node+"}", "11")
		s.scraped(node, "  111111")
		s.offset = 7000
		s.series(`jobs{account="b",`+node+"}", "    5") // its scrape was deduplicated away
		s.copy()
		s.shows("jobs", "", "??11?111")
	},
	"downsampled": func(s *story) {
		s.scraped(node, "1   2   3   4   5")
		s.refused("--interval 2m; if scrapes were dropped or downsampled, give --thinned")
		s.Thinned = true
		s.copy()
		s.shows("jobs", "", "1???2???3???4???5")
	},
	"faster-than-stated": func(s *story) {
		s.Relay.Interval = 2 * interval
		s.scraped(node, "1 111111111 11111111")
		s.copy()
		s.shows("jobs", "", "1?111111111?11111111")
	},
	"kept-all": func(s *story) {
		s.series(`up{`+node+"}", strings.Repeat("1", 60))
		s.series(`jobs{account="a",`+node+"}", strings.Repeat("1", 60))
		s.series(`jobs{account="b",`+node+"}", "22x 2 22")
		s.copy()
		s.shows("jobs", "", strings.Repeat("?", 60))
		s.KeptAll = true
		for range 2 {
			s.copy()
			s.shows("jobs", "", "33113?33"+strings.Repeat("?", 52))
		}
		s.Relay.Series[0].EndsAfter = 3 * interval
		s.copy()
		s.shows("jobs", "", "33113?33"+strings.Repeat("1", 52))
	},
	"no-up": func(s *story) {
		s.series(`jobs{host="HOST",account="a"}`, "123 4")
		s.refused("names no machine")
		s.Relay.MachineLabel = "host"
		s.copy()
		s.shows("jobs", "", "?????")
		s.KeptAll = true
		s.copy()
		s.shows("jobs", "", "123?4")
	},
	"failed-collector": func(s *story) {
		s.Relay.Series = must(selection.ParseAll([]string{"node_load1", "node_bonding_active", "other"}))
		for text, picture := range map[string]string{
			"up{": "1111111111", "other{": "1111111111", "node_load1{": "88x    888", selection.Count + "{": "4433333444",
			`node_scrape_collector_success{collector="loadavg",`: "1100000111", `node_scrape_collector_success{collector="bonding",`: "0000000000",
		} {
			s.series(text+node+"}", picture)
		}
		s.From = at(6) // while it fails
		s.copy()
		s.shows("node_load1", "", "000000?888")
		s.From = 0
		s.copy()
		s.shows("node_load1", "", "88?????888")
		s.shows("node_bonding_active", "", "0000000000")
		s.shows("other", "", "1111111111")
	},
	"zeros-of-a-failed-collector": func(s *story) {
		s.rules("slurm_queue_running")
		s.series("slurm_queue_running{"+node+"}", "880080")
		s.series(`slurm_exporter_collect_error{collector="queue",`+node+"}", "001100")
		s.series(`slurm_exporter_collect_error{collector="gpus",`+node+"}", "111111")
		s.copy()
		s.shows("slurm_queue_running", "", "88??80")
	},
	"own-times": func(s *story) {
		s.series(`up{`+node+"}", "11111111")
		s.series(selection.Count+"{"+node+"}", "11111111")
		s.offset = interval - 7000
		s.series(`jobs{`+node+"}", "1234 56")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "?1234?56")
		}
	},
	"recording-rule": func(s *story) {
		s.Relay.Series = must(selection.ParseAll([]string{`{__name__=~"jobs.*"}`}))
		s.scraped(node, "111111")
		s.offset = 700
		s.series(`jobs:sum{`+node+"}", "111111")
		s.series(`jobs:daily{`+node+"}", "  1")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "111111")
			s.shows("jobs:sum", "", "??????")
			s.shows("jobs:daily", "", "??????")
		}
	},
	"twins": func(s *story) {
		s.scraped(node+`,replica="a"`, "2222F22   22222222  2")
		s.offset = 12_000
		s.scraped(node+`,replica="b"`, "2222222222222       2")
		s.copy()
		s.shows("jobs", "", "222222222222222222??2")
	},
	"side-by-side": func(s *story) {
		s.scraped(node+`,module="a"`, "1111  1111")
		s.offset = 2000
		s.scraped(node+`,module="b"`, "2222  2222")
		s.scraped(`job="node",instance="HOST:9101"`, "4444  4444")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "7777??7777")
		}
	},
	"labels-change": func(s *story) {
		s.scraped(node+`,rack="x"`, "1111      111")
		s.scraped(node+`,rack="y"`, "    2222")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "11112222??111")
			s.shows("up", "", "11111111??111")
			s.shows("jobs", `rack="x"`, "1111000000111")
			s.shows("jobs", `rack="y"`, "00002222??000")
		}
	},
	"labels-change-between-copies": func(s *story) {
		s.scraped(node+`,rack="x"`, "1111")
		s.To = at(2)
		s.copy()
		s.scraped(node+`,rack="y"`, "    2222")
		s.To = model.MaxTime
		s.copy()
		s.shows("jobs", "", "11112222")
		s.shows("jobs", `rack="y"`, "00002222")
	},
	"passed-labels": func(s *story) {
		s.Relay.PassLabels, s.Relay.Rules = []string{"rack"}, []relay.Rule{must(relay.ParseRule("other"))}
		s.scraped(node+`,rack="x"`, "1111")
		s.scraped(node+`,rack="y"`, "    2222")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "11112222")
			s.shows("other", `rack="x"`, "11110000")
			s.shows("other", `rack="y"`, "00001111")
		}
	},
	"passed-label-of-a-listed-machine": func(s *story) {
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(node+`,rack="x"`, "1111")
		s.relayed(map[string]string{"job": "node"}, "    1111")
		s.copy()
		s.shows("jobs", "", "11111111")
		s.shows("jobs", fmt.Sprintf(`history_of=%q,rack="x"`, s.Site), "11110000")
	},
	"in-pieces": func(s *story) {
		s.scraped(node, "123456789")
		s.From = at(6)
		s.copy()
		s.From, s.To = 0, at(3)
		s.copy()
		s.shows("jobs", "", "123???789")
		s.From, s.To = 0, model.MaxTime
		if got := s.copy(); got.Copied != 3 || got.Had != 6 || got.Known != got.Due {
			s.Errorf("got %+v", got)
		}
		if slots := string(s.slots("jobs", "", 8)); strings.Contains(slots, "?") {
			s.Errorf("the slots are %s", slots)
		}
	},
	"after-a-relay": func(s *story) {
		s.scraped(node, "123456789")
		s.relayed(map[string]string{"job": "node"}, "   456")
		if got := s.copy(); got.Copied != 3 || got.Had != 3 || got.Yielded != 3 {
			s.Errorf("got %+v", got)
		}
		s.shows("jobs", "", "123456???")
		// The relay goes on, and has lost the rest.
		later := client.Mark{Machine: s.Site, Metric: "target/node", Epoch: at(20), Through: at(21)}
		if err := must(s.archive.Write(s.Context(), &client.Write{Marks: []client.Mark{later}})).Err(); err != nil {
			s.Fatal(err)
		}
		s.copy()
		s.shows("jobs", "", "123456789")
		listed := must(s.archive.Machines(s.Context(), client.MatchMachines(s.Site))).Machines[0].Streams["target/node"]
		if listed.GivenUp == nil || *listed.GivenUp < at(9) || *listed.GivenUp >= at(20) {
			s.Errorf("a relay cannot tell what was copied from %+v", listed)
		}
	},
	"outage-before-a-term": func(s *story) {
		s.scraped(node, "12345678")
		s.relayed(map[string]string{"job": "node"}, "123")
		s.change(client.Machine{Term: 2, Since: new(at(6))})
		s.copy()
		s.shows("jobs", "", "123?????")
		last := must(client.NewScrape(client.Sample{Metric: "jobs", Labels: map[string]string{"account": "a"}, Value: 8}))
		later := client.Run{Machine: s.Site, Metric: "target/node", Epoch: at(7), Seq: 1, Time: at(7) + s.offset, Scrapes: client.Scrapes{last}}
		must(s.archive.Write(s.Context(), &client.Write{Runs: []client.Run{later}}))
		s.copy()
		s.shows("jobs", "", "1234567")
	},
	"half-saved-write": func(s *story) {
		s.scraped(node, strings.Repeat("12345", 9))
		s.relayed(map[string]string{"job": "node"}, "12345"+strings.Repeat(" ", 30)+"1234512345")
		s.copy()
		s.shows("jobs", "", strings.Repeat("12345", 9))
	},
	"backlog-of-a-relay-that-scrapes": func(s *story) {
		s.scraped(node, "2222222")
		s.offset = 3000
		s.relayed(map[string]string{"job": "node"}, "  2  22")
		if got := s.copy(); got.InGaps != 2 || got.Known != got.Due {
			s.Errorf("got %+v", got)
		}
		s.shows("jobs", `account="a"`, "22???22")
	},
	"after-a-relay-that-scrapes": func(s *story) {
		s.scraped(node, "222222222")
		s.offset = 11_000
		s.relayed(map[string]string{"job": "node"}, "   222")
		if got := s.copy(); got.Copied != 3 {
			s.Errorf("got %+v", got)
		}
		s.shows("jobs", "", "222222???")
	},
	"after-a-relay-with-other-labels": func(s *story) {
		s.scraped(node, "22222222")
		s.relayed(map[string]string{"job": "node", "cluster": "c"}, "    2222")
		for range 2 {
			if got := s.copy(); got.LeftOut != 4 {
				s.Errorf("got %+v", got)
			}
			s.shows("jobs", "", "22222222")
		}
	},
	"after-a-relay-with-another-job": func(s *story) {
		s.scraped(node, "22222222")
		s.relayed(map[string]string{"job": "machines"}, "    2222")
		s.refused("--alike same")
		s.Relay.Names.Alike = naming.Same
		s.copy()
		s.shows("jobs", "", "22222222")
	},
	"stream-of-an-earlier-relay": func(s *story) {
		s.scraped(node, "12345678")
		s.Relay.Series = must(selection.ParseAll([]string{"jobs", "other"}))
		must(s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
			{Name: s.Site, Term: 1, Site: s.Site, Start: new(at(3)), Streams: map[string]client.Stream{"jobs": {Period: period, End: new(at(5))}}},
			{Name: s.Site, Term: 2, Since: new(at(5)), Streams: map[string]client.Stream{"load": {Period: period}}},
		}}))
		for range 2 {
			s.copy()
			s.shows("jobs", "", "?????678")
			s.shows("other", "", "11111111")
		}
	},
	"stream-whose-metric-a-target-has": func(s *story) {
		s.scraped(node, "123456")
		s.relayed(map[string]string{"job": "node"}, "   456")
		s.Relay.Rules = []relay.Rule{must(relay.ParseRule("jobs"))}
		s.copy()
		s.shows("jobs", "", "123456")
	},
	"stream-before-a-target-that-is-not-copied": func(s *story) {
		s.scraped(node, "123456")
		s.relayed(map[string]string{"job": "node"}, "   666")
		s.rules("jobs")
		for range 2 {
			s.copy()
			s.shows("jobs", "", "?????6")
		}
	},
	"wider-selectors": func(s *story) {
		s.scraped(node, "222222")
		s.scraped(`job="node",instance="new-HOST:9100"`, "222222")
		s.relayed(map[string]string{"job": "node"}, "   222")
		s.Relay.Series = must(selection.ParseAll([]string{`{__name__=~"jobs|oth.*"}`}))
		for _, s.To = range []int64{at(20), model.MaxTime} {
			s.copy()
			s.shows("jobs", "", "444444")
			s.shows("other", "", "22222")
		}
		if streams := must(s.archive.Machines(s.Context(), client.MatchMachines(s.Site))).Machines[0].Streams; len(streams) != 2 {
			s.Errorf("got %+v", streams)
		}
	},
	"labels-change-before-their-term": func(s *story) {
		s.scraped(node+`,rack="x"`, "111")
		s.To = at(3)
		s.copy()
		s.scraped(node+`,rack="y"`, "   222222")
		later := client.Stream{Target: &client.Target{Labels: map[string]string{"job": "node", "instance": s.Site + ":9100", "rack": "y"}}}
		s.change(client.Machine{Term: 2, Since: new(at(6)), Streams: map[string]client.Stream{"target/node": later, "target/node/up": later}})
		s.To = model.MaxTime
		for range 2 {
			s.copy()
			s.shows("jobs", `rack="y"`, "000???")
			s.shows("up", `rack="y"`, "000???")
		}
	},
	"retired-machine": func(s *story) {
		s.Relay.Series, s.Relay.Rules = s.Relay.Series[:1], []relay.Rule{must(relay.ParseRule("other"))}
		s.scraped(node, "12FFFF34FFFF56FFFF")
		for _, end := range []int{2, 8, 14} {
			s.To = at(end + 4)
			s.copy()
			s.change(client.Machine{End: new(at(end))})
		}
		s.copy()
		s.shows("jobs", "", "12??0034??0056??00")
		s.shows("other", "", "11??0011??0011??00")
	},
	"time-between-terms": func(s *story) {
		s.scraped(node, "12   456")
		s.To = at(2)
		s.copy()
		s.change(client.Machine{End: new(at(2))})
		s.change(client.Machine{Term: 2, Since: new(at(8))})
		must(s.archive.Write(s.Context(), &client.Write{Marks: []client.Mark{{Machine: s.Site, Metric: "target/node", Epoch: at(8), Through: at(9)}}}))
		s.To = model.MaxTime
		s.copy()
		s.shows("jobs", "", "12??0456")
	},
	"address-of-a-scraped-machine": func(s *story) {
		s.scraped(`job="node",instance="localhost:9100"`, "222222")
		s.relayed(map[string]string{"job": "node"}, "   222")
		s.refused(`--machine-name "localhost=` + s.Site)
		s.Relay.Names.Names = map[string]string{"localhost": s.Site}
		s.copy()
		s.shows("jobs", "", "222222")
	},
	"name-of-another-site": func(s *story) {
		must(s.archive.Declare(s.Context(), client.Declaration{Machines: []client.Machine{
			{Name: s.Site, Site: "elsewhere", Streams: map[string]client.Stream{"load": {Period: period}}},
		}}))
		s.scraped(node, "123")
		s.copy()
		s.shows("jobs", fmt.Sprintf(`machine="%s@%[1]s",shared_name=%[1]q`, s.Site), "123")
	},
	"plain-stream": func(s *story) {
		s.rules("load,as=busy,min=0")
		s.series(`load{disk="a",`+node+"}", "12x3 45555x")
		s.series(`load{disk="b",`+node+"}", "       11x 77")
		s.copy()
		s.shows("busy", "", "12?3?45??5?77")
	},
	"sum": func(s *story) {
		s.rules("sum(jobs),as=running")
		s.scraped(node, "12F3S40555555")
		s.offset = 120
		s.scraped(`job="gpu",instance="HOST:9400"`, "0000000011F 0")
		s.copy()
		s.shows("running", "", "12?3?4?566??5")
		s.shows("running_parts", `job="node"`, "12?3?40555555")
		_, err := s.archive.Query(s.Context(), client.Query{Metric: "running", Match: `{job="gpu"}`, From: begin, To: at(1)})
		if err == nil || !strings.Contains(err.Error(), "sum") {
			s.Errorf("a question about a label of the parts got %v", err)
		}
	},
	"flood": func(s *story) {
		s.KeptAll = true
		s.scraped(node, "1234")
		for id := range client.DefaultQuota {
			s.series(fmt.Sprintf(`jobs{id="%d",%s}`, id, node), " 0x")
		}
		s.refused("are not all copied")
		s.shows("jobs", "", "1?34")
	},
	"ranges": func(s *story) {
		s.refused("has nothing that is selected")
		s.scraped(node, "123")
		s.From = begin - 3*model.Day
		s.refused("may be beyond its retention: give --from 2023-12-31T23:58:00.1Z")
	},
	"interruptions": func(s *story) {
		random, picture := rand.New(rand.NewPCG(1, 2)), []byte("1")
		for range 120 {
			picture = append(picture, "0123456789123456789FS "[random.IntN(22)])
		}
		s.scraped(node, string(picture))
		for cut := 1; ; cut++ {
			ctx, cancel := context.WithCancel(s.Context())
			_, err := Copy(ctx, &cutOff{&s.old, cut, cancel}, s.archive, s.Options)
			if cancel(); err == nil {
				break
			}
			cut += cut / 3
		}
		s.shows("jobs", "", strings.NewReplacer("F", "?", "S", "?", " ", "?").Replace(string(picture)))
		if again := s.copy(); again.Copied != 0 {
			s.Errorf("got %+v", again)
		}
	},
}

// cutOff ends a copy of one exporter after some reads.
type cutOff struct {
	Origin
	reads int
	end   func()
}

func (c *cutOff) Read(ctx context.Context, selector origin.Selector, span model.Span, visit func(*origin.Series) error) error {
	if c.reads--; c.reads == 0 {
		defer c.end()
	}
	return c.Origin.Read(ctx, selector, span, visit)
}

func newStory(t *testing.T, archive *client.Client, site string) *story {
	return &story{T: t, archive: archive, offset: 100, Options: Options{
		Site: site, To: model.MaxTime, Progress: func(string, int64) func(int64) { return func(int64) {} },
		Relay: relay.Config{
			Series: must(selection.ParseAll([]string{"jobs,min=0", "up"})), MachineLabel: "instance", Unnamed: "unnamed", Interval: interval,
		},
	}}
}

func TestStories(t *testing.T) {
	t.Parallel()
	tellAll(t, stories)
}

func tellAll(t *testing.T, stories map[string]func(*story)) {
	archive := nodetest.Start(t, 3).Client()
	for name, tell := range stories {
		for _, samples := range []int{1, usualWindow} {
			site := fmt.Sprint(name, "-", samples)
			t.Run(site, func(t *testing.T) {
				t.Parallel()
				s := newStory(t, archive, site)
				s.windowSamples = samples
				tell(s)
			})
		}
	}
}

func TestTimeBeyondTheRetentionIsRefused(t *testing.T) {
	t.Parallel()
	s := newStory(t, nodetest.Start(t, 3).Client(), "ayr")
	if err := s.archive.SetRetention(t.Context(), wire.RetentionChange{Retention: "30d", Confirm: true}); err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "a horizon", func() bool { return must(s.archive.CurrentCluster(t.Context())).Horizon > begin })
	s.scraped(node, "123")
	s.refused("the old archive begins at 2023-12-31")
	s.From = begin
	s.refused("lacuna retention set")
}

func TestAWriteTokenIsToldWhatItLacks(t *testing.T) {
	t.Parallel()
	s := newStory(t, feedtest.StartSecured(t).Writer, "ayr")
	s.scraped(node, "123")
	s.refused("takes an administrator's token")
}
