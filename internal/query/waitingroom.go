package query

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// Questions that are asked again on the chance that they are now good enough get one part in retryShare of the cores.
	retryShare = 64
	// They may take retryBurst at once. Tokens take turns at retryTurn each.
	retryBurst, retryTurn = 100 * time.Millisecond, 5 * time.Millisecond
	// watchShare is the part of the memory for requests that watches may hold besides.
	watchShare = 8
)

// waitingRoom bounds what the questions that wait at a node may take.
type waitingRoom struct {
	seats   int
	retries *rate.Limiter // in nanoseconds of work
	// watches is apart from the node's account, so that they keep no question out.
	watches *memory.Account
	// caughtUp has, by shard, when a watch last began a barrier that passed.
	caughtUp sync.Map
	// open ends when the node stops.
	open  context.Context
	close context.CancelFunc

	mu     sync.Mutex
	seated int
	tokens map[string]*party
}

// party is the questions of one token.
type party struct {
	seated int
	// turn is held by the one that is next to be asked again.
	turn chan struct{}
	// credit is what was paid for tries that turned out to be the last. Every wait ends with one, so they are no extra work.
	credit time.Duration
}

func newWaitingRoom(cfg *Config) *waitingRoom {
	r := &waitingRoom{
		seats:   int(cfg.Account.Limit() / accountEachWaiting),
		retries: rate.NewLimiter(rate.Limit(time.Duration(cfg.Cores)*time.Second/retryShare), int(retryBurst)),
		watches: memory.NewAccount(cfg.Account.Limit() / watchShare), tokens: map[string]*party{},
	}
	if cfg.Connections > 0 {
		r.seats = min(r.seats, cfg.Connections/2)
	}
	r.open, r.close = context.WithCancel(context.Background())
	promauto.With(cfg.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "lacuna_queries_awaiting_readings", Help: "Questions that are held back by their parameter wait.",
	}, func() float64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return float64(r.seated)
	})
	return r
}

// enter takes a seat. A token gets no more than stay free, so there are always some for the next.
func (r *waitingRoom) enter(token string) (*party, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.tokens[token]
	if p == nil {
		p = &party{turn: make(chan struct{}, 1)}
	}
	if p.seated >= r.seats-r.seated {
		return nil, wire.Overloadedf("%d questions wait at this node, %d of them with this token, which is its limit: "+
			"ask another node, or without wait", r.seated, p.seated)
	}
	r.tokens[token] = p
	r.seated++
	p.seated++
	return p, nil
}

// leave gives a seat back, with what was paid for the last try.
func (r *waitingRoom) leave(token string, paid time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := r.tokens[token]
	r.seated--
	p.seated--
	p.credit = min(p.credit+paid, max(retryBurst, paid))
	if p.seated == 0 {
		delete(r.tokens, token)
	}
}

// awaitTurn returns once a question of some cost may be asked again, or ctx has ended, with what it has paid.
func (r *waitingRoom) awaitTurn(ctx context.Context, p *party, cost time.Duration) (paid time.Duration) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return 0
	}
	for paid = r.takeCredit(p, cost); paid < cost; paid += retryTurn {
		if r.retries.WaitN(ctx, int(min(cost-paid, retryTurn))) != nil { // which it says at once if the deadline comes first
			<-ctx.Done()
			return paid
		}
	}
	return cost
}

func (r *waitingRoom) takeCredit(p *party, most time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := min(p.credit, most)
	p.credit -= taken
	return taken
}

// EndWaits sends all questions that wait, now or later, to other nodes.
func (e *Service) EndWaits() { e.waiting.close() }
