package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/wire"
)

// operator changes the retention while other faults go on. Each of its requests asks for a few milliseconds
// more than the last, so the retention tells which of them has taken effect.
type operator struct {
	// random is apart from the world's, so that leaving these faults out changes no other.
	random *rand.Rand
	config client.Config
	asked  time.Duration
	busy   sync.WaitGroup

	mu sync.Mutex
	// void says why a retention must never be in force, and seen holds those that have been.
	void map[string]string
	seen map[string]bool
}

// meddle adds to a burst the faults that concern requests.
func (w *world) meddle() {
	late, depose := w.operator.random.IntN(2) == 0, w.operator.random.IntN(4) == 0
	if late && chosen("late") {
		w.overtakeRequest()
		w.repeatRequest()
	}
	if depose && chosen("depose") {
		w.deposeLeader()
	}
}

func (w *world) nextRetention() wire.RetentionChange {
	w.operator.asked += time.Millisecond
	return wire.RetentionChange{Retention: wire.Duration((w.retention + w.operator.asked).Milliseconds()).String(), Confirm: true}
}

func (o *operator) forbid(change wire.RetentionChange, why string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.void[change.Retention] = why
}

// overtakeRequest gives up a request that hangs on its link, and makes another. If that succeeds, the first arrives.
func (w *world) overtakeRequest() {
	o, first, second := &w.operator, w.nextRetention(), w.nextRetention()
	lateBy := time.Duration(o.random.Int64N(int64(3 * time.Second)))
	o.busy.Go(func() {
		ctx, giveUp := context.WithTimeout(context.Background(), 10*time.Second)
		defer giveUp()
		var held func()
		stalling := o.config
		stalling.URLs = stalling.URLs[:1]
		stalling.Transport = link(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodGet {
				return o.config.Transport.RoundTrip(r)
			}
			held = copyOf(o.config.Transport, r)
			giveUp()
			return nil, context.Canceled
		})
		c, err := client.New(stalling)
		w.must(err)
		defer c.Close()
		if _ = c.SetRetention(ctx, first); !errors.Is(ctx.Err(), context.Canceled) {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if w.admin.SetRetention(ctx, second) == nil {
			o.forbid(first, "was given up and overridden")
			time.Sleep(lateBy)
			w.log.note("deliver the request for %s, after that for %s", first.Retention, second.Retention)
			held()
		}
	})
}

// repeatRequest makes two requests at one node, and then delivers a copy of the first. That must not undo the second.
func (w *world) repeatRequest() {
	o, first, second := &w.operator, w.nextRetention(), w.nextRetention()
	o.busy.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		defer cancel()
		var again atomic.Pointer[func()]
		copying := o.config
		copying.URLs = copying.URLs[len(copying.URLs)-1:]
		copying.Transport = link(func(r *http.Request) (*http.Response, error) {
			if r.Method == http.MethodPost {
				again.CompareAndSwap(nil, new(copyOf(o.config.Transport, r)))
			}
			return o.config.Transport.RoundTrip(r)
		})
		c, err := client.New(copying)
		w.must(err)
		defer c.Close()
		if c.SetRetention(ctx, first) != nil || c.SetRetention(ctx, second) != nil {
			return
		}
		w.log.note("repeat the request for %s, after that for %s", first.Retention, second.Retention)
		(*again.Load())()
		if cluster, err := c.Cluster(ctx); err == nil && cluster.Retention == first.Retention {
			w.failf("a copy of the request for %s has undone that for %s", first.Retention, second.Retention)
		}
	})
}

var leading = regexp.MustCompile(`msg="leading the inventory" node=(n\d+)`)

// deposeLeader takes the lead of the inventory from a node that does not know it yet.
func (w *world) deposeLeader() {
	handOver, luck := w.operator.random.IntN(2) == 0, w.operator.random.Float64()
	w.log.mu.Lock()
	reigns := leading.FindAllSubmatch(w.log.text.Bytes(), -1)
	w.log.mu.Unlock()
	h := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.name == string(reigns[len(reigns)-1][1]) })]
	if handOver && h.life != nil && len(w.members()) > 3 && w.draining == nil {
		w.handOverUnawares(h)
	} else {
		w.deafenDuringChange(h, time.Duration(luck*float64(12*w.delay)))
	}
}

// handOverUnawares drains the leader, which hears the other voters late. The nodes without a vote bring it its
// successor's changes sooner.
func (w *world) handOverUnawares(h *host) {
	w.note(fmt.Sprintf("depose %s, which hears the voters late", h.name), h)
	set := func(state string) {
		w.administer(fmt.Sprintf("make %s %s", h.name, state), func(ctx context.Context) error {
			return w.admin.SetMemberState(ctx, h.name, state)
		})
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	members, _ := w.admin.Members(ctx) // without them, it hands over as usual
	for _, m := range members {
		if m.Voter && m.Name != h.name {
			w.network.SetLink(m.Name, h.name, memnet.Link{Delay: 300 * time.Millisecond})
		}
	}
	set("draining")
	w.undo = append(w.undo, func() { set("active") })
	time.Sleep(5 * time.Second)
}

// deafenDuringChange asks the leader for a change. A few messages later it hears no more from its peers, while they
// still hear it, and that lasts until it has given up.
func (w *world) deafenDuringChange(h *host, after time.Duration) {
	o := &w.operator
	alone := o.config
	alone.URLs, alone.Patience = []string{"http://" + h.cfg.Listen}, -1
	// call sends one request, and returns the node's own word on it.
	call := func(ctx context.Context, method, path string, params url.Values, in, out any) error {
		c, err := client.New(alone)
		w.must(err)
		defer c.Close()
		return c.Call(ctx, method, path, params, in, out)
	}
	// The ticket is taken first, so that the cut meets the changes. One of those goes without it.
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var given wire.Ticket
	requests := []url.Values{nil}
	if call(ctx, http.MethodGet, "/v1/ticket", nil, nil, &given) == nil {
		requests = []url.Values{{"ticket": {given.Ticket}}, nil}
	}
	for _, params := range requests {
		change := w.nextRetention()
		o.busy.Go(func() {
			err := call(context.Background(), http.MethodPost, "/v1/retention", params, change, nil)
			if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code != "unknown_outcome" {
				o.forbid(change, fmt.Sprintf("was refused: %v", err))
			}
		})
	}
	time.Sleep(after)
	w.note(fmt.Sprintf("depose %s, which hears no peer", h.name), h)
	for _, other := range w.hosts {
		if other != h {
			w.network.SetLink(other.name, h.name, memnet.Link{Cut: true})
		}
	}
	time.Sleep(6 * time.Second)
}

// watchRetention notes each retention that some node shows until ctx ends, and then checks them.
func (w *world) watchRetention(ctx context.Context) {
	o := &w.operator
	look := func() {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		if cluster, err := w.admin.Cluster(ctx); err == nil {
			o.seen[cluster.Retention] = true
		}
	}
	for sleep.For(ctx, 300*time.Millisecond) == nil {
		look()
	}
	o.busy.Wait()
	look()
	for retention, why := range o.void {
		if o.seen[retention] {
			w.failf("the retention of %s has taken effect, though its request %s", retention, why)
		}
	}
}

// link is an [http.RoundTripper].
type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

// doubling passes requests on, and sends some of those that have changed the inventory again a little later.
func doubling(to http.RoundTripper) http.RoundTripper {
	changes := []string{"/v1/machines", "/v1/retention", "/v1/nodes"}
	return link(func(r *http.Request) (*http.Response, error) {
		if r.Method != http.MethodPost || !slices.Contains(changes, r.URL.Path) || rand.N(3) > 0 || !chosen("double") {
			return to.RoundTrip(r)
		}
		again := copyOf(to, r)
		reply, err := to.RoundTrip(r)
		if err == nil && reply.StatusCode == http.StatusOK {
			time.AfterFunc(rand.N(8*time.Second), again)
		}
		return reply, err
	})
}

// copyOf returns a function that sends a copy of a request, which outlives the request's caller.
func copyOf(to http.RoundTripper, r *http.Request) func() {
	body, _ := io.ReadAll(r.Body) // it is in memory
	r.Body = io.NopCloser(bytes.NewReader(body))
	late := r.Clone(context.Background())
	late.Body = io.NopCloser(bytes.NewReader(body))
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		defer cancel()
		if reply, err := to.RoundTrip(late.WithContext(ctx)); err == nil {
			_ = reply.Body.Close()
		}
	}
}
