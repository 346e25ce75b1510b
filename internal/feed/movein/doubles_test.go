package movein

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// addUnseen stores an addition as a restore would, or a copy that has not seen the present listing. Its jobs count from 1 in the first step.
func (s *story) addUnseen(from, to int, metrics ...string) {
	stream, name := relay.StreamFor(interval), timedName("target/node"+wire.AddedInfix, at(to))
	stream.Start, stream.End = new(at(from)), new(at(to)+period)
	stream.Target = &client.Target{Labels: map[string]string{"job": "node", "instance": s.Site + ":9100"}}
	for _, metric := range metrics {
		stream.Target.Profile = append(stream.Target.Profile, client.Rule{Metric: metric})
	}
	s.change(client.Machine{Streams: map[string]client.Stream{name: stream}})
	run := client.Run{Machine: s.Site, Metric: name, Epoch: at(from), Seq: 1}
	for step := from; step < to; step++ {
		var samples []client.Sample
		for _, metric := range metrics {
			samples = append(samples, client.Sample{Metric: metric, Labels: map[string]string{"account": "a"}, Value: client.Float(step + 1)})
		}
		run.Times, run.Scrapes = append(run.Times, at(step)+s.offset), append(run.Scrapes, must(client.NewScrape(samples...)))
	}
	run.Times, run.Scrapes = append(run.Times, at(to)), append(run.Scrapes, must(client.NewScrape()))
	if err := must(s.archive.Write(s.Context(), &client.Write{Runs: []client.Run{run}})).Err(); err != nil {
		s.Fatal(err)
	}
}

func TestAdditionsThatOverlapCountOnce(t *testing.T) {
	t.Parallel()
	all := map[string]func(*story){}
	for _, steps := range [][2]int{{0, 9}, {0, 4}, {3, 6}, {3, 9}} {
		all[fmt.Sprintf("from%dto%d", steps[0], steps[1])] = func(s *story) {
			s.scraped(node, "123456789")
			s.copyOf("other")
			s.addUnseen(0, 8, "jobs")
			s.addUnseen(steps[0], steps[1], "jobs", "slots")
			s.shows("jobs", "", "12345678")
			s.shows("slots", "", (strings.Repeat("0", steps[0]) + "123456789"[steps[0]:steps[1]] + "0000")[:8])
			got := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("sum_over_time(jobs{site=%q}[1h])", s.Site), Time: at(7) + period}))
			if len(got.Series) != 1 || got.Series[0].Lower[0] != 36 || got.Series[0].Upper[0] != 36 {
				s.Errorf("the samples come to %+v", got.Series)
			}
		}
	}
	tellAll(t, all)
}

func TestAMachineDoesNotCountBesideItsHistory(t *testing.T) {
	t.Parallel()
	all := map[string]func(*story){"label-that-came-back": func(s *story) {
		s.scraped(node+`,rack="x"`, "111   333")
		s.scraped(node+`,rack="y"`, "   222")
		s.copy()
		reachBack := client.Machine{Name: s.Site, Streams: map[string]client.Stream{"target/node": {History: new(at(0))}}}
		if _, err := s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{reachBack}}); !client.HasCode(err, client.CodeConflict) {
			s.Fatalf("reaching back gave %v", err)
		}
	}}
	all["voided-for-all-time"] = func(s *story) {
		s.Relay.PassLabels = []string{"rack"}
		s.scraped(node+`,rack="x"`, "1111")
		s.scraped(node+`,rack="y"`, "    22222222")
		s.scraped(`job="node",instance="other-HOST:9100"`, "444444444444")
		s.From = at(8)
		s.copy()
		must(s.archive.Void(s.Context(), client.Void{Match: client.MatchMachines(s.Site), Reason: "a test machine"}))
		s.From = 0
		s.refused("kept aside")
		s.shows("jobs", "", "444444444444")
	}
	for kind, source := range map[string]string{"stream": "jobs", "target": "target/node"} {
		all[kind] = func(s *story) {
			if s.Relay.PassLabels = []string{"rack"}; kind == "stream" {
				s.rules("jobs")
			}
			s.scraped(node+`,rack="x"`, "1111")
			s.scraped(node+`,rack="y"`, "    22222222")
			s.From = at(8)
			s.copy()
			s.From = 0
			part := must(Copy(s.Context(), &s.old, s.archive, s.Options)).Parts[0].Machine
			reachBack := client.Declaration{Backdate: true, Machines: []client.Machine{{Name: s.Site, Streams: map[string]client.Stream{source: {History: new(at(0))}}}}}
			if _, err := s.archive.Declare(s.Context(), reachBack); !client.HasCode(err, client.CodeConflict) || !strings.Contains(err.Error(), "void "+part) {
				s.Fatalf("reaching back gave %v", err)
			}
			void := must(s.archive.Void(s.Context(), client.Void{Match: client.MatchMachines(part), To: model.MaxTime, Reason: "doubled"}))
			must(s.archive.Declare(s.Context(), reachBack))
			if _, err := s.archive.Reverse(s.Context(), client.Reversal{ID: void.Corrections[0].ID}); !client.HasCode(err, client.CodeConflict) {
				s.Fatalf("the reversal gave %v", err)
			}
		}
	}
	tellAll(t, all)
}
