package movein

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

var orderSeeds = flag.Uint64("orders", 30, "how many machines to copy into two archives in random ways, before one is restored into the other")
var firstOrder = flag.Uint64("order", 0, "the seed of the first of those")

const orderSteps = 24

// relabelled gives the story's machine a random history in which its rack changes. It has 4 jobs throughout.
func (s *story) relabelled(random *rand.Rand) {
	for from, rack := 0, 0; from < orderSteps; rack++ {
		n := min(6+random.IntN(8), orderSteps-from)
		s.scraped(fmt.Sprintf(`%s,rack="%c"`, node, 'x'+rack%3), strings.Repeat(" ", from)+strings.Repeat("4", n))
		from += n
	}
}

// copyAnyhow copies a random range into an archive, by random flags. Some copies are refused, which is safe too.
func (s *story) copyAnyhow(random *rand.Rand, archive *client.Client, usual int) {
	flags := usual
	if random.IntN(4) == 0 {
		flags = random.IntN(8)
	}
	s.Relay.PassLabels, s.Relay.Rules = [][]string{{"rack"}, nil}[flags&1], nil
	s.Relay.Series = must(selection.ParseAll([][]string{{"jobs,min=0"}, {"jobs,min=0", "other"}}[flags>>1&1]))
	if flags&4 != 0 {
		s.rules("jobs,min=0")
	}
	s.From, s.To = []int64{0, at(random.IntN(orderSteps - 2))}[random.IntN(2)], at(orderSteps)
	_, err := Copy(s.Context(), &s.old, archive, s.Options)
	s.Logf("copy of %s from step %d with flags %03b: %.100q", s.Site, max(s.From-begin, 0)/interval, flags, fmt.Sprint(err))
}

// countsOnce demands that no slot of the machine has more than its jobs, and that none which was covered has lost them.
func (s *story) countsOnce(known []byte) {
	s.Helper()
	answer := must(s.archive.Query(s.Context(), client.Query{Metric: "jobs", Match: fmt.Sprintf("{site=%q}", s.Site), From: begin, To: at(orderSteps), Step: period}))
	for i, lower := range answer.Series[0].Lower {
		if upper := answer.Series[0].Upper[i]; lower > 4 || known[i] == '4' && upper < 4 {
			s.Errorf("slot %d of %s is from %g to %g, and had %c before the restore", i, s.Site, lower, upper, known[i])
			for _, m := range must(s.archive.Machines(s.Context(), fmt.Sprintf("{site=%q}", s.Site))).Machines {
				for _, h := range homesIn([]client.Machine{m}) {
					s.Logf("%s %v has %s %v from slot %d to %d, and has retracted %v", m.Name, m.Labels, h.name, h.Target, (h.span.From-begin)/period, (h.span.To-begin)/period, m.Retracted[h.name])
				}
			}
			return
		}
	}
}

// Each machine is copied in pieces into an archive that is then lost, and again into the new one, before and after the restore.
func TestNoOrderOfCopiesAndRestoresCountsAHistoryTwice(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		lost, fresh := nodetest.StartInMemory(t, 3).Client(), nodetest.StartInMemory(t, 3).Client()
		var afterwards []func()
		for seed := range *orderSeeds {
			random, s := rand.New(rand.NewPCG(*firstOrder+seed, 24)), newStory(t, lost, fmt.Sprint("seed", *firstOrder+seed))
			s.relabelled(random)
			usual := random.IntN(8)
			for _, archive := range []*client.Client{lost, lost, fresh, fresh}[:3+random.IntN(2)] {
				s.copyAnyhow(random, archive, usual)
			}
			known := s.slots("jobs", "", orderSteps)
			afterwards = append(afterwards, func() {
				s.archive = fresh
				s.countsOnce(known)
				s.copyAnyhow(random, fresh, usual)
				s.countsOnce(known)
			})
		}
		var file bytes.Buffer
		must(backup.Write(t.Context(), lost, &file, func(_, _ int64) {}))
		_, err := backup.Options{Merge: true, OneMachine: []string{backup.EveryClash}}.Restore(t.Context(), fresh, &file, func(_, _ int64) {})
		if err != nil && !strings.Contains(err.Error(), "readings are restored") { // some meet other selectors
			t.Fatal(err)
		}
		must(fresh.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}}}))
		for _, check := range afterwards {
			check()
		}
	})
}
