package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// A history has so many scrapes, of which the last are calm. A sender has so many shards.
const historyLength, calmScrapes, shards = 70, 14, 3

// exporter is a target in one scrape. One without a part is idle, or dead.
type exporter struct {
	module, job, part   int
	relabelled, renamed int
	down, dead          bool
}

func (e exporter) isUp() bool { return !e.down && !e.dead }

func (e exporter) labels(twin string) []prompb.Label {
	labels := []prompb.Label{
		label("job", fmt.Sprint("j", e.job, "_", e.renamed)), label("module", strconv.Itoa(e.module)), label("gen", strconv.Itoa(e.relabelled)),
	}
	if twin != "" {
		labels = append(labels, replicaOf(twin))
	}
	return labels
}

// history has the exporters of one instance in each scrape. They fail and get other labels, but none comes or goes.
type history [][]exporter

func randomHistory(random *rand.Rand) (h history) {
	all := make([]exporter, 2+random.IntN(3))
	for i := range all {
		if all[i] = (exporter{module: i, job: random.IntN(2)}); i == 0 || random.IntN(2) == 0 {
			all[i].part = 1 + random.IntN(2)
		} else {
			all[i].dead = random.IntN(3) > 0
		}
	}
	for slot := range historyLength {
		if slot > 3 && slot < historyLength-calmScrapes {
			disturb(all, random)
		}
		for i := range all {
			all[i].down = all[i].down && slot < historyLength-calmScrapes
		}
		h = append(h, slices.Clone(all))
	}
	return h
}

func disturb(all []exporter, random *rand.Rand) {
	switch event := random.IntN(40); {
	case event < 4:
		e := &all[random.IntN(len(all))]
		e.down = !e.down
	case event == 4:
		all[random.IntN(len(all))].relabelled++
	case event == 5:
		for i := range all {
			all[i].relabelled++
		}
	case event == 6:
		job := random.IntN(2)
		for i := range all {
			all[i].renamed += int(one(all[i].job == job))
		}
	}
}

// sums has a character for each scrape: its sum, or ? if an exporter with a part is down.
func (h history) sums() (sums []byte) {
	for _, all := range h {
		sum := byte('0')
		for _, e := range all {
			sum += byte(e.part)
		}
		if slices.ContainsFunc(all, func(e exporter) bool { return e.part > 0 && e.down }) {
			sum = '?'
		}
		sums = append(sums, sum)
	}
	return sums
}

// seen returns an exporter as a sender has it that reloads some scrapes late.
func (h history) seen(slot, module, lag int) exporter {
	e, old := h[max(slot, 0)][module], h[max(slot-lag, 0)][module]
	e.relabelled, e.renamed = old.relabelled, old.renamed
	return e
}

// senders tell a relay of a history. Each series keeps to one queue, and the queues overtake each other.
type senders struct {
	twins  []string
	stalls bool
	queues [2 * shards][]prompb.TimeSeries
	// stalled is the scrape in which each queue goes on.
	stalled [2 * shards]int
}

func (x *senders) scrape(s *site, twin, slot int, before, now exporter) {
	put := func(metric string, e exporter, value string) {
		labels, hash := e.labels(x.twins[twin]), twin*shards
		for _, c := range metric[:1] + fmt.Sprint(labels[:3]) {
			hash = hash*31 + int(c)
		}
		series, queue := s.series(int64(slot), value, labels...), twin*shards+int(uint(hash)%shards)
		if metric == "up" {
			series = s.up(int64(slot), value, labels...)
		}
		x.queues[queue] = append(x.queues[queue], later(int64(twin)*interval/3, series))
	}
	moved := now.relabelled != before.relabelled || now.renamed != before.renamed
	if before.isUp() && before.part > 0 && (moved || !now.isUp()) {
		put("series", before, "s")
	}
	if moved {
		put("up", before, "s")
	}
	if now.isUp() && now.part > 0 {
		put("series", now, strconv.Itoa(now.part))
	}
	put("up", now, fmt.Sprint(one(now.isUp())))
}

func (x *senders) flush(s *site, slot int, random *rand.Rand) {
	for _, i := range random.Perm(len(x.queues)) {
		if x.stalls && slot > 3 && slot < historyLength && x.stalled[i] <= slot && random.IntN(20) == 0 {
			x.stalled[i] = slot + 1 + random.IntN(3)
		}
		if x.stalled[i] <= slot && len(x.queues[i]) > 0 {
			s.send(x.queues[i]...)
			x.queues[i] = nil
		}
	}
}

func (x *senders) tell(s *site, h history, random *rand.Rand) {
	lag := random.IntN(3)
	for slot := range historyLength + 4 {
		if random.IntN(25) == 0 {
			s.restart(sumRule)
		}
		for twin := 0; twin < len(x.twins) && slot < historyLength; twin++ {
			for module := range h[slot] {
				x.scrape(s, twin, slot, h.seen(slot-1, module, twin*lag), h.seen(slot, module, twin*lag))
			}
		}
		if x.flush(s, slot, random); slot == 0 {
			s.awaitAnswer()
		}
		s.wait(interval * time.Millisecond)
	}
	s.Drained()
}

// expectSums demands that no sum is wrong, and that the last one is stored.
func (s *site) expectSums(want []byte) {
	archive := s.cluster.Client()
	defer archive.Close()
	var got string
	defer func() { s.t.Logf("\n got %s\nwant %s", got, want) }()
	waittest.Eventually(s.t, "right sums", func() bool {
		got = s.standing(feedtest.Held(s.t, archive, s.t.Name(), "load", s.origin, s.origin+historyLength*interval), historyLength)
		for i := range want {
			if got[i] != want[i] && (got[i] != '?' || i == len(want)-1) {
				return false
			}
		}
		return true
	})
}

func TestNoSumIsWrongThroughFailuresAndReloads(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	// These have rare events: series and their up overtake each other, a target lives for one scrape, an heir moves again.
	seeds := [][2]uint64{{22, 7}, {57, 7}, {94, 7}, {158, 7}, {324, 7}, {359, 7}, {431, 7}, {469, 7}, {481, 7}, {485, 7}, {389, 9}, {525, 10}}
	for n := range *lives {
		seeds = append(seeds, [2]uint64{n, *seed})
	}
	for name, x := range map[string]senders{
		"alone": {twins: []string{""}}, "stalling": {twins: []string{""}, stalls: true}, "twins": {twins: []string{"a", "b"}},
	} {
		for _, seed := range seeds {
			t.Run(fmt.Sprint(name, "-", seed[0], "-", seed[1]), func(t *testing.T) {
				t.Parallel()
				s := &site{t: t, cluster: cluster, dir: t.TempDir(), origin: model.Floor(time.Now().UnixMilli()-3*model.Hour, model.Hour), rule: sumRule}
				s.start()
				random, x := rand.New(rand.NewPCG(seed[0], seed[1])), x
				h := randomHistory(random)
				x.tell(s, h, random)
				s.expectSums(h.sums())
			})
		}
	}
}
