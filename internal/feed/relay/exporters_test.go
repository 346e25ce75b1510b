package relay

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

var worlds = flag.Uint64("worlds", 48, "how many random worlds of exporters are relayed")

// A world has so many scrapes, of which the last are calm. A sender has so many shards.
const worldLength, calmScrapes, shards = 50, 8, 3

// endpoint is a target in one scrape.
type endpoint struct {
	// parts has the value of each of its series. One that is idle has none.
	parts map[int]float64
	down  bool
	// These count the changes of its labels, and of its job's name.
	relabelled, renamed int
}

// world is the exporters of a machine, and how their senders behave.
type world struct {
	*site
	random *rand.Rand
	// scrapes has the exporters in each. The first givers have parts, and the others are idle.
	scrapes [][]endpoint
	givers  int
	// silent has the scrapes before which the senders are restarted, so that what ends gets no marker.
	silent map[int]bool

	passesUp, passesCount, sharesInstance bool
	// lagging shards hold samples back for minutes. slowIdlers are scraped in every fourth interval.
	lagging, slowIdlers, rough bool
	senders                    []*simulatedSender
}

// sender is a Prometheus, or one of twins.
type simulatedSender struct {
	labels []prompb.Label
	// It scrapes at an offset, takes up each change of labels some scrapes late, and stops for good at a scrape.
	offset     int64
	lag, stops int
	// sent has the series of each target's last scrape, by their labels.
	sent   map[int]map[string][]prompb.Label
	queues [shards][]prompb.TimeSeries
	// lost has the scrapes of which it loses a part.
	lost map[int]bool
}

func newWorld(s *site, random *rand.Rand) *world {
	w := &world{site: s, random: random, givers: 1 + random.IntN(3), silent: map[int]bool{}}
	w.passesUp, w.lagging, w.rough = random.IntN(5) > 0, random.IntN(4) == 0, random.IntN(2) == 0
	w.passesCount, w.sharesInstance = w.passesUp && random.IntN(2) == 0, w.passesUp && random.IntN(2) == 0
	w.slowIdlers = w.rough && random.IntN(2) == 0
	all := make([]endpoint, w.givers+random.IntN(3))
	for i := range all {
		if all[i].down = w.passesUp && random.IntN(3) == 0; i < w.givers {
			all[i].parts = map[int]float64{0: 1}
		}
	}
	for n := range worldLength {
		all = w.next(all, n)
		w.scrapes = append(w.scrapes, all)
	}
	w.senders = []*simulatedSender{{stops: worldLength}}
	if random.IntN(2) == 0 {
		w.senders = append(w.senders, &simulatedSender{offset: 10_000 * random.Int64N(2), lag: random.IntN(3), stops: worldLength})
		w.senders[0].labels, w.senders[1].labels = []prompb.Label{replicaOf("x")}[:random.IntN(2)], []prompb.Label{replicaOf("y")}
		w.senders[0].stops = 20 + random.IntN(60)
	}
	for _, x := range w.senders {
		x.sent, x.lost = map[int]map[string][]prompb.Label{}, map[int]bool{}
	}
	return w
}

// next returns the exporters of a scrape, given those of the one before.
func (w *world) next(before []endpoint, n int) []endpoint {
	all, calm := slices.Clone(before), n >= worldLength-calmScrapes
	happens := func(oneIn int) bool { return n > 0 && !calm && w.random.IntN(oneIn) == 0 }
	reload := happens(10)
	w.silent[n] = w.rough && happens(12)
	for i := range all {
		e := &all[i]
		e.parts = maps.Clone(e.parts)
		for _, id := range slices.Sorted(maps.Keys(e.parts)) {
			if e.parts[id] = float64(w.random.IntN(20)); id > 0 && happens(6) {
				delete(e.parts, id)
			}
		}
		if e.parts != nil && happens(4) {
			e.parts[n] = 3
		}
		switch {
		case calm && i < w.givers:
			e.down = false
		case e.down:
			e.down = w.passesUp && !happens(3+9*int(one(i >= w.givers)))
		default:
			e.down = happens(25)
		}
		// Without up, nothing tells a failure from the end of the old series.
		if reload && w.passesUp && w.random.IntN(2) == 0 {
			e.relabelled, e.renamed = e.relabelled+1, e.renamed+w.random.IntN(2)
		}
		if !w.passesUp && (e.down || before[i].down) {
			w.silent[n] = false
		}
	}
	return all
}

// truth returns what the machine's exporters held in a scrape, and whether all of it could be scraped.
func (w *world) truth(n int) (sum float64, scraped bool) {
	for _, e := range w.scrapes[n] {
		for _, part := range e.parts {
			sum += part
		}
	}
	return sum, !slices.ContainsFunc(w.scrapes[n][:w.givers], func(e endpoint) bool { return e.down })
}

func (w *world) timeOf(n int) int64 { return w.origin + int64(n)*interval + 4000 }

// scrape has a sender scrape one exporter.
func (w *world) scrape(x *simulatedSender, n, i int) {
	e, labelled := w.scrapes[n][i], w.scrapes[max(n-x.lag, 0)][i]
	job, port, at := "node", 9100+i*int(one(!w.sharesInstance)), w.timeOf(n)+x.offset
	if i >= w.givers {
		job, at = "idle", at+int64(i)*3000
	}
	target := append([]prompb.Label{
		label("instance", fmt.Sprint(w.t.Name(), ":", port)), label("job", fmt.Sprint(job, labelled.renamed)),
		label("module", fmt.Sprint(i)), label("gen", fmt.Sprint(labelled.relabelled)),
	}, x.labels...)
	now := map[string][]prompb.Label{}
	give := func(name string, v float64, more ...prompb.Label) {
		labels := slices.Concat([]prompb.Label{label(nameLabel, name)}, target, more)
		now[labelSet(labels).String()] = labels
		if name == "node_load1" && w.loses(x, n, i, labels) {
			x.lost[n] = true
		} else if i < w.givers || !w.slowIdlers || n%4 == 0 {
			x.queue(labels, at, v)
		}
	}
	given := 0
	if !e.down {
		for _, id := range slices.Sorted(maps.Keys(e.parts)) {
			give("node_load1", e.parts[id], label("queue", fmt.Sprint(id)))
		}
		give("unwanted", 1, replicaOf("of the exporter"))
		given = len(e.parts) + 1
	}
	if w.passesUp {
		give("up", float64(one(!e.down)))
	}
	if w.passesCount {
		give(countName, float64(given))
	}
	for _, text := range slices.Sorted(maps.Keys(x.sent[i])) {
		if now[text] == nil && !w.silent[n] {
			x.queue(x.sent[i][text], at, math.Float64frombits(value.StaleNaN))
		}
	}
	x.sent[i] = now
}

// loses tells whether a sender loses a sample. Without a count, that can show only between two others of its series.
func (w *world) loses(x *simulatedSender, n, i int, labels labelSet) bool {
	if !w.rough || n == 0 || n >= worldLength-calmScrapes || x.lost[n-1] || w.random.IntN(40) > 0 {
		return false
	}
	next := w.scrapes[n+1][i]
	goesOn := labels.get("queue") == "0" && !next.down && w.scrapes[max(n+1-x.lag, 0)][i].relabelled == w.scrapes[max(n-x.lag, 0)][i].relabelled
	return w.passesCount || goesOn && x.sent[i][labels.String()] != nil && n+1 < x.stops
}

func (x *simulatedSender) queue(labels labelSet, at int64, v float64) {
	if labels.get(nameLabel) == "unwanted" { // the exporter's label wins, or the sender's gets another name
		labels = slices.Clone(labels)
		labels[len(labels)-1].Name = "db_replica"
	}
	shard := &x.queues[hashOf("", labels.String()[len(labels.get("instance")):])%shards]
	*shard = append(*shard, prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{{Timestamp: at, Value: v}}})
}

// flush has the shards send what they hold, in any order and some twice.
func (w *world) flush(all bool) {
	for _, k := range w.random.Perm(shards * len(w.senders)) {
		queue := &w.senders[k/shards].queues[k%shards]
		if len(*queue) == 0 || w.lagging && !all && w.random.IntN(2) == 0 {
			continue
		}
		w.send(*queue...)
		if w.random.IntN(15) == 0 {
			w.restart(w.rule)
		}
		if w.random.IntN(8) == 0 {
			w.send(*queue...)
		}
		*queue = nil
	}
}

func (w *world) run() {
	for n := range worldLength {
		for _, x := range w.senders {
			for i := 0; i < len(w.scrapes[n]) && n < x.stops; i++ {
				w.scrape(x, n, i)
			}
		}
		w.flush(n == worldLength-1)
		w.wait(settling)
		w.wait(interval*time.Millisecond - settling)
		if w.random.IntN(12) == 0 {
			w.link.Down.Store(!w.link.Down.Load())
		}
	}
	w.link.Down.Store(false)
}

// faults returns what is wrong in the archive. Once the relay has been told all, nothing that was scraped may be missing.
func (w *world) faults(archive *client.Client, told bool) (faults []string) {
	held := feedtest.Held(w.t, archive, w.t.Name(), "load", w.origin, w.timeOf(worldLength))
	if held == nil {
		return []string{"the source is not declared"}
	}
	stored, sound := map[int]bool{}, map[int]bool{}
	for _, run := range held.Runs {
		for i, at := range run.Times {
			n := int((at - w.origin) / interval)
			stored[n], sound[n] = true, sound[n] || !inTail(held, at)
			if sum, _ := w.truth(n); run.Values[i] != sum && !inTail(held, at) {
				faults = append(faults, fmt.Sprintf("scrape %d is stored as %v, and was %v", n, run.Values[i], sum))
			}
		}
	}
	for n := range worldLength - 1 {
		_, scraped := w.truth(n)
		x := w.senders[0]
		if n >= x.stops {
			x = w.senders[1]
		}
		switch {
		case !stored[n] && !inTail(held, w.timeOf(n)+interval*5/6) && n > 0:
			faults = append(faults, fmt.Sprintf("scrape %d has no reading, and is no hole", n))
		case !told || !scraped || x.lost[n]:
		case w.rough && n < x.stops && x.stops-n <= 5: // it stopped before ends_after could tell what its restart had ended
		case !stored[n] && w.senders[len(w.senders)-1].offset != 0 && !inTail(held, w.timeOf(n)): // a twin's reading stands then
		case !stored[n] && (!w.lagging || !inRetracted(held, w.timeOf(n))):
			faults = append(faults, fmt.Sprintf("scrape %d is not stored", n))
		case !sound[n] && !w.lagging && !w.rough:
			faults = append(faults, fmt.Sprintf("scrape %d is retracted", n))
		}
	}
	return faults
}

func inRetracted(held *client.SourceReadings, at int64) bool {
	return slices.ContainsFunc(held.Tails, func(t client.Tail) bool { return t.Retracted() && t.From <= at && at < t.To })
}

func (w *world) check(told bool) {
	w.wait(settling + interval*time.Millisecond)
	w.Drained()
	archive := w.cluster.Client()
	defer archive.Close()
	var faults []string
	defer func() {
		for _, fault := range faults {
			w.t.Errorf("told %t: %s", told, fault)
		}
	}()
	waittest.Eventually(w.t, "declarations and retractions", func() bool { faults = w.faults(archive, told); return len(faults) == 0 })
}

// Exporters fail and come back, their series come and go, jobs are dead or renamed, senders are restarted, lose samples and
// have twins, and the relay is restarted. No sum is ever wrong. Once the relay is told what it cannot know, none is missing.
func TestSumsAreWhatExportersHeld(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for n := range *worlds {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, cluster: cluster, dir: t.TempDir(), origin: model.Floor(time.Now().UnixMilli()-3*model.Hour, model.Hour)}
			s.rule, s.spool.Site = sumRule, fmt.Sprint("site", n)
			w := newWorld(s, rand.New(rand.NewPCG(*seed, n)))
			t.Logf("up %t, count %t, one instance %t, lagging %t, rough %t, %d senders", w.passesUp, w.passesCount, w.sharesInstance, w.lagging, w.rough, len(w.senders))
			w.start()
			w.run()
			w.check(false)
			w.flags = func(cfg *Config) { cfg.ReplicaLabels = []string{"replica"} }
			if !w.passesUp || !w.passesCount {
				w.wholeAfter = 6000
			}
			w.restart(`sum(node_load1{job!~"idle.*"}),ends_after=2m`)
			w.check(true)
		})
	}
}
