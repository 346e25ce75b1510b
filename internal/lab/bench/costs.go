package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// drawn is a question and its class.
type drawn struct {
	class Class
	query client.Query
}

// cost is what some questions took.
type cost struct {
	// cpu is the nodes' processor time for each, and p99 the wait of the slowest, in milliseconds.
	cpu, p99 float64
	// rate is how many were asked in a second.
	rate float64
}

// costing asks an idle archive a few questions at a time, to find what they cost.
type costing struct {
	*archive
	client    *client.Client
	questions *questioner
	askers    int

	mu      sync.Mutex
	record  *Record
	samples []sampled
}

// withCosting calls run, and returns the record of all that it asked, compared with the truth.
func (a *archive) withCosting(ctx context.Context, mix Mix, seed uint64, run func(*costing) error) (*Record, error) {
	c, err := NewMeteredClient(a.config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	k := &costing{archive: a, client: c, questions: newQuestioner(a.federation, mix, seed), askers: 2 * len(a.Nodes), record: &Record{Mix: mix}}
	if err := run(k); err != nil {
		return nil, err
	}
	return k.record, k.record.verify(ctx, a.federation, a.settled, k.samples)
}

// draw returns n new questions of the mix, as asked in the last hour that the archive holds.
func (k *costing) draw(n int) []drawn { return k.drawOf(n, k.questions.nextClass) }

func (k *costing) drawOf(n int, next func() Class) []drawn {
	questions := make([]drawn, n)
	for i := range questions {
		questions[i] = k.drawOne(next())
	}
	return questions
}

func (k *costing) drawOne(class Class) drawn {
	return drawn{class, k.questions.question(class, k.settled-k.questions.rng.Int64N(sim.Hour))}
}

func (k *costing) ask(ctx context.Context, questions []drawn) cost {
	var used usage
	var group errgroup.Group
	group.SetLimit(k.askers)
	first, began, before := len(k.record.Waits), time.Now(), used.sample(k.PIDs())
	for _, d := range questions {
		rng := k.questions.fork()
		group.Go(func() error {
			k.askOne(ctx, d, rng)
			return nil
		})
	}
	_ = group.Wait()
	n, these := float64(len(questions)), Record{Waits: k.record.Waits[first:]}
	return cost{
		cpu: 1000 * (used.sample(k.PIDs()) - before) / n, rate: n / time.Since(began).Seconds(),
		p99: these.waits(0, 1, questionClasses...).quantile(0.99),
	}
}

func (k *costing) askOne(ctx context.Context, d drawn, rng *rand.Rand) {
	began := time.Now()
	answer, end, err := query(ctx, k.client, d.query, singleTimeout)
	k.keep(d, answer, 0, end.Sub(began), rng, err)
}

// keep records a question's wait, and samples its answer if it has one.
func (k *costing) keep(d drawn, answer *client.Answer, at, took time.Duration, rng *rand.Rand, err error) {
	var sample *sim.Sample
	if err == nil {
		sample, err = k.federation.Sample(d.query, answer, sampleLimit, rng)
		err = wrong(err)
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.samples = append(k.samples, sampled{sample, len(k.record.Waits)})
	}
	k.record.add(d.class, at, took, d.query.Values().Encode(), err)
}

// startCosts is what questions cost a cluster soon after a start, and later.
type startCosts struct {
	// mix and small are the processor time of a later question of the mix, and of a light one.
	mix, small float64
	// restarted and cold are that of the first questions, with the file cache and without, over that of later ones.
	restarted, cold float64
	// byClass is that of a later question of each other class.
	byClass map[Class]float64
}

// settling is how many sets of questions lie between the first and a later one.
const settling = 3

// settle asks those sets, and lets the work of a start end, so that it counts against the first questions alone.
func (k *costing) settle(ctx context.Context, n int) error {
	k.ask(ctx, k.draw(settling*n))
	return waitQuiet(ctx, time.Minute, k.PIDs())
}

// afterStarts measures a cluster that has just started with empty file caches, and restarts it once.
//
// A few wide questions are most of any set's cost, so two sets do not compare. Each of two sets therefore comes first in
// one life of the nodes and late in the other. No process gets a question twice.
func (k *costing) afterStarts(ctx context.Context, n int) (startCosts, error) {
	a, b := k.draw(n), k.draw(n)
	firstA := k.ask(ctx, a)
	if err := k.settle(ctx, n); err != nil {
		return startCosts{}, err
	}
	laterB := k.ask(ctx, b)
	small := k.ask(ctx, k.drawOf(4*n, func() Class { return Light }))
	if _, err := k.Restart(ctx, k.Nodes...); err != nil {
		return startCosts{}, err
	}
	firstB := k.ask(ctx, b)
	if err := k.settle(ctx, n); err != nil {
		return startCosts{}, err
	}
	laterA := k.ask(ctx, a)
	byClass := map[Class]float64{}
	for _, c := range classes {
		if c.share > 0 && c.class != Light {
			byClass[c.class] = k.ask(ctx, k.drawOf(1+2*n*c.share/100, func() Class { return c.class })).cpu
		}
	}
	return startCosts{
		mix: (laterA.cpu + laterB.cpu) / 2, small: small.cpu, byClass: byClass,
		restarted: firstB.cpu / laterB.cpu, cold: firstA.cpu / laterA.cpu,
	}, ctx.Err()
}
