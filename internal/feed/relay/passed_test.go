package relay

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	passings     = flag.Uint64("passings", 12, "how many random senders change labels that are passed on")
	firstPassing = flag.Uint64("first-passing", 0, "the number of the first of those")
)

const passingSlot = 5000

var passedValues = map[string][]string{"gpu": {"a100", "h100", "l4", ""}, "pool": {"prod", "test", ""}}

// passing is a sender that logs each sample with its labels, and a relay that passes two of those on.
type passing struct {
	selector
	feedtest.Secured
	*rand.Rand
	archive       *client.Client
	length        int64
	isUndisturbed bool
	// twin is set for a pair, and says how much later the second sender is reloaded.
	twin    *int64
	jobs    []passingJob
	reloads []reload
	log     []loggedSample
	unsent  []posted
}

// passingJob gives the metric of its name, and has some of the passed labels.
type passingJob struct {
	name, kind string
	offset     int64
	has        []string
}

// reload is the sender's settings from a time on.
type reload struct {
	at      int64
	labels  map[string]string
	address string
	// marks says that the series which it ends get stale markers.
	marks bool
}

type loggedSample struct {
	job   *passingJob
	time  int64
	value float64
}

// posted is series that leave a sender together.
type posted struct {
	at      int64
	address string
	series  []prompb.TimeSeries
}

func newPassing(t *testing.T, archive feedtest.Secured, n uint64) *passing {
	s := &site{t: t, dir: t.TempDir()}
	p := &passing{selector: selector{s, fmt.Sprint("n", n)}, Secured: archive.Relinked(t), Rand: rand.New(rand.NewPCG(*seed, n))}
	p.archive = p.Writer
	return p
}

func (p *passing) drawJobs(n uint64, isCalm bool) {
	kinds := []string{"stream", "sum", "series"}[:3-one(isCalm && p.IntN(2) == 0)]
	slots := p.Perm(interval / passingSlot)
	for i := range 2 + p.IntN(2) {
		job := passingJob{name: fmt.Sprint("job", i, "_", n), kind: pick(p.Rand, kinds...), offset: int64(slots[i])*passingSlot + p.Int64N(passingSlot)}
		if job.has = strings.Fields(pick(p.Rand, "gpu", "pool", "gpu pool", "gpu pool", "")); !isCalm && i > 0 && p.IntN(3) == 0 {
			job.offset = int64(slots[0])*passingSlot + p.Int64N(passingSlot)
		}
		p.jobs = append(p.jobs, job)
	}
}

// prepare starts the relay, and fills the log.
func (p *passing) prepare() {
	p.begin()
	p.pass(time.Minute)
	p.origin = model.Ceil(time.Now().UnixMilli(), interval)
	for i := range p.jobs {
		p.scrapeAll(&p.jobs[i])
	}
	slices.SortStableFunc(p.unsent, func(a, b posted) int { return cmp.Compare(a.at, b.at) })
	p.t.Logf("from %d: %+v\n%+v", p.origin, p.jobs, p.reloads)
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (p *passing) begin() {
	cfg, limits := config(p.t, nil), map[string]spool.Limits{}
	cfg.Rules, cfg.PassLabels = nil, []string{"pool", "gpu"}
	var selectors []string
	for _, job := range p.jobs {
		if job.kind == "series" {
			selectors = append(selectors, job.name+",min=0,max=9,max_series=2")
			continue
		}
		cfg.Rules = append(cfg.Rules, Rule{Name: job.name, As: job.name, Sum: job.kind == "sum"})
		limits[job.name] = spool.Limits{Min: new(client.Float(0)), Max: new(client.Float(18))}
	}
	var err error
	cfg.Series, err = selection.ParseAll(selectors)
	p.must(err)
	p.Forwarder = feedtest.Forward(p.t, spool.Config{Dir: p.dir, Limits: limits}, p.archive)
	cfg.Spool = p.Spool
	if p.handler = New(cfg); p.handler.enrols() && !p.handler.enrolment.answered {
		p.must(p.handler.enrol(p.t.Context()))
	}
}

func (p *passing) pass(d time.Duration) {
	for ; d > 0; d -= 3 * time.Second {
		time.Sleep(min(d, 3*time.Second))
		p.handler.tick()
	}
}

// drawReloads leaves each job a scrape between two of them.
func (p *passing) drawReloads(isCalm bool) {
	last := reload{labels: map[string]string{"gpu": "a100", "pool": pick(p.Rand, "prod", "prod", ""), "env": "0"}, address: "192.0.2.1"}
	p.reloads = []reload{last}
	for last.at = 2 * interval; len(p.reloads) < 5; p.reloads = append(p.reloads, last) {
		last.marks = isCalm || p.IntN(3) > 0
		last.at += interval*(2-one(last.marks && !isCalm)) + p.Int64N(pick[int64](p.Rand, interval, 12*interval))
		if last.at > p.length-8*interval {
			return
		}
		last.labels = maps.Clone(last.labels)
		for name := range strings.FieldsSeq(pick(p.Rand, "gpu", "gpu", "pool", "gpu pool")) {
			last.labels[name] = pick(p.Rand, slices.DeleteFunc(slices.Clone(passedValues[name]), func(v string) bool { return v == last.labels[name] })...)
		}
		switch p.IntN(6) {
		case 0:
			last.labels["env"] = fmt.Sprint(len(p.reloads))
		case 1:
			last.address = fmt.Sprint("192.0.2.", len(p.reloads)+1)
		}
	}
}

func (p *passing) reloadAt(t int64) *reload {
	after := slices.IndexFunc(p.reloads, func(r reload) bool { return r.at > max(t-p.origin, 0) })
	if after < 0 {
		after = len(p.reloads)
	}
	return &p.reloads[after-1]
}

func (j *passingJob) target(r *reload) string {
	target := fmt.Sprintf("job=%q,env=%q", j.name, r.labels["env"])
	for _, name := range j.has {
		if r.labels[name] != "" {
			target += fmt.Sprintf(",%s=%q", name, r.labels[name])
		}
	}
	return target
}

func (p *passing) scrapeAll(job *passingJob) {
	names := []string{job.name + `{id="1"}`, job.name + `{id="2"}`}[:2-one(job.kind == "stream")]
	for t := p.origin + job.offset; t < p.origin+p.length; t += interval {
		var lines []string
		logged := loggedSample{job: job, time: t}
		for _, name := range names {
			value := 1 + p.IntN(9)
			lines, logged.value = append(lines, fmt.Sprint(name, " ", value)), logged.value+float64(value)
		}
		send := func(lag int64, replica, digit string) {
			before, now := p.reloadAt(t-lag-interval), p.reloadAt(t-lag)
			if at := p.origin + now.at + lag; job.target(before) != job.target(now) && now.marks {
				for _, name := range append(slices.Clip(names), "up", countName) {
					p.unsent = append(p.unsent, posted{at, before.address + digit, p.samples(at, job.target(before)+replica, name+" stale")})
				}
			}
			p.unsent = append(p.unsent, posted{t, now.address + digit, p.scrape(t, job.target(now)+replica, lines...)})
		}
		if p.log = append(p.log, logged); p.twin == nil {
			send(0, "", "")
		} else {
			send(0, `,replica="a"`, "")
			send(*p.twin, `,replica="b"`, "0")
		}
	}
}

// shard shares the series among queues, each of which sends what it has had in some time, and is late by up to another.
func (p *passing) shard(queues int, gathers, late int64) {
	queueOf, byQueue := map[string]int{}, make([][]posted, queues)
	for _, scraped := range p.unsent {
		for _, ts := range scraped.series {
			text := labelSet(ts.Labels).String()
			if _, known := queueOf[text]; !known {
				queueOf[text] = p.IntN(queues)
			}
			queue := &byQueue[queueOf[text]]
			if n := len(*queue); n == 0 || (*queue)[n-1].at < scraped.at || (*queue)[n-1].address != scraped.address {
				*queue = append(*queue, posted{at: scraped.at + gathers, address: scraped.address})
			}
			last := &(*queue)[len(*queue)-1]
			last.series = append(last.series, ts)
		}
	}
	for _, queue := range byQueue {
		lag := p.Int64N(late + 1)
		for i := range queue {
			queue[i].at += lag
		}
	}
	p.unsent = slices.Concat(byQueue...)
	slices.SortStableFunc(p.unsent, func(a, b posted) int { return cmp.Compare(a.at, b.at) })
}

// deliver sends each request once its time has come, while the relay restarts and its link fails.
func (p *passing) deliver() {
	for _, next := range p.unsent {
		p.pass(max(time.Until(time.UnixMilli(next.at)), pick(p.Rand, 0, 0, 10*time.Millisecond, 300*time.Millisecond)))
		for {
			request, reply := post(next.series...), httptest.NewRecorder()
			request.RemoteAddr = next.address + ":1"
			if p.handler.ServeHTTP(reply, request); reply.Code == http.StatusNoContent {
				break
			} else if reply.Code != http.StatusServiceUnavailable {
				p.t.Fatalf("got %d %s", reply.Code, reply.Body)
			}
			p.pass(time.Second)
		}
		if p.isUndisturbed {
			continue
		}
		switch p.IntN(len(p.unsent)) {
		case 0:
			p.t.Log("a restart after", next.at-p.origin)
			p.Stop()
			p.begin()
		case 1:
			p.t.Log("the link changes after", next.at-p.origin)
			p.Link.Down.Store(!p.Link.Down.Load())
		}
	}
	p.Link.Down.Store(false)
}

// counts tells whether a sample must count under a label's value, and whether it may. One that lacks the label has its machine's,
// and no scrape tells just when that changed.
func (p *passing) counts(s loggedSample, name, value string) (must, may bool) {
	lag := *cmp.Or(p.twin, new(int64))
	if own, twins := p.reloadAt(s.time).labels[name], p.reloadAt(s.time - lag).labels[name]; own != "" && twins != "" && (name == "env" || slices.Contains(s.job.has, name)) {
		return own == value && twins == value, own == value || twins == value
	}
	if !slices.ContainsFunc(p.jobs, func(j passingJob) bool { return slices.Contains(j.has, name) }) {
		return value == "", value == ""
	}
	const reach = interval + passingSlot
	may = value == "" && s.time < p.origin+reach
	must = may || s.time >= p.origin+reach
	for t := s.time - lag - reach; t <= s.time+reach; t += passingSlot {
		has := p.reloadAt(t).labels[name] == value
		must, may = must && has, may || has
	}
	return must, may
}

// check compares a total with the log, slot by slot.
func (p *passing) check(job *passingJob, name, value, over string, isExact bool) error {
	q := client.Query{Metric: job.name, Over: over, From: p.origin, To: p.origin + p.length - interval, Step: passingSlot}
	if over == "" {
		q.Then = "avg"
	}
	if name != "" && !slices.ContainsFunc(p.log, func(s loggedSample) bool { return strings.Contains(s.job.target(p.reloadAt(s.time)), name) }) {
		return nil // a question by a label that no machine has is refused
	} else if name != "" {
		q.Match = fmt.Sprintf("{%s=%q}", name, value)
	}
	a, err := p.Admin.Query(p.t.Context(), q)
	if client.HasCode(err, client.CodeNoMatch) {
		a = &client.Answer{Complete: true}
	} else if err != nil {
		return err
	}
	for _, s := range p.log {
		if s.job != job || s.time >= q.To {
			continue
		}
		var lower, upper float64
		if i := (s.time - q.From) / passingSlot; len(a.Series) > 0 && !math.IsNaN(float64(a.Series[0].Lower[i])) {
			lower, upper = float64(a.Series[0].Lower[i]), float64(a.Series[0].Upper[i])
		}
		if must, may := p.counts(s, name, value); must && upper < s.value || lower > s.value*float64(one(may)) {
			return fmt.Errorf("%s%s over %q has the wrong bounds %v to %v at %d, for a sample of %v", job.name, q.Match, over, lower, upper, s.time-p.origin, s.value)
		}
	}
	if isExact && !a.Complete {
		return fmt.Errorf("%s%s is incomplete, as a %s: %+v", job.name, q.Match, job.kind, a.Sources)
	}
	return nil
}

// awaitTotals returns an error unless the bounds of all come to contain the log's, and if need be, those of the samples are complete.
func (p *passing) awaitTotals(isExact bool) (err error) {
	for range 4 {
		p.pass(20 * time.Second)
		err = nil
		for i := range p.jobs {
			for _, over := range []string{"sum", ""} {
				err = errors.Join(err, p.check(&p.jobs[i], "", "", over, isExact && over != ""))
				for k := 0; k < len(p.reloads) && p.jobs[i].kind == "series"; k++ {
					err = errors.Join(err, p.check(&p.jobs[i], "env", p.reloads[k].labels["env"], over, false))
				}
				for name, values := range passedValues {
					for _, value := range values {
						err = errors.Join(err, p.check(&p.jobs[i], name, value, over, isExact && over != ""))
					}
				}
			}
		}
		if err == nil {
			return nil
		}
	}
	return p.explain(err)
}

// explain logs the machine's terms and stand-ins, and returns its argument.
func (p *passing) explain(err error) error {
	listing, _ := p.Admin.Machines(p.t.Context(), "") // it only explains
	for _, m := range listing.Machines {
		if cmp.Or(m.Labels[spool.StandsForLabel], m.Name) != p.machine {
			continue
		}
		p.t.Log(m.Name, m.Term, m.Labels, *cmp.Or(m.Since, m.Start)-p.origin, *cmp.Or(m.End, &p.origin)-p.origin, m.Retracted)
		for name, s := range m.Streams {
			at := func(t *int64) int64 { return *cmp.Or(t, new(p.origin-1)) - p.origin }
			p.t.Log("   ", m.Name, name, "start", at(cmp.Or(s.History, s.Start)), "since", at(s.Since), "waiting", at(s.Waiting), "end", at(s.End), cmp.Or(s.Target, new(client.Target)).Labels)
		}
	}
	return err
}

// playPassing plays one sender. A calm one sends in order, and no two of its jobs share a slot.
func playPassing(t *testing.T, archive feedtest.Secured, n uint64) error {
	isCalm, isBacklog := n%3 == 0, n%4 >= 2
	p := newPassing(t, archive, n)
	p.length = 24 * interval
	p.drawJobs(n, isCalm)
	p.drawReloads(isCalm)
	if !isCalm && n%5 < 2 {
		p.twin = new(pick[int64](p.Rand, 0, 10_000, 2*interval))
	}
	p.prepare()
	switch {
	case isCalm && isBacklog:
		p.shard(1, pick[int64](p.Rand, 0, interval, 10*interval), 0)
	case isBacklog:
		p.shard(2+p.IntN(3), pick[int64](p.Rand, 0, interval, 4*interval), pick[int64](p.Rand, interval, p.length))
	case !isCalm:
		p.shard(1+p.IntN(4), pick[int64](p.Rand, 0, 5000), 500)
	}
	for i, from := 0, p.origin+pick[int64](p.Rand, 0, 2*interval); isBacklog && i < len(p.unsent); i++ {
		if p.unsent[i].at >= from {
			p.unsent[i].at = p.origin + p.length
		}
	}
	p.deliver()
	// A target's own terms may stand in the way of its machine's; see TestOpenSomeChangesOfAPassedLabelLeaveAHole.
	hasTarget := slices.ContainsFunc(p.jobs, func(job passingJob) bool { return job.kind == "series" })
	isExact := isCalm && (!hasTarget || !isBacklog && len(p.reloads) <= 2)
	return p.awaitTotals(isExact)
}

func TestTotalsByPassedLabelsHoldWhatWasScraped(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		archive := feedtest.StartSecured(t)
		var senders sync.WaitGroup
		numbers := []uint64{20, 30, 58, 67, 78, 240, 247, 400, 457, 484, 1043} // these have failed
		for n := range *passings {
			numbers = append(numbers, *firstPassing+n)
		}
		for _, n := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
			senders.Go(func() {
				if err := playPassing(t, archive, n); err != nil {
					t.Errorf("sender %d: %v", n, err)
				}
			})
		}
		senders.Wait()
	})
}

// tell returns a sender whose jobs all have the passed label gpu. Each step is a number of seconds, and the gpu and the env from then on.
func tell(t *testing.T, jobs []passingJob, steps ...string) *passing {
	p := newPassing(t, feedtest.StartSecured(t), 0)
	p.length = 6 * interval
	for _, job := range jobs {
		job.has = []string{"gpu"}
		p.jobs = append(p.jobs, job)
	}
	for _, step := range steps {
		var at int64
		var gpu, env string
		_, err := fmt.Sscan(step, &at, &gpu, &env)
		p.must(err)
		p.reloads = append(p.reloads, reload{at * 1000, map[string]string{"gpu": gpu, "env": env}, "192.0.2.1", true})
	}
	return p
}

func TestTwoTargetsOfAMachineChangeALabelWithoutAHole(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		p := tell(t, []passingJob{{name: "a", kind: "series", offset: 2000}, {name: "b", kind: "series", offset: 22_000}}, "0 l4 old", "61 l4 new")
		p.prepare()
		p.deliver()
		p.must(p.awaitTotals(true))
	})
}

func TestOpenTwinsThatAreRelabelledApartLeaveAHoleInAStream(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), origin: model.Floor(time.Now().UnixMilli(), interval) - 20*interval}
	s.flags = func(cfg *Config) { cfg.ReplicaLabels = []string{"replica"} }
	s.start()
	for slot := range int64(18) {
		for twin := range int64(2) {
			replica := label("replica", fmt.Sprint(twin))
			if slot == 3+2*twin {
				s.send(later(-1000, s.series(slot, "s", replica, label("new", "false"))))
			}
			s.send(s.series(slot, "1", replica, label("new", fmt.Sprint(slot >= 3+2*twin))))
		}
		s.wait(interval * time.Millisecond)
	}
	var found error
	if held := s.held(17); held.Stored < 17 {
		found = fmt.Errorf("only %d of 17 scrapes count", held.Stored)
	}
	knowntest.Open(t, "scrapes count", found)
}

func TestOpenSomeChangesOfAPassedLabelLeaveAHole(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		p := tell(t, []passingJob{{name: "a", kind: "stream", offset: 500}, {name: "b", kind: "stream", offset: 3000}}, "0 l4 old", "61 h100 old")
		p.prepare()
		p.deliver()
		p.must(p.awaitTotals(false))
		knowntest.Open(t, "is incomplete", p.check(&p.jobs[1], "gpu", "h100", "sum", true))
	})
}

func TestOpenTwinsThatChangeAPassedLabelApartLeaveAStandIn(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		p := tell(t, []passingJob{{name: "a", kind: "series", offset: 2000}}, "0 l4 old", "61 h100 old")
		p.twin, p.isUndisturbed = new(int64(10_000)), true
		p.prepare()
		p.deliver()
		p.must(p.awaitTotals(false))
		knowntest.Open(t, "is incomplete", p.check(&p.jobs[0], "", "", "sum", true))
	})
}
