package bench

import (
	"bytes"
	"context"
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

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

const (
	overloadClients  = 50
	overloadDuration = 10 * time.Second
	// normalLoad is the share of the capacity that is asked before and after each overload.
	normalLoad = 0.5
	// A small question is prompt if it is answered within promptWait. In a normal second, promptShare of them are.
	promptWait  = 250 * time.Millisecond
	promptShare = 90.0 // percent
)

var overloads = []float64{2, 5, 10}

// Overload asks several times as many questions as the archive can answer, and sees how soon it is normal again.
// The clients are Go clients, which try again after a refusal until the question times out.
type Overload struct {
	Rig
	Mix Mix
	// Capacity is in questions a second. It is measured if it is zero.
	Capacity float64
	// Duration is that of each overload. Twice as long follows for recovery.
	Duration time.Duration
	Seed     uint64
}

// stage is a stretch of one offered load.
type stage struct {
	times    float64 // the capacity
	from, to time.Duration
	// Of the questions that were due in it: how many met a refusal, and the longest wait for one reply.
	refused int
	slowest time.Duration
	// ownCores is what the benchmark used, and lost how often a node logged that it had lost a peer.
	ownCores float64
	lost     int
	// late is the most by which the benchmark sent a question after it was due.
	late time.Duration
}

func (o *Overload) stages() []stage {
	stages := []stage{{times: normalLoad, to: o.Duration}}
	for _, times := range overloads {
		at := stages[len(stages)-1].to
		stages = append(stages, stage{times: times, from: at, to: at + o.Duration}, stage{times: normalLoad, from: at + o.Duration, to: at + 3*o.Duration})
	}
	return stages
}

// Run prints the table of answers against offered load. It returns how many answers were wrong.
func (o *Overload) Run(ctx context.Context, out io.Writer) (wrong int, err error) {
	stages := o.stages()
	var record *Record
	err = o.with(ctx, []content{fiveMetrics}, func() error {
		return o.withCopy(ctx, fiveMetrics, func(a *archive) (err error) {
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
	if o.Capacity == 0 {
		o.Capacity = math.Ceil(k.ask(ctx, k.draw(n)).rate)
	}
	for i := range k.record.Waits {
		k.record.Waits[i].At = -time.Hour // before any stage, and still checked
	}
	clients := make([]*client.Client, overloadClients)
	for i := range clients {
		c, err := NewMeteredClient(k.config)
		if err != nil {
			return err
		}
		defer c.Close()
		clients[i] = c
	}
	type planned struct {
		drawn
		due time.Duration
	}
	plans := make([][]planned, len(stages))
	for i, s := range stages {
		for due := s.from; due < s.to; due += k.questions.pause(s.times * o.Capacity) {
			plans[i] = append(plans[i], planned{k.drawOne(k.questions.nextClass()), due})
		}
	}
	defer spareThreads()()
	var asking sync.WaitGroup
	begin, self := time.Now(), []int{os.Getpid()}
	for i := range stages {
		s := &stages[i]
		fmt.Fprintf(o.Log.Notes, "asking %.0f questions a second\n", s.times*o.Capacity)
		began, used, lost := time.Now(), CPUSeconds(self), k.peersLost()
		for _, p := range plans[i] {
			rng, c := k.questions.fork(), oneOf(k.questions, clients...)
			if sleep.Until(ctx, begin.Add(p.due)) != nil {
				break
			}
			asking.Go(func() { k.askPatiently(ctx, c, s, p.drawn, begin, p.due, rng) })
		}
		s.ownCores, s.lost = (CPUSeconds(self)-used)/time.Since(began).Seconds(), k.peersLost()-lost
	}
	asking.Wait()
	return k.mend(ctx, k.record)
}

// askPatiently takes an answer that comes after a refusal for an answer.
func (k *costing) askPatiently(ctx context.Context, c *client.Client, s *stage, d drawn, begin time.Time, due time.Duration, rng *rand.Rand) {
	var answer *client.Answer
	var took time.Duration
	late := time.Since(begin) - due
	t, err := traced(ctx, timeout, func(ctx context.Context) (err error) {
		answer, err = c.Query(ctx, d.query)
		return err
	})
	if err == nil {
		took = t.lastByte.Load().Sub(begin) - due
	}
	k.keep(d, answer, due, took, rng, err)
	k.mu.Lock()
	defer k.mu.Unlock()
	s.slowest, s.late = max(s.slowest, time.Duration(t.slowest.Load())), max(s.late, late)
	if t.refusal.Load() != 0 {
		s.refused++
	}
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

// answerRate returns how many answers came each second in [from, to), whenever they were asked for.
func (r *Record) answerRate(from, to time.Duration) float64 {
	var n float64
	for _, w := range r.Waits {
		if end := w.At + w.Took; w.Failure == "" && end >= from && end < to {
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

func (o *Overload) print(out io.Writer, r *Record, stages []stage) error {
	departures := o.departures()
	if o.Duration < overloadDuration {
		departures = append(departures, "a lower --duration")
	}
	if slices.ContainsFunc(stages, func(s stage) bool { return s.late > time.Second }) {
		departures = append(departures, "the benchmark could not send its questions in time")
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%sthe %s mix, in JSON; the benchmark has %d cores\n\n", o.title(departures), o.Mix, runtime.GOMAXPROCS(0))
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "load\toffered/s\tanswered/s\tsmall in 250 ms\tin 1 s\trefused\tfailed\tslowest reply s\tpeers lost\tnormal after s\town cores\tsent late s\t")
	card := scorecard{figures: []figure{{key: "capacity", about: "capacity, questions a second", value: o.Capacity}}}
	var answersAtFive, slowestRecovery, lost float64
	for i, s := range stages {
		half := (s.from + s.to) / 2 // by when queues have filled, or emptied
		all, small, answers := r.waits(s.from, s.to, questionClasses...), r.waits(half, s.to, Light), r.answerRate(half, s.to)
		answered, _ := slices.BinarySearch(all, math.Inf(1))
		recovery := ""
		if s.times == normalLoad && i > 0 {
			recovery, slowestRecovery = number(r.recovery(s)), max(slowestRecovery, r.recovery(s))
		}
		lost += float64(s.lost)
		fmt.Fprintf(table, "%g×\t%.0f\t%.0f\t%.0f%%\t%.0f%%\t%d\t%d\t%.1f\t%d\t%s\t%.1f\t%.1f\t\n", s.times, float64(len(all))/(s.to-s.from).Seconds(), answers,
			small.within(promptWait), small.within(time.Second), s.refused, len(all)-answered, s.slowest.Seconds(), s.lost, recovery, s.ownCores, s.late.Seconds())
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
	if err := card.report(out, b.String()+"\nall stages", r); err != nil {
		return err
	}
	return card.print(out, fmt.Sprintf("overload trial=%d nodes=%d", min(1, len(departures)), o.Nodes))
}
