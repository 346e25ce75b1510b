package peers

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
	"github.com/lacuna-archive/lacuna/internal/lab/sim/exporters"
)

// Dashboards asks Lacuna and a peer for the panels, rules and look-ups that people have for exporters' series.
// Both stores run at once and take each question in turn, so that a busy host slows them alike.
type Dashboards struct {
	// World is what is loaded, unless Dir holds a world already.
	World exporters.Config
	// Lacuna is the store under test. Peer may be nil.
	Lacuna Peer
	Peer   *Peer
	CPUs   bench.CPUs
	// Dir holds the stores' data, which a later run uses again.
	Dir  string
	Port int
	// Broad chooses the panels that have each kind of expression, and HeldOut the set that is not for tuning.
	Broad, HeldOut bool
	// Only, if set, selects trials by their names and Lacuna's address, as in "site 1h fresh: changes, observed".
	Only *regexp.Regexp
	// For is how long each trial is asked at least.
	For time.Duration
	// NoCheck leaves the answers unchecked.
	NoCheck bool
	// LoadOnly asks nothing, and has the peer merge its files. Otherwise it does not, since that slows its short ranges.
	LoadOnly bool
	Log      bench.Log
}

// contents is what Dir holds.
type contents struct {
	World exporters.Config
	// Samples has the number of samples of each store that is wholly loaded.
	Samples map[string]int64
}

// exporterStore is a store that can take exporters' series.
type exporterStore interface {
	store
	speaksPromQL
	loadExporters(context.Context, *exporters.World) (samples int64, err error)
}

func (l *lacuna) loadExporters(ctx context.Context, w *exporters.World) (int64, error) {
	err := w.Declare(ctx, l.client)
	if err != nil {
		return 0, err
	}
	return w.Load(ctx, sim.ClientSink(l.client).Patiently)
}

func (p *promQL) loadExporters(ctx context.Context, w *exporters.World) (int64, error) {
	return w.RemoteWrite(ctx, p.send)
}

// Run loads what is not loaded yet, asks, and checks Lacuna's answers.
func (d Dashboards) Run(ctx context.Context) (*Ratios, error) {
	held, err := d.readContents()
	if err != nil {
		return nil, err
	}
	world, err := exporters.New(held.World)
	if err != nil {
		return nil, err
	}
	r := &Ratios{title: fmt.Sprintf("%d machines at %d sites, %d series, %d hours; %d CPUs",
		world.Machines, world.Sites, world.Series(), (world.To-world.From)/sim.Hour, d.CPUs.Count())}
	stores := []Peer{d.Lacuna}
	if d.Peer != nil {
		stores = append(stores, *d.Peer)
	}
	err = d.withLoaded(ctx, world, held, stores, nil, func(running []exporterStore) error {
		if d.LoadOnly {
			return nil
		}
		return d.askAll(ctx, world, running, r)
	})
	if err != nil {
		return nil, err
	}
	for _, p := range stores {
		size, err := sizeOf(filepath.Join(d.Dir, p.Name))
		if err != nil {
			return nil, err
		}
		r.bytes = append(r.bytes, fmt.Sprintf("%.3f in %s", float64(size)/float64(p.copies)/float64(held.Samples[p.Name]), p.Name))
	}
	if !d.NoCheck && !d.LoadOnly {
		fmt.Fprintln(d.Log.Notes, "checking the answers")
		r.check(ctx, world)
	}
	return r, ctx.Err()
}

func (d Dashboards) contentsFile() string { return filepath.Join(d.Dir, "exporters.json") }

func (d Dashboards) readContents() (*contents, error) {
	held := &contents{World: d.World, Samples: map[string]int64{}}
	text, err := os.ReadFile(d.contentsFile())
	if errors.Is(err, fs.ErrNotExist) {
		return held, nil
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(d.Log.Notes, "%s holds a world already, which is used as it is\n", d.Dir)
	return held, json.Unmarshal(text, held)
}

// withLoaded starts and loads the stores one after another, and uses them while they all run.
func (d Dashboards) withLoaded(
	ctx context.Context, w *exporters.World, held *contents, left []Peer, running []exporterStore, use func([]exporterStore) error,
) (err error) {
	if len(left) == 0 {
		return use(running)
	}
	p := left[0]
	s := setting{dir: filepath.Join(d.Dir, p.Name), cpus: d.CPUs, port: d.Port, unmerged: !d.LoadOnly}
	if len(running) > 0 && d.Port != 0 {
		s.port += 6 // after those of Lacuna's nodes
	}
	s.address, err = freeAddress(s.port)
	if err != nil {
		return err
	}
	if held.Samples[p.Name] == 0 {
		err = os.Mkdir(s.dir, 0o700)
		if err != nil {
			return fmt.Errorf("%w; if an earlier load was cut short, remove that folder", err)
		}
	}
	return p.with(ctx, s, func(opened store) error {
		st := opened.(exporterStore)
		err := d.load(ctx, w, held, p.Name, st)
		if err != nil {
			return fmt.Errorf("%s: %w", p.Name, err)
		}
		return d.withLoaded(ctx, w, held, left[1:], append(running, st), use)
	})
}

func (d Dashboards) load(ctx context.Context, w *exporters.World, held *contents, name string, st exporterStore) (err error) {
	if held.Samples[name] > 0 {
		return st.settle(ctx)
	}
	began, used := time.Now(), processorTime(st.processes())
	samples, err := st.loadExporters(ctx, w)
	if err != nil {
		return err
	}
	took := time.Since(began)
	err = st.settle(ctx)
	if err != nil {
		return err
	}
	fmt.Fprintf(d.Log.Notes, "%s took %d samples in %.0f s, with %d ns of processor time each\n",
		name, samples, took.Seconds(), (processorTime(st.processes())-used).Nanoseconds()/samples)
	held.Samples[name] = samples
	text, err := json.Marshal(held)
	if err != nil {
		return err
	}
	return os.WriteFile(d.contentsFile(), text, 0o600)
}

// address is a way to ask: one of Lacuna's two addresses, or the peer's.
type address int

const (
	plain address = iota
	observed
	peerAddress
)

func (a address) String() string { return [...]string{"plain", "observed", "peer"}[a] }

func (d Dashboards) askAll(ctx context.Context, w *exporters.World, stores []exporterStore, r *Ratios) error {
	set := tuned
	switch {
	case d.HeldOut:
		set = heldOut
	case d.Broad:
		set = broad
	}
	// A fresh trial's steps must be new to the stores even if they have been asked by an earlier run.
	first := rand.IntN(1000)
	for _, t := range set.trials(w) {
		o := &outcome{trial: t}
		for _, a := range []address{plain, observed} {
			if (a == plain || !t.isLookUp()) && (d.Only == nil || d.Only.MatchString(t.name()+", "+a.String())) {
				o.timings[a] = d.time(ctx, w, stores[0], t, a, first)
			}
		}
		if o.timings[plain] == nil && o.timings[observed] == nil {
			continue
		}
		if len(stores) > 1 {
			o.timings[peerAddress] = d.time(ctx, w, stores[1], t, peerAddress, first)
			o.timings[peerAddress].body = nil
		}
		if len(r.outcomes) == 0 || r.outcomes[len(r.outcomes)-1].group != t.group {
			fmt.Fprintf(d.Log.Notes, "asking: %s\n", t.group)
		}
		r.outcomes = append(r.outcomes, o)
	}
	if len(r.outcomes) == 0 {
		return fmt.Errorf("no trial's name matches %q; names are such as %q", d.Only, set.trials(w)[0].name()+", plain")
	}
	return ctx.Err()
}

// time asks one trial at one address. A sliding trial stays with one node, as a connection of Grafana's would.
func (d Dashboards) time(ctx context.Context, w *exporters.World, st exporterStore, t trial, a address, first int) *timing {
	base := st.api().base
	if a == observed {
		base += "/observed"
	}
	result, least := &timing{}, freshAskings
	ask := func(i int) time.Duration {
		params := t.params(t.end(w, i))
		if a == peerAddress && !t.sliding {
			params.Set("nocache", "1")
		}
		began := time.Now()
		body, err := fetch(ctx, http.MethodGet, base+"/api/v1/"+t.endpoint+"?"+params.Encode(), nil, nil)
		result.err = err
		if i == first+least-1 {
			result.body, result.end = body, t.end(w, i)
		}
		return time.Since(began)
	}
	if t.sliding {
		ask(0)
		first, least = 1, refreshes
	}
	var waits []time.Duration
	began, used := time.Now(), processorTime(st.processes())
	// Quick trials are asked more often, since their waits vary most.
	for result.err == nil && (len(waits) < least || time.Since(began) < d.For || len(waits) < 3*least && time.Since(began) < 20*time.Millisecond) {
		waits = append(waits, ask(first+len(waits)))
	}
	if result.err != nil {
		return result
	}
	askings := time.Duration(len(waits))
	result.wait, result.cpu = time.Since(began)/askings, (processorTime(st.processes())-used)/askings
	if !t.sliding {
		result.wait = slices.Sorted(slices.Values(waits))[askings/2]
	}
	return result
}

// check compares one answer of each trial and address with the truth.
func (r *Ratios) check(ctx context.Context, w *exporters.World) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, o := range r.outcomes {
		group.Go(func() error {
			o.check(ctx, w)
			return nil
		})
	}
	_ = group.Wait() // each outcome keeps its own errors
}
