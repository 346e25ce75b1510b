// Package relay takes Prometheus remote write and OTLP, and numbers the samples into a spool.
//
// A request is decoded (decode.go) and sorted by source (series.go). A source then takes one series
// (choice.go) or the sum of several (sum.go), and numbers its samples in whatever order they come
// (number.go). Samples that cannot be judged yet wait in the source's book (book.go). The reply waits until all
// of that is durable. A sample that cannot be stored leaves a hole (lost.go), and its reason goes to the log.
//
// Series that keep their labels are put together into scrapes (gather.go), each of which is numbered as one sample.
// The same record tells a sum that its scrape is whole (count.go). Every wait for a sender goes by one clock (clock.go).
package relay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/exporter"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/pool"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/wire"
)

// Config says which samples a relay takes, and from whom.
type Config struct {
	// Rules choose the series to pass on. Others are ignored.
	Rules []Rule
	// Series chooses those that keep their labels, from senders and from Exporters. Adviser is for the same selectors.
	Series    selection.Set
	Exporters []*exporter.Exporter
	Adviser   *selection.Adviser
	// MachineLabel names the label that tells the machine.
	MachineLabel string
	// Names says what has been told of the names that it gives.
	Names naming.Told
	// Unnamed is the machine that stands for series without that label. It gets no reading, since they
	// may be of several machines or of none. So it is a tail, which keeps totals from being complete.
	Unnamed string
	// ReplicaLabels name the labels that tell apart senders which scrape the same targets. A name may
	// begin with *, for any beginning. If it is nil, the usual names count where an up proves them.
	ReplicaLabels []string
	// DistinctLabels name the labels by which targets of one job and instance measure different things, whoever sends them.
	DistinctLabels []string
	// Senders has a reader for each sender whose address is known.
	Senders []*sender.Reader
	// Pools have machines that come and go. PassLabels must have their labels. RunCommand returns the output of a roster's command.
	Pools      []pool.Pool
	RunCommand func(ctx context.Context, command string) (string, error)
	// OneSite says that all targets belong to the spool's Site, whatever values their label site has.
	Site    string
	OneSite bool
	// WholeAfter, if set, says that senders deliver a scrape's samples within that time of each other, whatever its count says.
	WholeAfter client.Duration
	// WholeBefore says that no part of the scrapes before this time was lost with another spool, or around an upgrade.
	WholeBefore int64
	// PassLabels name the labels of series that become those of their machines.
	PassLabels []string
	// Interval is the usual time between a series' samples, unless a request's URL gives another.
	Interval client.Duration
	// Secret, if set, returns what must come with each request as a bearer token.
	Secret func() string
	// Guests are the other users of the machine who may send if there is no secret.
	Guests localuser.Guests
	Spool  *spool.Spool
	Log    *slog.Logger
	// Now is the clock. The default is [time.Now].
	Now func() time.Time
}

const (
	// WritePath is where samples are posted.
	WritePath = "/api/v1/write"
	// maxRequests is how many are read at once. Others wait on their connections.
	maxRequests = 16
	// sourcesAtOnce is how many one transaction looks at when their time has come.
	sourcesAtOnce = 256
)

// Relay is the handler of a relay. It also serves its own figures at /metrics.
type Relay struct {
	Config
	http.Handler
	rulesByName map[string][]*Rule
	sums        []*Rule
	checks      health.Checks
	turns       chan struct{}
	outcomes    *prometheus.CounterVec
	targets     targets
	siblings    siblings
	spellings   spellings
	watch       watch
	keepers     []*pool.Keeper
	// labels holds the [machineLabels] of each machine. Once the relay runs, it changes only with a transaction.
	labels sync.Map
	// scraped has the job and the instance of each of the Exporters.
	scraped map[[2]string]bool
	// warnings holds a [rate.Sometimes] for each kind of warning.
	warnings sync.Map
	// notice, if set, gets every warning in place of the log.
	notice   func(message string, args ...any)
	wasAsked atomic.Bool
	// alarms holds an [alarm] for each source that has something to do once some time has passed.
	alarms sync.Map
	// enrolled is closed once the spool may take the parts of sums.
	enrolled      chan struct{}
	enrolmentWait time.Duration
	// unreadable is why the spool's notes could not be read. Nothing is taken without them.
	unreadable     error
	waitingSamples prometheus.Gauge

	// pairLabels never changes.
	pairLabels pairLabels
	// overridden has the labels in which series differ from their up. It is only replaced.
	overridden atomic.Pointer[map[jobLabel]bool]
	// leastRoom is the constant, unless a test has less.
	leastRoom int64

	// mu is held for each transaction, and guards the rest.
	mu        sync.Mutex
	clock     clock
	books     map[key]*book
	origins   map[originKey]*origin
	load      load
	enrolment enrolment
	instances map[instanceKey]*instance
	// namesakes has the instances at all addresses, by a key without one.
	namesakes map[instanceKey][]*instance
	// horizons has the senders that have used up their room, and the latest time of which each may begin scrapes.
	horizons map[string]int64
	// soundTo has the latest time of which each sender has had a whole scrape, or a sample for a plain stream.
	soundTo map[string]int64
	// unfiltered has the latest scrapes that were whole by their counts, among the machines that feed the rule.
	unfiltered map[jobRule]run
	censuses   map[instanceKey]*census
	// selectors and summing say since when those of series and of sums have been the same. They are stored with the next
	// transaction if selectorsChanged is set, and so is overridden.
	selectors        gatheredNote
	summing          []summing
	selectorsChanged bool
	// pairLabelsChanged says that pairLabels is stored with the next transaction.
	pairLabelsChanged bool
	listings          listings
	sites             siteValues
	endings           []ending
	// outlets are by machine.
	outlets map[string][]*outlet
	// stamp numbers the looks at gatherings.
	stamp int64
	// spentNotes are removed with the next transaction.
	spentNotes                                     []uint64
	nextParcel, parcelBytes, stuckSamples, sweptAt int64
	// forgotAt is when idle books were last looked for. Only Run uses it.
	forgotAt int64
}

// alarm is when to look at a source again, and the interval of its sender.
type alarm struct{ at, interval int64 }

// New returns a relay. Call [Relay.Run] while it serves.
func New(cfg Config) *Relay {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	cfg.Adviser = cmp.Or(cfg.Adviser, selection.NewAdviser(cfg.Series))
	cfg.Unnamed = cmp.Or(cfg.Unnamed, "unnamed")
	r := &Relay{Config: cfg, rulesByName: map[string][]*Rule{}, turns: make(chan struct{}, maxRequests)}
	r.checks = cfg.Series.Checks()
	r.books, r.origins = map[key]*book{}, map[originKey]*origin{}
	r.instances, r.outlets, r.scraped = map[instanceKey]*instance{}, map[string][]*outlet{}, map[[2]string]bool{}
	if cfg.Spool != nil {
		exporter.KeepNames(cfg.Exporters, cfg.Spool)
		r.resumePairLabels()
		r.resumeSpellings()
		cfg.Spool.Select(cfg.rulesByFlag())
	}
	r.listings = listings{heard: map[instanceKey]map[string]*hearing{}}
	for i := range cfg.Senders {
		r.listings.lists = append(r.listings.lists, targetList{name: r.recalledName(i), targets: map[instanceKey]map[string]*listedTarget{}})
	}
	r.namesakes, r.soundTo, r.leastRoom = map[instanceKey][]*instance{}, map[string]int64{}, leastRoom
	r.unfiltered, r.censuses = map[jobRule]run{}, map[instanceKey]*census{}
	r.clock = clock{settling: r.settling(), callers: map[string]*caller{}}
	for _, e := range cfg.Exporters {
		r.scraped[[2]string{e.Job, e.Instance}] = true
		r.addOutlet(e.Machine, e.Targets[0].Name, e.Labels())
	}
	r.watch = watch{unmatched: map[*Rule]bool{}, names: map[string]bool{}, began: cfg.Now().UnixMilli()}
	r.outcomes = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "lacuna_relay_samples_total", Help: "Samples received, by what became of them.",
	}, []string{"outcome"})
	r.waitingSamples = prometheus.NewGauge(prometheus.GaugeOpts{
		Name: "lacuna_relay_waiting_samples", Help: "Samples that wait for the rest of their sum or scrape, or for a flag that the log names.",
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		r.outcomes, r.waitingSamples,
		prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "lacuna_spool_bytes", Help: "Bytes of readings that wait to be saved."},
			func() float64 { waiting, _ := cfg.Spool.Status(); return float64(waiting) }),
		prometheus.NewCounterFunc(
			prometheus.CounterOpts{
				Name: "lacuna_spool_dropped_total",
				Help: "Readings that left the spool without being saved.",
			},
			func() float64 { _, dropped := cfg.Spool.Status(); return float64(dropped) },
		),
	)
	for i := range r.Rules {
		rule := &r.Rules[i]
		r.rulesByName[rule.Name], r.watch.unmatched[rule] = append(r.rulesByName[rule.Name], rule), true
		if rule.Sum {
			r.sums = append(r.sums, rule)
		}
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "lacuna_relay_unmatched", Help: "1 if no series has matched a relayed metric since the start.",
			ConstLabels: prometheus.Labels{"metric": rule.As},
		}, func() float64 { return float64(one(r.watch.isUnmatched(rule))) }))
	}
	if cfg.Spool != nil {
		hasSources := false
		cfg.Spool.Each(func(machine string, source *spool.Source) {
			if !wire.IsPoolMachine(machine) {
				hasSources = true
				r.resume(machine, source)
			}
		})
		for i := range cfg.Pools {
			r.keepers = append(r.keepers, r.newKeeper(&cfg.Pools[i]))
		}
		r.joinTwinOutlets()
		r.unreadable = r.loadNotes(hasSources)
		r.prepareEnrolment(hasSources)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+WritePath, r.inTurn(r.write))
	mux.HandleFunc("POST "+OTLPPath, r.inTurn(r.export))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	r.Handler = r.guard(mux)
	return r
}

// ruleAs returns the rule of a metric of the archive, or nil.
func (r *Relay) ruleAs(metric string) *Rule {
	if i := slices.IndexFunc(r.Rules, func(rule Rule) bool { return rule.As == metric }); i >= 0 {
		return &r.Rules[i]
	}
	return nil
}

// resume takes up a source of the spool, with the strays that it holds.
func (r *Relay) resume(machine string, source *spool.Source) {
	r.resumeOutlet(machine, source)
	r.resumeLabels(machine, source)
	k, m := key{machine, r.ruleAs(source.Metric)}, loadMemo(source)
	if k.rule == nil || machine == r.Unnamed {
		return
	}
	r.targets.resume(k, m.ownerTarget)
	for _, member := range m.former.members {
		r.targets.resume(k, member.target)
	}
	if len(m.former.scrapes)+len(m.strays) > 0 || m.former.exists {
		r.alarms.Store(k, alarm{interval: cadence.IntervalOf(int64(source.Interval))})
	}
}

// Run does what must be done even if no request comes, until ctx ends or the relay [Relay.IsOutdated].
func (r *Relay) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mu.Lock()
	r.clock.looked = r.Now().UnixMilli()
	r.mu.Unlock()
	if r.enrols() {
		background.Go(func() { r.keepEnrolled(ctx) })
	}
	for _, e := range r.Exporters {
		background.Go(func() { r.keepScraping(ctx, e) })
	}
	background.Go(func() { r.keepEnding(ctx) })
	for _, k := range r.keepers {
		background.Go(func() { k.Run(ctx) })
	}
	for i, s := range r.Senders {
		background.Go(func() { r.keepReading(ctx, s) })
		background.Go(func() { r.keepRecalling(ctx, i) })
	}
	for sleep.For(ctx, time.Second) == nil && !r.IsOutdated() {
		r.tick()
	}
}

// Close waits for the requests under way, and lets no other begin. The spool may then be closed.
func (r *Relay) Close() {
	for range maxRequests {
		r.turns <- struct{}{}
	}
}

// tick looks at the sources whose time has come, and warns of rules that match nothing.
func (r *Relay) tick() {
	now := r.Now().UnixMilli()
	byInterval := map[int64][]*delivery{}
	for source, set := range r.alarms.Range {
		// No alarm is set further ahead than this, unless the clock has been put back since.
		if a := set.(alarm); a.at <= now || a.at > now+2*patienceAt(a.interval, succession)+r.settling() {
			byInterval[a.interval] = append(byInterval[a.interval], &delivery{key: source.(key)})
		}
	}
	requests := r.dueGatherings(now)
	for interval, all := range byInterval {
		for deliveries := range slices.Chunk(all, sourcesAtOnce) {
			requests = append(requests, &request{Relay: r, now: now, interval: interval, deliveries: deliveries})
		}
	}
	if distance(now, r.forgotAt) > time.Hour.Milliseconds() {
		requests, r.forgotAt = append(requests, &request{Relay: r, now: now, forgets: true}), now
	}
	requests = append(requests, &request{Relay: r, now: now, makesRoom: true},
		&request{Relay: r, now: now, interval: int64(r.Interval), bySource: map[key]*delivery{}, reviews: true})
	for _, req := range requests {
		if err := req.store(); err != nil {
			r.warn("spool", "sums and scrapes wait, because the spool takes nothing", "error", err)
		}
	}
	if err := r.repack(); err != nil {
		r.warn("spool", "requests that wait cannot be made smaller", "error", err)
	}
	if len(r.Pools) == 0 || r.wasAsked.Load() { // or else its metrics are those of a pool's agents
		r.watch.warn(r.Log, now, int64(r.Interval))
	}
	r.Adviser.Log(r.Log, r.Now(), r.Interval.Std())
}

// warn logs a message, but at most one of a kind in a minute.
func (r *Relay) warn(kind, message string, args ...any) {
	if r.notice != nil {
		r.notice(message, args...)
		return
	}
	limit, _ := r.warnings.LoadOrStore(kind, &rate.Sometimes{Interval: time.Minute})
	limit.(*rate.Sometimes).Do(func() { r.Log.Warn(message, args...) })
}

// guard keeps out requests without the secret, those of other users if there is none, and those that a web page makes through a browser.
func (r *Relay) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		guests := r.Guests
		if r.Secret != nil {
			guests = localuser.Everyone
		}
		switch name, refused := guests.Refuse(req.Context()); {
		case refused: // after a 401 or a 403, the sender would drop its samples
			mend := "start the relay with --allow-user " + name
			r.warn("user", "a sender is kept out, and must hold its samples: "+mend)
			http.Error(w, "the relay does not admit this user: "+mend, http.StatusServiceUnavailable)
		case r.Secret != nil && !presents(req, r.Secret()):
			r.warn("secret", "a sender has the wrong secret, and may drop what it sent", "from", req.RemoteAddr)
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "send the content of the relay's --secret-file as a bearer token", http.StatusUnauthorized)
		case req.Header.Get("Origin") != "":
			http.Error(w, "the relay takes no requests from web pages", http.StatusForbidden)
		default:
			next.ServeHTTP(w, req)
		}
	})
}

func presents(req *http.Request, secret string) bool {
	got := sha256.Sum256([]byte(strings.TrimPrefix(req.Header.Get("Authorization"), "Bearer ")))
	want := sha256.Sum256([]byte(secret))
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

// store makes the deliveries durable, and reports what became of their samples.
func (r *request) store() error {
	if r.unreadable != nil {
		return r.unreadable
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.now = r.Now().UnixMilli() // it may have waited for its turn
	r.clock.look(r.now)
	if err := r.admit(); err != nil {
		return err
	}
	alarms := map[key]alarm{}
	err := r.Spool.Offer(func(tx *spool.Tx) {
		r.tx, r.newBooks, r.newOrigins = tx, map[key]*book{}, map[originKey]*origin{}
		if r.forgets {
			r.forgetIdle()
		}
		if r.makesRoom {
			r.setFutilePagesAside()
		}
		if r.reviews {
			r.reviewCensuses()
		}
		if r.reviews || r.recall != nil {
			r.reviewListings()
		}
		if r.recall != nil {
			r.reviewRecall()
		}
		r.noteHeard()
		r.savePairLabels()
		r.saveDowns()
		r.takeCensus()
		r.addProofs()
		r.gather()
		r.proveOwnLabels()
		r.disown()
		r.saveJoined()
		r.assembleDue()
		r.saveGatherings()
		asked := r.interval
		for _, d := range r.deliveries {
			r.interval = r.intervalFor(d, asked)
			alarms[d.key] = alarm{r.spoolDelivery(d), r.interval}
		}
		r.interval = asked
		r.settleLabels()
		r.saveSites()
		r.saveCopies()
		r.saveClock()
	})
	if err != nil {
		r.clock.stop(r.now, r.now)
	}
	r.clock.look(r.Now().UnixMilli())
	for i := len(r.undo) - 1; i >= 0 && err != nil; i-- {
		r.undo[i]()
	}
	if err != nil && len(r.deliveries)+len(r.sightings)+len(r.proofs)+len(r.admissions)+len(r.repacked)+len(r.incoming)+len(r.due) > 0 {
		return err
	} else if err == nil {
		r.keepCopies()
		r.keepGatherings()
	}
	for k, a := range alarms {
		if r.alarms.Delete(k); a.at != 0 {
			r.alarms.Store(k, a)
		}
	}
	if r.slowPace > 0 {
		r.warn("slow", "a series is slower than --interval, so all between its samples is unknown: give the scrape interval",
			"interval", client.Duration(r.interval), "seen", r.slowPace)
	}
	for kind, reason := range r.reasons {
		r.warn(kind, "samples are not stored", "reason", reason)
	}
	for outcome, n := range r.counts {
		r.outcomes.WithLabelValues(outcomeNames[outcome]).Add(float64(n))
	}
	return nil
}

// intervalFor returns that of a delivery's source, which only its newest samples change. The up of another job may come with
// another, and so may a scrape that has waited.
func (r *request) intervalFor(d *delivery, asked int64) int64 {
	hold := int64(r.tx.Interval(d.machine, d.rule.As))
	if hold == 0 || hold == cadence.Hold(asked) {
		return asked
	}
	newest := loadMemo(r.tx.Peek(d.machine, d.rule.As)).newest
	if slices.ContainsFunc(d.samples, func(s sample) bool { return s.time > newest && !s.isStale() }) {
		return asked
	}
	return cadence.IntervalOf(hold)
}

func (r *Relay) intervalOf(req *http.Request) (client.Duration, error) {
	params := req.URL.Query()
	if err := client.CheckParameters(params, "interval"); err != nil || !params.Has("interval") {
		return r.Interval, err
	}
	interval, err := client.ParseDuration(params.Get("interval"))
	if err != nil {
		return 0, err
	}
	return interval, CheckInterval(interval)
}

// CheckInterval refuses what cannot be a scrape interval.
func CheckInterval(interval client.Duration) error {
	if interval < 10*client.Millisecond || interval > client.Day {
		return fmt.Errorf("the interval is %v: give the scrape interval, from 10ms to 1d", interval)
	}
	return nil
}
