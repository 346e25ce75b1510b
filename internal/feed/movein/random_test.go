package movein

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origintest"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	histories = flag.Int("histories", 60, "how many random histories are copied")
	varied    = flag.Int("varied", 24, "how many more are, in which series differ from their up and copies add metrics")
	firstSeed = flag.Int("first", 0, "the seed of the first of each")
)

const (
	historySteps = 64
	// blur is for how long a change may go unseen: a scrape may be late by an interval, and its reading stands for a hold.
	blur = interval * 5 / 2
)

// host is the truth about a machine. Its value never changes, so that twins agree on it.
type host struct {
	name  string
	value float64
	// It runs from born on, except while off. racks has its label in each step.
	born  int64
	off   model.Span
	racks []string
	// pictures has what each twin kept of each step: 1 for a whole scrape, F for a failed one, and S for a short one.
	pictures [2][]byte
	// An administrator tries to say that it moved at some time, and has done so if hasMoved.
	moves    int64
	hasMoved bool
	// Its up has the label pool, which its series lack while it is bare. If it has several pools, each is a target with a share of its value.
	pools []string
	bare  model.Span
	// rareFrom is when its metric rare begins, which has a cluster of its own.
	rareFrom int64
}

func (h *host) runs(t int64) bool { return t >= h.born && !h.off.Contains(t) }

func (h *host) rackAt(t int64) string { return h.racks[min(max(t-begin, 0)/interval, historySteps-1)] }

// past is a site whose twins have scraped some hosts. If it isWhole, they have missed nothing, and nobody interferes.
type past struct {
	*rand.Rand
	site                    string
	isWhole, isAdministered bool
	hosts                   []*host
	// If it isVaried, series differ from their up in their labels, and later copies add metrics. They may all lackRack.
	// If it grows, its parts come in order, and the old archive has nothing after each.
	isVaried, lacksRack, grows bool
}

// newVariedPast returns one whose seed is negative.
func newVariedPast(seed int) *past {
	p := newPast(seed)
	p.isVaried, p.lacksRack, p.grows = true, p.IntN(4) == 0, p.IntN(2) == 0
	for i, h := range p.hosts {
		h.pools, h.rareFrom = []string{"p"}, max(at(8*p.IntN(6)), p.hosts[0].rareFrom)
		if step := 8 * p.IntN(7); i > 0 && p.IntN(2) == 0 {
			h.bare = model.Span{From: at(step), To: at(step + 8 + 8*p.IntN(8))}
			for _, picture := range h.pictures { // both twins see it
				copy(picture[step:], "11")
			}
		} else if i == 0 && p.IntN(3) == 0 {
			h.pools, h.racks = []string{"p", "q"}, slices.Repeat(h.racks[:1], historySteps)
		}
	}
	return p
}

func newPast(seed int) *past {
	p := &past{Rand: rand.New(rand.NewPCG(uint64(seed), 56)), site: fmt.Sprint("past", seed), isWhole: seed%4 == 0}
	for i := range 3 {
		h := &host{name: fmt.Sprint(p.site, "-", i), value: float64(int(1) << i), born: begin, pools: []string{""}}
		rack := "x"
		for step := range historySteps { // changes come in every eighth step, and both twins see the next two
			if step%8 == 0 && p.IntN(4) == 0 {
				rack = []string{"", "x", "y", "z"}[p.IntN(4)]
			}
			h.racks = append(h.racks, rack)
		}
		for twin := range h.pictures {
			h.pictures[twin] = bytes.Repeat([]byte("1"), historySteps)
		}
		if i > 0 {
			p.disturb(h)
		}
		p.hosts = append(p.hosts, h)
	}
	return p
}

func (p *past) disturb(h *host) {
	switch step := 8 + 8*p.IntN(5); p.IntN(5) {
	case 0:
		h.born = at(step)
	case 1:
		h.moves = at(step) + p.Int64N(interval)
	case 2:
		if !p.isWhole {
			h.off = model.Span{From: at(step), To: at(step + 8 + 8*p.IntN(4))}
		}
	}
	for n := p.IntN(5); n > 0 && !p.isWhole; n-- {
		picture, from, fault := h.pictures[p.IntN(2)], p.IntN(historySteps), "  FS"[p.IntN(4)]
		for step, to := from, min(from+1+p.IntN(30), historySteps); step < to; step++ {
			if before := at(step - 2); h.runs(before) && h.rackAt(before) == h.racks[step] {
				picture[step] = fault
			}
		}
	}
}

func (p *past) labelsOf(h *host, t int64) map[string]string {
	all := map[string]string{"job": p.site, "instance": h.name + ":9100", "env": "prod", "rack": h.rackAt(t)}
	if all["rack"] == "" {
		delete(all, "rack")
	}
	if p.isVaried {
		all["pool"], all["cluster"] = "p", "all"
	}
	return all
}

// scrapeInto adds a twin's scrapes to an archive. The first twin's env and replica are external labels.
func (p *past) scrapeInto(old *origintest.Archive, twin int) {
	for _, h := range p.hosts {
		for _, pool := range h.pools {
			offset := p.Int64N(interval)
			for step, kept := range h.pictures[twin] {
				t := at(step) + offset
				if t < h.born || kept == ' ' {
					continue
				}
				for name, value := range p.samplesOf(h, pool, t, kept) {
					series := p.seriesOf(h, pool, t, name).Set("replica", "b")
					if twin == 0 {
						series.Del("env", "replica")
					}
					old.Add(series.Labels(), origin.Sample{Time: t, Value: value})
				}
			}
		}
	}
}

func (p *past) samplesOf(h *host, pool string, t int64, kept byte) map[string]float64 {
	if kept == 'F' || !h.runs(t) {
		return map[string]float64{"up": 0, selection.Count: 0}
	}
	share := h.value / float64(len(h.pools))
	samples := map[string]float64{"jobs": share}
	if pool == h.pools[0] {
		samples["load"] = h.value
	}
	if p.isVaried {
		samples["slots"] = share
	}
	if p.isVaried && t >= h.rareFrom {
		samples["rare"] = share
	}
	reports := map[string]float64{"up": 1, selection.Count: float64(len(samples))}
	if kept != 'S' {
		maps.Copy(reports, samples)
	}
	return reports
}

func (p *past) seriesOf(h *host, pool string, t int64, name string) *labels.Builder {
	series := labels.NewBuilder(labels.FromMap(p.labelsOf(h, t))).Set(selection.NameLabel, name).Set("pool", pool)
	if name == "rare" {
		series.Set("cluster", "own")
	}
	if h.bare.Contains(t) && !selection.IsReport(name) {
		series.Del("pool")
	}
	if p.lacksRack && !selection.IsReport(name) {
		series.Del("rack")
	}
	return series
}

// upTo is an old archive as it was at some time.
type upTo struct {
	Origin
	end int64
}

func (u upTo) Values(ctx context.Context, label string, span model.Span, selectors ...origin.Selector) ([]string, error) {
	if span.To = min(span.To, u.end); span.Empty() {
		return nil, nil
	}
	return u.Origin.Values(ctx, label, span, selectors...)
}

func (u upTo) Read(ctx context.Context, selector origin.Selector, span model.Span, visit func(*origin.Series) error) error {
	if span.To = min(span.To, u.end); span.Empty() {
		return nil
	}
	return u.Origin.Read(ctx, selector, span, visit)
}

// relay stores a host's last steps as a relay would that scrapes by its own clock, with an outage in between.
func (p *past) relay(s *story, h *host) {
	first := historySteps - 1
	for h.runs(at(first-1)) && h.racks[first-1] == h.racks[first] && p.IntN(20) > 0 {
		first--
	}
	target, stream, offset := relay.StreamFor(interval), relay.StreamFor(interval), p.Int64N(interval)
	target.Target = &client.Target{Labels: p.labelsOf(h, at(first)), Profile: s.Relay.Series.Profile(p.labelsOf(h, at(first)))}
	stream.Min, stream.Summed = new(client.Float(0)), &client.Summed{Complete: true}
	must(s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: h.name, Site: p.site, Start: new(at(first) + offset), Labels: map[string]string{"rack": h.racks[first]},
		Streams: map[string]client.Stream{"target/" + p.site: target, "load": stream},
	}}}))
	var write client.Write
	for _, steps := range [][2]int{{first, min(first+3, historySteps)}, {first + 9, historySteps}} {
		scrapes := client.Run{Machine: h.name, Metric: "target/" + p.site, Epoch: model.Floor(at(steps[0])+offset, period), Seq: 1}
		values := scrapes
		for step := steps[0]; step < steps[1]; step++ {
			scrapes.Times, values.Values = append(scrapes.Times, at(step)+offset), append(values.Values, h.value)
			scrapes.Scrapes = append(scrapes.Scrapes, must(client.NewScrape(client.Sample{Metric: "jobs", Value: client.Float(h.value)})))
		}
		if values.Metric, values.Times = "load", scrapes.Times; len(values.Times) > 0 {
			write.Runs = append(write.Runs, scrapes, values)
		}
	}
	if err := must(s.archive.Write(s.Context(), &write)).Err(); err != nil {
		s.Fatal(err)
	}
}

// administer tries to retire and to move hosts. The archive refuses that where it has later readings.
func (p *past) administer(s *story) {
	for _, h := range p.hosts {
		listing, err := s.archive.Machines(s.Context(), client.MatchMachines(h.name))
		if err != nil || len(listing.Machines) == 0 {
			continue
		}
		latest := listing.Machines[len(listing.Machines)-1]
		entry := client.Machine{Name: h.name, Term: max(latest.Term, 1), End: &h.off.From}
		if h.moves != 0 && !h.hasMoved {
			entry = client.Machine{Name: h.name, Term: entry.Term + 1, Since: &h.moves, Site: p.site + "-new"}
		} else if h.off.Empty() || h.off.To < s.To {
			continue
		}
		if _, err = s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry}}); err == nil {
			s.Logf("%s is retired or moved", h.name)
			h.hasMoved, p.isAdministered = h.moves != 0, true
		}
	}
}

func (p *past) copyInParts(s *story, twins [2]Origin) {
	matchers := fmt.Sprintf(`{job=%q,env=~"prod|test"},min=0`, p.site)
	s.Relay.Series, s.Relay.Rules = must(selection.ParseAll([]string{"jobs" + matchers})), []relay.Rule{must(relay.ParseRule("load" + matchers))}
	s.Relay.PassLabels, s.windowSamples = []string{"rack"}, []int{1, usualWindow}[p.IntN(2)]
	for _, h := range p.hosts {
		switch draw := p.IntN(6); {
		case p.isWhole || p.grows:
		case draw < 2 && h.runs(at(historySteps-1)) && h.bare.Empty() && len(h.pools) == 1:
			p.relay(s, h)
		case draw == 2: // it is first declared at another site, and later
			must(s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
				{Name: h.name, Term: 1, Site: "elsewhere", Start: new(at(100)), Streams: map[string]client.Stream{"other": {Period: 1000}}},
				{Name: h.name, Term: 2, Site: p.site, Since: new(at(110))},
			}}))
		}
	}
	cuts := []int64{begin, at(historySteps)}
	for _, k := range p.Perm(14)[:p.IntN(4)] {
		cuts = append(cuts, at(4+4*k)+p.Int64N(2)*p.Int64N(interval))
	}
	slices.Sort(cuts)
	copied, selectors := map[string][]model.Span{}, []string{"jobs" + matchers}
	if p.isVaried {
		selectors = append(selectors, fmt.Sprintf(`{__name__=~"slo.*",job=%q},min=0`, p.site), fmt.Sprintf(`rare{job=%q,cluster="own"},min=0`, p.site))
	}
	s.Relay.DistinctLabels = []string{"pool"}
	twin, latest, selected := p.IntN(2), int64(0), 1
	run := func(span model.Span) {
		s.From, s.To, s.Relay.Series = span.From, span.To, must(selection.ParseAll(selectors[:selected]))
		s.Logf("copying %d metrics of twin %d from %d to %d", selected, twin, span.From-begin, span.To-begin)
		old := twins[twin]
		if p.grows {
			old = upTo{old, span.To + 2*interval}
		}
		// No term can begin within one that an administrator has ended, so a change of labels there is a hole.
		if _, err := Copy(s.Context(), old, s.archive, s.Options); err != nil && (!p.isAdministered || !strings.Contains(err.Error(), "that time is a hole")) {
			s.Fatal(err)
		}
		for _, metric := range []string{"load", "jobs", "slots", "rare"}[:1+selected] {
			copied[metric] = append(copied[metric], span)
		}
		p.check(s, copied, false)
	}
	order := p.Perm(len(cuts) - 1)
	if p.grows {
		slices.Sort(order)
	}
	for _, i := range order {
		if p.isVaried {
			selected = max(selected, 1+p.IntN(3))
		}
		if run(model.Span{From: cuts[i], To: cuts[i+1]}); !p.isWhole {
			latest = max(latest, s.To)
			s.To, twin = latest, p.IntN(2)
			p.administer(s)
		}
	}
	p.check(s, map[string][]model.Span{"load": copied["load"], "jobs": copied["jobs"]}, p.isWhole)
	selected = len(selectors)
	for twin = range twins {
		run(model.Span{From: begin, To: at(historySteps)})
	}
	p.check(s, copied, p.isWhole)
}

// check demands that the bounds of each slot in the copied time hold the truth, for each site and rack and for all.
func (p *past) check(s *story, copied map[string][]model.Span, isComplete bool) {
	s.Helper()
	both := fmt.Sprintf(`site=~"%s(-new)?"`, p.site)
	groups := map[string]func(*host, int64) bool{
		both:                           func(*host, int64) bool { return true },
		fmt.Sprintf("site=%q", p.site): func(h *host, t int64) bool { return !h.hasMoved || t < h.moves },
	}
	for _, rack := range []string{"", "x", "y", "z"} {
		groups[fmt.Sprintf("%s,rack=%q", both, rack)] = func(h *host, t int64) bool { return h.rackAt(t) == rack }
	}
	if p.isVaried {
		groups[both+`,pool=""`] = func(h *host, t int64) bool { return h.bare.Contains(t) }
		groups[both+`,pool!=""`] = func(h *host, t int64) bool { return !h.bare.Contains(t) }
	}
	var seams []model.Span // a level is unknown from a seam to each source's first reading, and here sources have turns of their own
	for _, term := range must(s.archive.Machines(s.Context(), "{"+both+"}")).Machines {
		if p.isVaried && term.Since != nil {
			seams = append(seams, model.Span{From: *term.Since, To: *term.Since + interval*3/2})
		}
	}
	for match, isIn := range groups {
		for metric, copied := range copied {
			match, has := match, isIn
			if metric == "load" && strings.Contains(match, "pool") { // a stream has only its machine's labels
				continue
			} else if metric == "rare" {
				match, has = match+`,cluster="own"`, func(h *host, t int64) bool { return isIn(h, t) && t >= h.rareFrom }
			}
			answer, err := s.archive.Query(s.Context(), client.Query{Metric: metric, Match: "{" + match + "}", From: begin, To: at(historySteps), Step: period})
			if err != nil && !client.HasCode(err, client.CodeNoMatch) {
				s.Fatal(err)
			}
			for i := range historySteps * interval / period {
				t := begin + int64(i)*period
				var lower, upper float64
				if err == nil && len(answer.Series) > 0 && !math.IsNaN(answer.Series[0].Upper[i]) {
					lower, upper = answer.Series[0].Lower[i], answer.Series[0].Upper[i]
				}
				least, most := p.truth(t, has)
				isOpen := isComplete && lower < upper && at(1) <= t && t < at(historySteps-1) && !containsTime(seams, t)
				if containsTime(copied, t) && (!(least <= upper && lower <= most) || isOpen) {
					p.describe(s, t)
					s.Fatalf("%s{%s} is from %v to %v at %d, and the truth from %v to %v", metric, match, lower, upper, t-begin, least, most)
				}
			}
		}
	}
}

// describe logs the sources of the hosts, and what they have around time t.
func (p *past) describe(s *story, t int64) {
	for _, term := range must(s.archive.Machines(s.Context(), fmt.Sprintf(`{machine=~"%s-.*"}`, p.site))).Machines {
		for _, h := range homesIn([]client.Machine{term}) {
			s.Logf("%s %d at %s %v: %s %v from %d to %d",
				term.Name, term.Term, term.Site, term.Labels, h.name, h.Target, h.span.From-begin, min(h.span.To-begin, model.Day))
			if h.span.Contains(t) {
				for _, held := range must(s.archive.Readings(s.Context(), client.Selection{
					Metric: h.name, Match: client.MatchMachines(term.Name), From: t - blur, To: t + blur,
				})).Sources {
					s.Logf("    tails %v", held.Tails)
					for _, run := range held.Runs {
						s.Logf("    readings %v", run.Times)
					}
				}
			}
		}
	}
}

// truth returns the least and the most that a group's total may be taken for at time t.
func (p *past) truth(t int64, has func(*host, int64) bool) (least, most float64) {
	for _, h := range p.hosts {
		before, now := h.runs(t-blur) && has(h, t-blur), h.runs(t) && has(h, t)
		if before && now {
			least += h.value
		}
		if before || now {
			most += h.value
		}
	}
	return least, most
}

// serve starts a real program, and sends it all of an archive by remote write.
func serve(t *testing.T, command string, old *origintest.Archive) Origin {
	t.Helper()
	reserved, dir := must(ports.Reserve(1)), t.TempDir()
	t.Cleanup(func() { reserved.Close() })
	args, address := strings.Fields(strings.ReplaceAll(command, "ADDRESS", reserved.Address(0))), "http://"+reserved.Address(0)
	if _, err := exec.LookPath(args[0]); err != nil {
		t.Skip(err)
	}
	program := exec.Command(args[0], args[1:]...)
	program.Dir, program.Stderr = dir, t.Output()
	if err := os.WriteFile(filepath.Join(dir, "config.yml"), []byte("global: {external_labels: {env: prod, replica: a}}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { feedtest.Kill(program) })
	var request prompb.WriteRequest
	all, span, sent := origin.Selector{labels.MustNewMatcher(labels.MatchNotEqual, "job", "")}, model.Span{From: begin, To: at(historySteps)}, 0
	_ = old.Read(t.Context(), all, span, func(s *origin.Series) error { // it fails only if this does
		series := prompb.TimeSeries{Labels: s.Labels}
		for _, sample := range s.Samples {
			series.Samples = append(series.Samples, prompb.Sample{Timestamp: sample.Time, Value: sample.Value})
		}
		request.Timeseries, sent = append(request.Timeseries, series), sent+len(s.Samples)
		return nil
	})
	post := func(path string, body []byte) bool {
		reply, err := http.Post(address+path, "application/x-protobuf", bytes.NewReader(body))
		return err == nil && reply.Body.Close() == nil && reply.StatusCode < 300
	}
	waittest.Eventually(t, "the history is taken", func() bool { return post("/api/v1/write", snappy.Encode(nil, must(request.Marshal()))) })
	server := must(origin.Open(t.Context(), origin.Config{URL: address}))
	t.Cleanup(server.Close)
	waittest.Eventually(t, "the history can be read", func() bool {
		post("/internal/force_flush", nil)
		read := 0
		return server.Read(t.Context(), all, span, func(s *origin.Series) error { read += len(s.Samples); return nil }) == nil && read == sent
	})
	return server
}

func TestRandomHistoriesOfRealTwins(t *testing.T) {
	t.Parallel()
	var pasts []*past
	var old [2]origintest.Archive
	for seed := range *histories {
		pasts = append(pasts, newPast(*firstSeed+seed))
	}
	for seed := range *varied {
		pasts = append(pasts, newVariedPast(-1-*firstSeed-seed))
	}
	if *firstSeed == 0 && *varied < 437 { // its range begins just before a term ends that has outdated labels
		pasts = append(pasts, newVariedPast(-437))
	}
	for _, p := range pasts {
		for twin := range old {
			p.scrapeInto(&old[twin], twin)
		}
	}
	twins := [2]Origin{
		serve(t, "prometheus --config.file=config.yml --storage.tsdb.path=data --web.listen-address=ADDRESS --log.level=error "+
			"--web.enable-remote-write-receiver", &old[0]),
		serve(t, "victoria-metrics -storageDataPath=data -httpListenAddr=ADDRESS -loggerLevel=ERROR -retentionPeriod=100y "+
			"-search.disableCache -memory.allowedBytes=200MB", &old[1]),
	}
	archive := nodetest.Start(t, 3).Client()
	for _, p := range pasts {
		t.Run(p.site, func(t *testing.T) {
			t.Parallel()
			p.copyInParts(newStory(t, archive, p.site), twins)
		})
	}
}
