package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/drive"
	"github.com/lacuna-archive/lacuna/internal/lab/check/judge"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
)

const (
	day          = 24 * time.Hour
	retention    = 5 * day
	replaceAfter = 40 * time.Second
	// healWithin is how long the cluster may take to be whole again once every fault is over.
	healWithin = time.Minute
)

// midnight is when a day expires. Each run begins shortly before it.
var midnight = time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)

// world is one run. Only its own goroutine calls its methods, but for failf.
type world struct {
	// random chooses the faults. Whatever depends on how the cluster reacts draws from detail
	// instead, so that a replay makes the same choices.
	random, detail *rand.Rand
	folder         string
	network        *memnet.Network
	delay          time.Duration // of a sound link
	hosts          []*host
	admin          *client.Client
	operator       operator
	schedulers     *schedulers
	readRandom     *rand.Rand
	log            logbook
	record         bytes.Buffer

	// retention is the shortest that has been asked for.
	retention time.Duration
	// loser is the node that has lost data since the cluster was last whole, if any.
	loser *host
	// rolledBack is set while all nodes may have come back on old disks.
	rolledBack bool
	// draining is the node that has been told to give up its replicas, if any.
	draining *host
	// out names the nodes that count as down, whatever they say, until the cluster is whole again.
	out map[string]bool
	// clocksWrong is set from when the time may be in doubt until then.
	clocksWrong bool
	faults      []judge.Fault
	// afterBurst holds what takes time, and would keep the faults of a burst from coming together.
	afterBurst []func()
	// undo ends the faults that last.
	undo []func()
	// copies counts the hosts that have run a copy of a data folder.
	copies int

	mu       sync.Mutex
	failures []string
}

func newWorld(seed uint64, folder string) *world {
	return &world{
		random: rand.New(rand.NewPCG(seed, 1)), detail: rand.New(rand.NewPCG(seed, 2)), folder: folder,
		retention: retention, out: map[string]bool{}, schedulers: newSchedulers(),
		readRandom: rand.New(rand.NewPCG(seed, 4)),
		operator:   operator{random: rand.New(rand.NewPCG(seed, 3)), void: map[string]string{}, seen: map[string]bool{}},
	}
}

func (w *world) failf(format string, args ...any) {
	w.log.note("FAILED: "+format, args...)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failures = append(w.failures, fmt.Sprintf(format, args...))
}

// must is for the test's own use of real files.
func (w *world) must(err error) {
	if err != nil {
		panic(err)
	}
}

func (w *world) newFolder() string {
	folder, err := os.MkdirTemp(w.folder, "")
	w.must(err)
	return folder
}

// run founds a cluster, and takes it through some episodes of faults under load.
func (w *world) run(episodes int) {
	time.Sleep(time.Until(midnight.Add(-w.between(5*time.Second, time.Duration(episodes)*15*time.Second))))
	w.delay = w.between(200*time.Microsecond, 20*time.Millisecond)
	w.network = memnet.New(w.delay)
	w.log.written = make(chan struct{})
	cfg := w.found(3 + w.random.IntN(2))
	defer w.close()
	if !w.awaitWhole() {
		return
	}
	load, stop := context.WithCancel(context.Background())
	var loading sync.WaitGroup
	loading.Go(func() {
		if err := drive.Run(load, cfg, &w.record); err != nil {
			w.failf("the load: %v", err)
		}
	})
	loading.Go(func() { w.watchRetention(load) })
	if chosen("reset") {
		loading.Go(func() { w.keepResetting(load) })
	}
	time.Sleep(3 * time.Second)
	for range episodes {
		if !w.episode() {
			w.killAll() // Requests that can never succeed are cheaper to refuse outright.
			break
		}
		time.Sleep(w.between(100*time.Millisecond, 2*time.Second))
	}
	stop()
	loading.Wait()
}

// found starts some nodes, and provides for one more that may join.
func (w *world) found(founders int) drive.Config {
	users := w.network.Start("users")
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return users.Dial(ctx, address) }
	transport := &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 16, IdleConnTimeout: 10 * time.Second}
	cfg := drive.Config{
		Client: client.Config{Transport: doubling(transport)}, Sites: 48, Rate: oneOf(w, 15, 30, 60), Turnover: oneOf(w, 0, 10),
		Pending: 50, Settle: healWithin,
	}
	peers := map[string]string{}
	for i := range founders + 1 {
		h := w.newHost(fmt.Sprint("n", i+1), i, peers)
		if i < founders {
			peers[h.name] = h.cfg.PeerListen
		}
		w.hosts, cfg.Names = append(w.hosts, h), append(cfg.Names, h.name)
		cfg.Client.URLs = append(cfg.Client.URLs, "http://"+h.cfg.Listen)
	}
	for _, h := range w.hosts[:founders] {
		h.inUse = true
		h.start()
	}
	// A request without a ticket counts as made when it arrives, so this one's are never doubled.
	w.operator.config = client.Config{URLs: cfg.Client.URLs, Transport: transport}
	var err error
	w.admin, err = client.New(cfg.Client)
	w.must(err)
	return cfg
}

func (w *world) killAll() {
	for _, h := range w.hosts {
		h.kill()
	}
}

func (w *world) close() {
	w.killAll()
	w.admin.Close()
	time.Sleep(time.Minute) // for idle connections to end
}

func (w *world) members() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !h.inUse })
}

// note records a fault, and the nodes that count as down from now on.
func (w *world) note(name string, out ...*host) {
	for _, h := range out {
		w.out[h.name] = true
	}
	w.clocksWrong = w.clocksWrong || w.noRightClock()
	w.log.note("%s", name)
	w.faults = append(w.faults, judge.Fault{
		At: time.Now(), Name: name, Out: slices.Sorted(maps.Keys(w.out)), ClocksWrong: w.clocksWrong,
	})
}

// heal ends every fault, and reports whether the cluster then becomes whole with no operator's help.
func (w *world) heal() bool {
	w.note("heal")
	for _, undo := range w.undo {
		undo()
	}
	w.network.Heal()
	if !w.awaitWhole() {
		return false
	}
	w.undo, w.loser, w.clocksWrong = nil, nil, false
	clear(w.out)
	w.note("whole")
	return true
}

// awaitWhole waits until nothing has been lacking for a second.
func (w *world) awaitWhole() bool {
	deadline := time.Now().Add(healWithin)
	for soundSince := time.Now(); time.Since(soundSince) < time.Second; time.Sleep(200 * time.Millisecond) {
		err := w.lacking()
		if err == nil {
			continue
		}
		if soundSince = time.Now(); soundSince.After(deadline) {
			w.failf("the cluster is not whole after %v without a fault: %v", healWithin, err)
			return false
		}
	}
	return true
}

// lacking starts the nodes that do not run, as a supervisor would, and says what is not yet sound.
// A move that is still copying lacks nothing.
func (w *world) lacking() error {
	var lacks []error
	for _, h := range w.members() {
		if h.life != nil && h.life.exited() {
			h.stop()
		}
		if h.start(); h.life == nil {
			return fmt.Errorf("%s does not start; see its log", h.name)
		}
		err := h.life.node.Ready()
		if err != nil {
			lacks = append(lacks, fmt.Errorf("%s: %w", h.name, err))
		}
		h.vouchIfAsked(err)
	}
	if len(lacks) > 0 {
		return errors.Join(lacks...)
	}
	cluster := w.hosts[0].life.node.Cluster(context.Background())
	for _, shard := range cluster.Shards {
		if len(shard.Short) > 0 && (w.loser != nil || len(shard.Short) > 1) {
			return fmt.Errorf("shard %d is short of %v", shard.ID, shard.Short)
		}
	}
	return nil
}

// between draws a duration, with each order of magnitude as likely as the next.
func (w *world) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), w.random.Float64()))
}

// noRightClock reports whether several clocks are wrong, and every member with a right one is out.
func (w *world) noRightClock() bool {
	wrong := 0
	for _, h := range w.members() {
		if h.ahead.Load() != 0 {
			wrong++
		} else if !w.out[h.name] {
			return false
		}
	}
	return wrong > 1
}
