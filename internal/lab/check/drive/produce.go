package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// metrics are the streams of every machine: integers, then floats.
var metrics = [2]string{"check_jobs", "check_load"}

// longestHold is the most periods for which a machine's reading stands.
const longestHold = 5

// kind says how a site is fed.
type kind string

const (
	// plain sites are live and follow the clock if their index is even. Odd ones send backlog.
	plain kind = "plain"
	// produced sites are live, through the Go client's Producer.
	produced kind = "produced"
	// aged sites have their facts around the beginning of the oldest kept day.
	aged kind = "aged"
)

// site has one machine at a time.
type site struct {
	kind  kind
	index int
	name  string
	// subject is what askers know of the site.
	subject atomic.Pointer[subject]

	// mu is held while the machine's future is being decided.
	mu         sync.Mutex
	generation int
	machine    *client.Machine
	histories  [len(metrics)]history
}

// backlogOrigin is a midnight around which backlog lies, so that it spans two days.
func backlogOrigin() int64 {
	return time.Now().Add(-48 * time.Hour).Truncate(24 * time.Hour).UnixMilli()
}

// plainFrom is a time before every fact of a site that is not aged.
func plainFrom() int64 { return backlogOrigin() - int64(2*client.Day) }

func (r *run) addSites(k kind, count int) {
	for range count {
		i := len(r.sites)
		s := &site{kind: k, index: i, name: fmt.Sprintf("%s-%03d", r.id, i)}
		r.sites, r.byKind[k] = append(r.sites, s), append(r.byKind[k], s)
	}
}

// produce does one thing that a producer might.
func (r *run) produce(ctx context.Context) {
	s := oneOf(r.byKind[plain]...)
	if !s.mu.TryLock() {
		return
	}
	n, h := rand.N(1000), &s.histories[rand.N(len(metrics))]
	if rand.N(100) < r.Turnover {
		n = 0
	}
	if s.machine != nil && n >= 100 {
		r.write(ctx, s)
		return
	}
	defer s.mu.Unlock()
	switch {
	case s.machine == nil:
		r.found(ctx, s)
	case n < 10:
		r.retire(ctx, s, h)
	case n < 30 && h.wild:
		r.widen(ctx, s)
	case n < 40:
		r.misbehave(ctx, s, *h)
	case h.hasRoom(time.Now().UnixMilli()):
		r.duel(ctx, s, h)
	}
}

// write sends facts of s, which it unlocks, and of a few other sites of the same kind and lane.
func (r *run) write(ctx context.Context, s *site) {
	var send, withheld client.Write
	step := func(s *site) {
		defer s.mu.Unlock()
		if s.machine == nil {
			return
		}
		for range 1 + rand.N(2) {
			now, later := s.histories[rand.N(len(metrics))].step(time.Now().UnixMilli())
			merge(&send, now)
			merge(&withheld, later)
		}
		r.spotlight(s)
	}
	step(s)
	for range rand.N(5) {
		if other := oneOf(r.byKind[s.kind]...); other.index%2 == s.index%2 && other.mu.TryLock() {
			step(other)
		}
	}
	if len(withheld.Runs) > 0 {
		r.log.Add(&record.Event{Kind: record.Taken, Write: &withheld})
	}
	if len(send.Runs)+len(send.Marks) > 0 {
		r.deliver(ctx, send)
	}
}

// deliver reports whether all of w was saved.
func (r *run) deliver(ctx context.Context, w client.Write) bool {
	return r.insist(ctx, record.Event{Kind: record.Write, Write: &w}).Status == http.StatusOK
}

// declare reports whether the declaration was accepted, and then lists the machine.
func (r *run) declare(ctx context.Context, m client.Machine, backdate bool) bool {
	d := client.Declaration{Backdate: backdate, Machines: []client.Machine{m}}
	accepted := r.insist(ctx, record.Event{Kind: record.Declare, Declaration: &d}).Status == http.StatusOK
	r.send(ctx, record.Event{Kind: record.List, Query: &client.Query{Match: client.MatchMachines(m.Name)}})
	return accepted
}

// found gives a site its next machine.
func (r *run) found(ctx context.Context, s *site) {
	s.generation++
	start, periods := time.Now().Add(-30*time.Second).UnixMilli(), []int64{20, 50, 73}
	team := string(s.kind)
	if s.kind == plain {
		team = strconv.Itoa(s.index % teams)
	}
	if s.kind == aged {
		start, periods = r.horizon.Load()+rand.N(30*hour)-6*hour, agedPeriods
	} else if s.kind == plain && s.index%2 == 1 {
		start, periods = backlogOrigin()-rand.N(hour), []int64{7000, 30000, 83000}
	}
	m := client.Machine{Name: fmt.Sprintf("m%d.%s", s.generation, s.name), Site: s.name, Start: &start,
		Labels:  map[string]string{"check": r.id, "team": team, "generation": strconv.Itoa(s.generation)},
		Streams: map[string]client.Stream{}}
	if rand.N(2) == 0 {
		m.Labels["gpu"] = oneOf("a100", "a40", "h100")
	}
	wild := rand.N(8) == 0
	for i, metric := range metrics {
		period, limits := oneOf(periods...), oneOf([2]float64{0, 64}, [2]float64{-40, 125}, [2]float64{8, 1e6}, [2]float64{-900, -3})
		first := start - start%period
		s.histories[i] = history{machine: m.Name, metric: metric, period: period, start: first, epoch: first, next: first,
			lo: limits[0], hi: limits[1], wild: wild}
		stream := client.Stream{Period: client.Duration(period)}
		stream.Hold = stream.Period * oneOf[client.Duration](0, 1, 1, 2, 3, longestHold)
		if rand.N(12) > 0 {
			stream.Min = new(client.Float(limits[0]))
		}
		if rand.N(8) > 0 {
			stream.Max = new(client.Float(limits[1]))
		}
		m.Streams[metric] = stream
	}
	s.machine = &m
	r.spotlight(s)
	if !r.declare(ctx, m, true) {
		s.machine = nil
	}
}

// widen moves a wild machine's limits out, to cover all that it has taken.
func (r *run) widen(ctx context.Context, s *site) {
	streams := map[string]client.Stream{}
	for i, metric := range metrics {
		h, stream := &s.histories[i], s.machine.Streams[metric]
		h.wild = false
		if stream.Min != nil {
			stream.Min = new(client.Float(h.lo - 2))
		}
		if stream.Max != nil {
			stream.Max = new(client.Float(h.hi + 2))
		}
		streams[metric] = stream
	}
	r.spotlight(s)
	r.declare(ctx, client.Machine{Name: s.machine.Name, Streams: streams}, true)
}

// misbehave sends what must be refused, beside a fact that must be saved. It spoils h, which is a fork.
func (r *run) misbehave(ctx context.Context, s *site, h history) {
	good, run, mark := h.mark(), h.take(), h.mark()
	run.Times, run.Time, run.Step = nil, h.next, 0
	send := marks(good)
	switch rand.N(6) {
	case 0:
		run.Machine = "nobody." + s.name
	case 1:
		run.Time = time.Now().Add(24 * time.Hour).UnixMilli()
	case 2:
		run.Epoch, run.Time = 0, h.start-h.period
	case 3:
		run.Time, run.Times, run.Values = 0, []int64{h.next, h.next + 1}, []float64{h.lo, h.lo}
	case 4:
		mark.Through++
		send.Marks = append(send.Marks, mark)
		r.deliver(ctx, send)
		return
	default:
		ghost := *s.machine
		ghost.Name, ghost.Start = "ghost."+s.name, new(backlogOrigin())
		r.declare(ctx, ghost, false)
		return
	}
	send.Runs = []client.Run{run}
	r.deliver(ctx, send)
}
