package promapi_test

import (
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file compares the drawn expressions on series with Prometheus's engine in further settings.

func TestALookbackOnSeriesGivesWhatPrometheusDoes(t *testing.T) {
	t.Parallel()
	a := startScraped(t, whole())
	a.fill(t)
	var world []*source
	add := func(s source, scraped []int64) {
		s.level = nil
		for _, at := range scraped {
			p := promql.FPoint{T: at, F: math.Float64frombits(value.StaleNaN)}
			if i, has := slices.BinarySearch(s.times, at); has {
				p.F = s.values[i]
			}
			s.level = append(s.level, p)
		}
		world = append(world, &s)
	}
	for _, s := range a.sources {
		add(*s, s.times)
	}
	for _, x := range a.exporters {
		for _, s := range x.sources() {
			add(*s, x.run(t, 0, len(x.scrapes)).Times)
		}
	}
	for _, expr := range onSeries(rand.New(rand.NewPCG(17, 18))) {
		truth, _, refusal := prometheusOn(t, world, expr, acrossHoles)
		if refusal != nil {
			continue
		}
		answer, _ := ask(t, a.API, expr, acrossHoles, v1.WithLookbackDelta(5*time.Minute))
		got := pointsOf(answer)
		for at, want := range truth {
			v, isExact := got[at]
			lower, isBounded := got[point{at.series, "lower", at.time}] // where rounding could decide
			if isExact && v != want && !(math.IsNaN(v) && math.IsNaN(want)) && !(math.Abs(v-want) <= 1000*tolerance(want)) ||
				!isExact && (!isBounded || want < lower-tolerance(want) || want > got[point{at.series, "upper", at.time}]+tolerance(want)) {
				t.Fatalf("%s: %v is %v (exact: %t), and Prometheus has %v", expr, at, v, isExact, want)
			}
		}
		for at, v := range got {
			if _, has := truth[at]; !has && at.variant == "" {
				t.Fatalf("%s: %v is %v, and Prometheus has no such point", expr, at, v)
			}
		}
	}
}

// A machine gets a label that one of its series has had all along.
func TestSeriesOfATermThatAddsALabelGiveWhatPrometheusDoes(t *testing.T) {
	t.Parallel()
	all, seam := whole(), begin.Add(50*time.Minute).UnixMilli()
	a := startScraped(t, nil)
	maps.Copy(all[2].machine.Streams, all[3].machine.Streams)
	a.declareAll(t, all[0].machine, all[1].machine, all[2].machine)
	a.declareAll(t, wire.Machine{Name: all[2].machine.Name, Term: 2, Since: &seam, Labels: map[string]string{"rack": "r1"}})
	for _, x := range all[2:] {
		x.scrapes[(seam-begin.UnixMilli())/period-firstScrape].time = seam // from which it counts
	}
	a.exporters = all
	a.sendScrapes(t)
	a.fill(t)
	for _, s := range slices.Concat(all[2].scrapes, all[3].scrapes) {
		for i := 0; i < len(s.samples) && s.time >= seam; i++ {
			pairs := []string{"rack", "r1"}
			for name, v := range s.samples[i].Series.Labels() {
				if name != "rack" {
					pairs = append(pairs, name, v)
				}
			}
			s.samples[i].Series = seriesOf(s.samples[i].Series.Metric(), pairs...)
		}
	}
	truth := a.truth()
	for _, expr := range onSeries(rand.New(rand.NewPCG(19, 20))) {
		a.checkWorlds(t, expr, truth)
	}
}

func TestBoundsOnSealedSeriesHoldWhatPrometheusGives(t *testing.T) {
	t.Parallel()
	var folders []string
	a := startScraped(t, exporters(rand.New(rand.NewPCG(7, 8))), func(cfg *node.Config) {
		cfg.TidyEvery, cfg.SealAtOnce, folders = 200*time.Millisecond, true, append(folders, cfg.Dir)
	})
	a.fill(t)
	waittest.Eventually(t, "volumes on all nodes", func() bool {
		return !slices.ContainsFunc(folders, func(folder string) bool {
			lacks := true
			_ = filepath.WalkDir(folder, func(path string, _ fs.DirEntry, _ error) error {
				lacks = lacks && !strings.HasPrefix(filepath.Base(path), "index-")
				return nil
			})
			return lacks
		})
	})
	truth := a.truth()
	for _, expr := range onSeries(rand.New(rand.NewPCG(21, 22))) {
		a.checkWorlds(t, expr, truth)
	}
}
