package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// declared is the class of a declaration's wait. It has no goal.
const declared Class = "declared"

// churn adds machines to the federation's sites and retires them again, each in a request of its
// own, until stop is closed. It returns the number of requests.
func (r *growing) churn(ctx context.Context, stop <-chan struct{}) (requests int64, err error) {
	streams := map[string]client.Stream{}
	for _, s := range r.Federation.Streams {
		streams[string(s.Metric)] = client.Stream{Period: client.Duration(sim.Period)}
	}
	declare := func(m client.Machine) error {
		began := time.Now()
		end, err := Measure(ctx, timeout, func(ctx context.Context) error {
			_, err := r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{m}})
			return err
		})
		r.note(declared, end.Sub(began), m.Name, nil, err)
		return err
	}
	var declaring sync.WaitGroup
	defer declaring.Wait()
	sites := newQuestioner(r.Federation, r.Mix, r.Seed)
	for tick := time.Tick(time.Duration(float64(time.Second) / r.Churn)); ; {
		site := sites.site()
		m := client.Machine{Name: fmt.Sprintf("x%d.%s", time.Now().UnixNano(), site.Name),
			Site: site.Name, Streams: streams}
		if grid := site.Machines[0].Label("grid"); grid != "" {
			m.Labels = map[string]string{"grid": grid}
		}
		requests += 2
		declaring.Go(func() {
			if declare(m) == nil {
				_ = declare(client.Machine{Name: m.Name, End: new(time.Now().UnixMilli() + 10*sim.Minute)}) // noted
			}
		})
		select {
		case <-tick:
		case <-stop:
			return requests, ctx.Err()
		}
	}
}

// inChurn returns a step's work with churn beside it.
func (r *growing) inChurn(work func(context.Context, *step) error) func(context.Context, *step) error {
	return func(ctx context.Context, s *step) error {
		stop, churned := make(chan struct{}), make(chan error)
		go func() {
			_, err := r.churn(ctx, stop)
			churned <- err
		}()
		err := work(ctx, s)
		close(stop)
		return errors.Join(err, <-churned)
	}
}
