package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

const (
	overloadClients = 48
	// All questions come with one token from one address, as through Grafana, for so many users.
	overloadUsers = 2000
	// The greedy user asks for every site's week in so many loops.
	greedyLoops = 256
	// decodedEachStage is about how many answers of a stage are decoded and checked.
	decodedEachStage = 500
	overloadDuration = 10 * time.Second
	// normalLoad is the share of the capacity that is asked before and after each overload.
	normalLoad = 0.5
	// A small question is prompt if it is answered within promptWait. In a normal second, promptShare of them are.
	promptWait  = 250 * time.Millisecond
	promptShare = 90.0 // percent
)

var wideClasses = []Class{WeekHourly, WeekOffset, Labels, Everything}

// Overload asks several times as many questions as the archive can answer, and sees how soon it is normal again.
// Live readings arrive throughout.
type Overload struct {
	Rig
	Mix Mix
	// Capacity is in questions a second. It is measured if it is zero.
	Capacity float64
	// Loads are the overloads, as multiples of that.
	Loads []float64
	// Clients are the kinds that ask, in equal parts.
	Clients []ClientKind
	// Duration is that of each overload. Twice as long follows for recovery.
	Duration time.Duration
	Seed     uint64

	// smallShare is the part of the mix's processor time that questions about one site take.
	smallShare float64
}

// stage is a stretch of one offered load.
type stage struct {
	times    float64 // the capacity
	from, to time.Duration
	// greedy adds the greedy user, who got so many answers.
	greedy        bool
	greedyAnswers int
	// Of the questions that were due in it: how many met a refusal, and the longest wait for one reply.
	refused int
	slowest time.Duration
	// cores is what the nodes used, ownCores what the benchmark did, and lost how often a node logged that it had lost a peer.
	cores, ownCores float64
	lost            int
	// late is the most by which the benchmark sent a question after it was due.
	late time.Duration
}

func (o *Overload) stages() []stage {
	var stages []stage
	var at time.Duration
	add := func(s stage, length time.Duration) {
		s.from, s.to, at = at, at+length, at+length
		stages = append(stages, s)
	}
	calm := stage{times: normalLoad}
	add(calm, o.Duration/4) // in which the clients connect
	add(calm, o.Duration)
	add(stage{times: normalLoad, greedy: true}, o.Duration)
	add(calm, o.Duration/4)
	for _, times := range o.Loads {
		add(stage{times: times}, o.Duration)
		add(calm, 2*o.Duration)
	}
	return stages
}

// Run prints the table of answers against offered load. It returns how many answers were wrong.
func (o *Overload) Run(ctx context.Context, out io.Writer) (wrong int, err error) {
	stages := o.stages()
	var record *Record
	err = o.with(ctx, []content{fiveMetrics}, func() error {
		return o.withCopy(ctx, fiveMetrics, func(a *archive) (err error) {
			if err := a.secure(ctx); err != nil {
				return err
			}
			record, err = a.withCosting(ctx, o.Mix, o.Seed, func(k *costing) error { return o.ask(ctx, k, stages) })
			return err
		})
	})
	if err != nil {
		return 0, err
	}
	return record.Wrong(), o.print(out, record, stages)
}

func (o *Overload) ask(ctx context.Context, k *costing, stages []stage) error {
	fmt.Fprintln(o.Log.Notes, "warming up")
	k.askers = 2 * nodeCores * o.Nodes
	n := int(200 * o.Duration.Seconds())
	k.ask(ctx, k.draw(n))
	mix := k.ask(ctx, k.draw(n))
	o.Capacity = cmp.Or(o.Capacity, math.Ceil(mix.rate))
	ofOneSite := slices.DeleteFunc(k.draw(n), func(d drawn) bool { return slices.Contains(wideClasses, d.class) })
	o.smallShare = k.ask(ctx, ofOneSite).cpu * float64(len(ofOneSite)) / (mix.cpu * float64(n))
	for i := range k.record.Waits {
		k.record.Waits[i].At = -time.Hour // before any stage, and still checked
	}
	clients := make([]querier, overloadClients)
	for i := range clients {
		c, err := newQuerier(o.Clients[i%len(o.Clients)], k.config)
		if err != nil {
			return err
		}
		defer c.Close()
		clients[i] = c
	}
	greedy, err := newQuerier(ReleasedClients, k.config)
	if err != nil {
		return err
	}
	defer greedy.Close()
	plans := make([][]planned, len(stages))
	for i, s := range stages {
		plans[i] = k.plan(s, s.times*o.Capacity, clients)
	}
	defer spareThreads()()
	var asking errgroup.Group
	begin, self, watched := time.Now(), []int{os.Getpid()}, watch(k.PIDs)
	asking.Go(func() error { return k.writeLive(ctx, begin, stages[len(stages)-1].to) })
	for i := range stages {
		s := &stages[i]
		fmt.Fprintf(o.Log.Notes, "asking %.0f questions a second\n", s.times*o.Capacity)
		began, used, lost := time.Now(), CPUSeconds(self), k.peersLost()
		nodesUsed := CPUSeconds(k.PIDs())
		if s.greedy {
			asking.Go(func() error { k.askGreedily(ctx, greedy, s, begin.Add(s.to)); return nil })
		}
		for _, p := range plans[i] {
			if sleep.Until(ctx, begin.Add(p.due)) != nil {
				break
			}
			asking.Go(func() error { k.askPatiently(ctx, s, p, begin); return nil })
		}
		s.cores = (CPUSeconds(k.PIDs()) - nodesUsed) / time.Since(began).Seconds()
		s.ownCores, s.lost = (CPUSeconds(self)-used)/time.Since(began).Seconds(), k.peersLost()-lost
	}
	err = asking.Wait()
	watched(k.record)
	return errors.Join(err, k.mend(ctx, k.record))
}

// planned is a question that is drawn beforehand. Its answer is checked if rng is set.
type planned struct {
	drawn
	due    time.Duration
	user   string
	client querier
	rng    *rand.Rand
}

func (k *costing) plan(s stage, rate float64, clients []querier) (plans []planned) {
	g := k.questions
	for due := s.from; due < s.to; due += g.pause(rate) {
		p := planned{drawn: k.drawOne(g.nextClass()), due: due, user: fmt.Sprint("user", g.between(1, overloadUsers)), client: oneOf(g, clients...)}
		if g.rng.Float64()*rate*(s.to-s.from).Seconds() < decodedEachStage {
			p.rng = g.fork()
		}
		plans = append(plans, p)
	}
	return plans
}

// askPatiently takes an answer that comes after a refusal for an answer.
func (k *costing) askPatiently(ctx context.Context, s *stage, p planned, begin time.Time) {
	var answer *client.Answer
	var took time.Duration
	t, late := &trace{user: p.user, skim: p.rng == nil}, time.Since(begin)-p.due
	err := t.follow(ctx, timeout, func(ctx context.Context) (err error) {
		answer, err = p.client.Query(ctx, p.query)
		return err
	})
	if err == nil {
		took = t.lastByte.Load().Sub(begin) - p.due
	}
	if !t.skim {
		k.keep(p.drawn, answer, p.due, took, p.rng, err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if t.skim {
		k.record.add(p.class, p.due, took, p.user, err)
	}
	s.slowest, s.late = max(s.slowest, time.Duration(t.slowest.Load())), max(s.late, late)
	if t.refusal.Load() != 0 {
		s.refused++
	}
}

func (k *costing) askGreedily(ctx context.Context, c querier, s *stage, until time.Time) {
	var loops sync.WaitGroup
	for range greedyLoops {
		loops.Go(func() {
			k.mu.Lock()
			defer k.mu.Unlock()
			for ctx.Err() == nil && time.Now().Before(until) {
				t, d := &trace{user: "greedy", skim: true}, k.drawOne(WeekOffset)
				k.mu.Unlock()
				err := t.follow(ctx, time.Until(until), func(ctx context.Context) error {
					_, err := c.Query(ctx, d.query)
					return err
				})
				k.mu.Lock()
				if err == nil {
					s.greedyAnswers++
				}
			}
		})
	}
	loops.Wait()
}

func (k *costing) writeLive(ctx context.Context, begin time.Time, length time.Duration) error {
	return k.federation.Run(ctx, sim.Feed{From: begin, Until: begin.Add(length), Send: func(ctx context.Context, d sim.Delivery) error {
		if d.Backlog {
			return nil
		}
		end, err := Measure(ctx, timeout, func(ctx context.Context) error { return sim.ClientSink(k.client)(ctx, d.Write) })
		k.mu.Lock()
		defer k.mu.Unlock()
		k.record.add(Saved, d.Due.Sub(begin), end.Sub(d.Due), d.Site.Name, err)
		return nil
	}})
}

// peersLost counts the lines in the nodes' logs that say so.
func (l *Local) peersLost() (n int) {
	for _, node := range l.Nodes {
		log, _ := os.ReadFile(node.Log) // which this process made
		n += bytes.Count(log, []byte("peer is unreachable")) + bytes.Count(log, []byte("cannot reach any other node"))
	}
	return n
}

// within returns the percentage of the waits that take no longer than a limit. Of none, all do.
func (ws waits) within(limit time.Duration) float64 {
	late := slices.IndexFunc(ws, func(w float64) bool { return w > millis(limit) })
	if late < 0 {
		return 100
	}
	return 100 * float64(late) / float64(len(ws))
}

func (ws waits) failed() int {
	answered, _ := slices.BinarySearch(ws, math.Inf(1))
	return len(ws) - answered
}

// answerRate returns how many answers came each second in [from, to), whenever they were asked for.
func (r *Record) answerRate(from, to time.Duration) float64 {
	var n float64
	for _, w := range r.Waits {
		if end := w.At + w.Took; w.Failure == "" && w.Class != Saved && end >= from && end < to {
			n++
		}
	}
	return n / (to - from).Seconds()
}

// recovery returns the seconds from a stage's beginning to the end of its last second that is not normal:
// in which a question fails, or too few small ones are prompt. That is infinite if the stage ends with it.
func (r *Record) recovery(s stage) float64 {
	for to := s.to; to > s.from; to -= time.Second {
		from := max(s.from, to-time.Second)
		if r.waits(from, to, Light).within(promptWait) >= promptShare && !math.IsInf(r.waits(from, to, questionClasses...).quantile(1), 1) {
			continue
		}
		if to == s.to {
			return math.Inf(1)
		}
		return (to - s.from).Seconds()
	}
	return 0
}

// aftermath describes the seconds of a stage's recovery, and the first normal one.
func (r *Record) aftermath(s stage) string {
	var seconds []string
	for from, took := s.from, r.recovery(s); from < s.to && (from-s.from).Seconds() <= took; from += time.Second {
		to := from + time.Second
		seconds = append(seconds, fmt.Sprintf("%.0f%% %d", r.waits(from, to, Light).within(promptWait), r.waits(from, to, questionClasses...).failed()))
	}
	return strings.Join(seconds, ", ")
}

func (o *Overload) print(out io.Writer, r *Record, stages []stage) error {
	departures := o.departures()
	if o.Duration < overloadDuration {
		departures = append(departures, "a lower --duration")
	}
	if slices.ContainsFunc(stages, func(s stage) bool { return s.late > time.Second }) {
		departures = append(departures, "the benchmark could not send its questions in time")
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%sthe %s mix, in JSON, from clients of the kinds %v; the benchmark has %d cores\n\n", o.title(departures), o.Mix, o.Clients, runtime.GOMAXPROCS(0))
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "load\toffered/s\tanswered/s\tsmall in 250 ms\tin 1 s\twide p99 ms\twrite p99 ms\trefused\tfailed\tslowest reply s\tpeers lost\tnormal after s\tcores\town cores\tsent late s\t")
	card := scorecard{figures: []figure{{key: "capacity", about: "capacity, questions a second", value: o.Capacity}}}
	card.add(figure{key: "small_share", about: "of its processor time, questions about one site take, %", value: 100 * o.smallShare})
	var answersAtFive, slowestRecovery, lost float64
	aftermaths := "\neach second until it is normal: small questions in 250 ms, and how many of any kind failed\n"
	for i, s := range stages {
		half := (s.from + s.to) / 2 // by when queues have filled, or emptied
		all, small, answers := r.waits(s.from, s.to, questionClasses...), r.waits(half, s.to, Light), r.answerRate(half, s.to)
		load, recovery, wide := fmt.Sprintf("%g×", s.times), "", r.waits(s.from, s.to, wideClasses...)
		if s.greedy {
			load = fmt.Sprintf("+%.0f/s greedy", float64(s.greedyAnswers)/(s.to-s.from).Seconds())
			card.add(figure{key: "greedy_failed", about: "beside a greedy user, others' questions that fail", value: float64(all.failed()), none: true})
			card.add(figure{
				key: "greedy_p99", about: "their wide p99, over that without", bar: bar{goal: 2},
				value: wide.quantile(0.99) / max(1, r.waits(stages[i-1].from, s.from, wideClasses...).quantile(0.99)),
			})
		}
		if i > 0 && stages[i-1].times != normalLoad {
			recovery, slowestRecovery = number(r.recovery(s)), max(slowestRecovery, r.recovery(s))
			aftermaths += fmt.Sprintf("after %g×: %s\n", stages[i-1].times, r.aftermath(s))
		}
		lost += float64(s.lost)
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f%%\t%.0f%%\t%.0f\t%.0f\t%d\t%d\t%.1f\t%d\t%s\t%.1f\t%.1f\t%.1f\t\n", load, float64(len(all))/(s.to-s.from).Seconds(), answers,
			small.within(promptWait), small.within(time.Second), wide.quantile(0.99), r.waits(s.from, s.to, Saved).quantile(0.99),
			s.refused, all.failed(), s.slowest.Seconds(), s.lost, recovery, s.cores, s.ownCores, s.late.Seconds())
		switch s.times {
		case 5:
			answersAtFive = answers
			card.add(figure{key: "prompt5", about: "at 5 times, small questions within 250 ms, %", value: small.within(promptWait), bar: bar{goal: promptShare}, atLeast: true})
			card.add(figure{key: "slowest5", about: "at 5 times, the slowest reply, s", value: s.slowest.Seconds(), bar: bar{goal: 2}})
		case 10:
			card.add(figure{key: "answers10", about: "answers at 10 times, % of those at 5", value: 100 * answers / max(1, answersAtFive), bar: bar{goal: 80}, atLeast: true})
		}
	}
	if err := table.Flush(); err != nil {
		return err
	}
	card.add(figure{key: "recovery", about: "normal again after, s", value: slowestRecovery, bar: bar{goal: 3}})
	card.add(figure{key: "peers_lost", about: "peers lost", value: lost, none: true})
	card.add(figure{key: "writes_failed", about: "live writes that fail", value: float64(r.waits(0, math.MaxInt64, Saved).failed()), none: true})
	card.add(figure{key: "memory", about: "a node's own memory, GiB", value: float64(r.NodeMemory) / (1 << 30)})
	if err := card.report(out, b.String()+aftermaths+"\nall stages", r); err != nil {
		return err
	}
	return card.print(out, fmt.Sprintf("overload trial=%d nodes=%d", min(1, len(departures)), o.Nodes))
}
