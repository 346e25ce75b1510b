package spool_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

const period = 250

// site is some spools that feed an archive in real time.
type site struct {
	*testing.T
	cluster *nodetest.Cluster
	archive *client.Client
	began   int64
}

// feed gives a machine the same value in every slot, some time before that is due. The function that
// it returns stops that, and tells how many readings were taken.
func (s site) feed(f *feedtest.Forwarder, machine string, lead int64, value float64) (stop func() int) {
	ctx, cancel := context.WithCancel(s.Context())
	taken := make(chan int, 1)
	go func() {
		count := 0
		for t := model.Ceil(time.Now().UnixMilli(), period); sleep.Until(ctx, time.UnixMilli(t-lead)) == nil; t += period {
			err := f.Update(func(tx *spool.Tx) {
				source, _ := tx.Source(machine, "jobs", period)
				if source.Broken {
					tx.Restart(source, t)
				}
				if tx.Take(source, t, value) == nil {
					count++
				}
			})
			if err != nil {
				s.Error(err)
			}
		}
		taken <- count
	}()
	stop = sync.OnceValue(func() int { cancel(); return <-taken })
	s.Cleanup(func() { stop() })
	return stop
}

func (s site) spool(ownMachine bool) *feedtest.Forwarder {
	return feedtest.Forward(s, config(s.TempDir(), ownMachine), s.archive)
}

// config is that of an agent on a kernel of its own, or of a relay.
func config(dir string, ownMachine bool) spool.Config {
	if ownMachine {
		return spool.Config{Dir: dir, OwnMachine: true, Kernel: dir}
	}
	return spool.Config{Dir: dir}
}

// expectDoubt starts an agent beside another feeder of its name, and checks that none of its readings counts.
func (s site) expectDoubt(machine string, first, second spool.Config) {
	s.feed(feedtest.Forward(s, first, s.archive), machine, 20*period, 8)
	waittest.Eventually(s, "the first feeder's readings", func() bool { return len(s.values(machine)) > 20 })
	f := feedtest.Forward(s, second, s.archive)
	s.feed(f, machine, 0, 40)
	var renamed string
	waittest.Eventually(s, "the agent to give way", func() bool {
		f.Each(func(_ string, source *spool.Source) {
			if source.Machine != machine && source.Start != 0 {
				renamed = source.Machine
			}
		})
		return renamed != ""
	})
	listing, err := s.archive.Machines(s.Context(), client.MatchMachines(renamed))
	if err != nil || listing.Machines[0].Labels[spool.MaybeDoubleLabel] == "" || len(s.values(renamed)) > 0 {
		s.Errorf("got %+v, %v", listing, err)
	}
}

func (s site) values(machine string) (values []float64) {
	if held := feedtest.Held(s, s.archive, machine, "jobs", s.began, s.began+model.Hour); held != nil {
		for _, run := range held.Runs {
			values = append(values, run.Values...)
		}
	}
	return values
}

// clash starts a second machine of a name, and returns the name that it takes.
func (s site) clash(machine string, ownMachine bool) (second *feedtest.Forwarder, renamed string, stop func() int) {
	s.feed(s.spool(ownMachine), machine, 20*period, 8) // so that it is first to each slot, however busy the host
	waittest.Eventually(s, "the first machine's readings", func() bool { return len(s.values(machine)) > 20 })
	second = s.spool(ownMachine)
	stop = s.feed(second, machine, 0, 40)
	waittest.Eventually(s, "a new name", func() bool {
		listing, err := s.archive.Machines(s.Context(), fmt.Sprintf("{shared_name=%q}", machine))
		if err == nil && len(listing.Machines) > 0 {
			renamed = listing.Machines[0].Name
		}
		return renamed != "" && (!ownMachine || len(s.values(renamed)) > 0) // until then it is only a spare name
	})
	return second, renamed, stop
}

// expectApart checks that each name has the readings of one machine, and that none was dropped.
func (s site) expectApart(machine, renamed string, second *feedtest.Forwarder, taken int) {
	s.Helper()
	second.Drained()
	if got := s.values(renamed); !slices.Equal(got, slices.Repeat([]float64{40}, taken)) {
		s.Errorf("the second machine took %d readings, and %s has %v", taken, renamed, got)
	}
	if got := s.values(machine); slices.Contains(got, 40) {
		s.Errorf("%s has %v", machine, got)
	}
}

func (s site) command(want string, args ...string) {
	s.Helper()
	var out strings.Builder
	code := cli.Main(s.Context(), append(args, "--url", s.cluster.URL(0)), &cli.Console{Out: &out, Err: &out, Transport: s.cluster.Transport})
	if code != 0 || !strings.Contains(out.String(), want) {
		s.Errorf("%q exited with %d, and printed %s", args, code, &out)
	}
}

func TestNamesAndStarts(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	for name, story := range map[string]func(site){
		"both clones are counted": func(s site) {
			second, renamed, stop := s.clash("clone", true)
			s.expectApart("clone", renamed, second, stop())
			s.awaitSpare("clone", false) // it has no third name
			waittest.Eventually(s, "the end of the stand-in", func() bool {
				listing, err := s.archive.Machines(s.Context(), `{stands_for="clone"}`)
				return err == nil && listing.Machines[0].End != nil
			})
			s.command("NAME IN USE", "status")
		},
		"readings that waited in a spool when it was copied count once": func(s site) {
			var link feedtest.Link
			original, clone := config(s.TempDir(), true), config(s.TempDir(), true)
			slot := func(n int64) int64 { return s.began + (n-20)*period }
			f := feedtest.Forward(s, original, link.Client(s, s.cluster.URLs()))
			s.take(f, "copied", slot(0))
			f.Drained()
			link.Down.Store(true)
			for n := range int64(5) {
				s.take(f, "copied", slot(1+n))
			}
			f.Stop()
			if err := os.CopyFS(clone.Dir, os.DirFS(original.Dir)); err != nil {
				s.Fatal(err)
			}
			f = feedtest.Forward(s, original, link.Client(s, s.cluster.URLs()))
			s.take(f, "copied", slot(6))
			f.Stop()
			name := succession{site: s, name: "copied"}
			firstWord, second := name.feeder(), feedtest.Forward(s, clone, s.archive)
			s.take(second, "copied", slot(6)+1)
			s.feed(second, "copied", 20*period, 8)
			waittest.Eventually(s, "the clone's readings and word", func() bool { return len(s.values("copied")) > 20 && name.feeder() != firstWord })
			f = feedtest.Forward(s, original, s.archive)
			s.feed(f, "copied", 0, 40)
			waittest.Eventually(s, "the original's own reading", func() bool {
				held, err := s.archive.Readings(s.Context(), client.Selection{Metric: "jobs", Match: `{shared_name="copied"}`, From: slot(0), To: slot(7)})
				if err != nil || len(held.Sources) == 0 || held.Sources[0].Stored == 0 {
					return false
				}
				if runs := held.Sources[0].Runs; runs[0].Times[0] != slot(6) {
					s.Errorf("its new name has %+v", runs)
				}
				return true
			})
		},
		"an agent beside a relay is no other machine": func(s site) {
			s.expectDoubt("relayed", config(s.TempDir(), false), config(s.TempDir(), true))
		},
		"nor is one beside an agent on its own kernel": func(s site) {
			first := config(s.TempDir(), true)
			second := first
			second.Dir = s.TempDir()
			s.expectDoubt("contained", first, second)
		},
		"nor beside a relay that has taken over from an agent": func(s site) {
			earlier := s.spool(true)
			s.take(earlier, "taken over", s.began-8*period)
			waittest.Eventually(s, "the agent's word", func() bool {
				listing, err := s.archive.Machines(s.Context(), `{machine="taken over"}`)
				return err == nil && len(listing.Machines) > 0 && listing.Machines[0].Feeder != ""
			})
			earlier.Stop()
			s.expectDoubt("taken over", config(s.TempDir(), false), config(s.TempDir(), true))
		},
		"a clone that has yet to send its first reading leaves a tail": func(s site) {
			s.feed(s.spool(true), "quiet", 20*period, 8)
			waittest.Eventually(s, "the first machine's readings", func() bool { return len(s.values("quiet")) > 20 })
			f, t := feedtest.Forward(s, replacing(s.TempDir()), s.archive), model.Floor(time.Now().UnixMilli(), period)
			err := f.Update(func(tx *spool.Tx) {
				source, _ := tx.Source("quiet", "jobs", period)
				source.Interval = 30 * client.Second // so that it yields for long
				tx.Restart(source, t+2*int64(client.Minute))
				source.Epoch, source.Next = t, t
				_ = tx.Take(source, t, 40)
			})
			if err != nil {
				s.Fatal(err)
			}
			s.awaitSpare("quiet", false)
			s.expectUnknown("quiet", t, 1)
		},
		"a second dispute does not come to the name that was retired": func(s site) {
			_, renamed, _ := s.clash("twice", false)
			s.command("Retired", "machines", "retire", renamed, "--yes")
			waittest.Eventually(s, "another name", func() bool {
				listing, err := s.archive.Machines(s.Context(), `{shared_name="twice"}`)
				return err == nil && len(listing.Machines) == 2
			})
		},
		"a clone that stops at its first conflict leaves a tail": func(s site) {
			s.feed(s.spool(true), "brief", 20*period, 8)
			waittest.Eventually(s, "the first machine's readings", func() bool { return len(s.values("brief")) > 20 })
			t := model.Floor(time.Now().UnixMilli(), period)
			s.take(feedtest.Forward(s, replacing(s.TempDir()), s.archive), "brief", t)
			s.awaitSpare("brief", false)
			s.expectUnknown("brief", t, 1)
		},
		"so does a twin, whose readings wait for a decision": func(s site) {
			s.feed(s.spool(true), "twin", 20*period, 8)
			waittest.Eventually(s, "the first agent's readings", func() bool { return len(s.values("twin")) > 20 })
			t := model.Floor(time.Now().UnixMilli(), period)
			twin := replacing(s.TempDir())
			twin.HasTwin = func() bool { return true }
			s.take(feedtest.Forward(s, twin, s.archive), "twin", t)
			s.awaitSpare("twin", false)
			s.expectUnknown("twin", t, 1)
			s.command("Retired", "machines", "retire", "--match", `{maybe_double="true",shared_name="twin"}`,
				"--at", "last", "--yes")
			s.expectUnknown("twin", t, 0)
		},
		"a reading that loses its slot to a clone which is gone leaves a tail": func(s site) {
			s.loseASlot(feedtest.Forward(s, replacing(s.TempDir()), s.archive))
		},
		"the dispute of a stream that an agent has dropped ends": func(s site) {
			t := s.began - 8*period
			held := client.Stream{Period: period, Hold: period}
			_, err := s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
				{Name: "dropping", Site: "ayr", Start: &t, Streams: map[string]client.Stream{"jobs": held, "load": held}},
			}})
			if err != nil {
				s.Fatal(err)
			}
			run := client.Run{Machine: "dropping", Metric: "jobs", Seq: 1, Time: t, Values: []float64{8}}
			if _, err := s.archive.Write(s.Context(), &client.Write{Runs: []client.Run{run}}); err != nil {
				s.Fatal(err)
			}
			cfg := replacing(s.TempDir())
			f := feedtest.Forward(s, cfg, s.archive)
			s.take(f, "dropping", t)
			s.awaitSpare("dropping", false)
			f.Stop()
			err = feedtest.Forward(s, cfg, s.archive).Update(func(tx *spool.Tx) {
				source, _ := tx.Source("dropping", "load", period)
				tx.Restart(source, s.began)
				_ = tx.Take(source, s.began, 1)
			})
			if err != nil {
				s.Fatal(err)
			}
			s.awaitSpare("dropping", true)
			s.expectUnknown("dropping", t, 1)
		},
		"a relay's rival counts once it is admitted": func(s site) {
			second, renamed, stop := s.clash("other", false)
			s.command("totals are incomplete", "status")
			if got := s.values(renamed); len(got) > 0 {
				s.Errorf("%v were saved before anyone decided", got)
			}
			s.command("Admitted 1 machine", "machines", "admit", "--match", `{maybe_double="true",shared_name="other"}`, "--yes")
			s.expectApart("other", renamed, second, stop())
		},
		"a relay's double is given up once it is retired": func(s site) {
			second, renamed, stop := s.clash("same", false)
			stop()
			s.command("Retired", "machines", "retire", renamed, "--yes")
			second.Drained()
			if got := s.values(renamed); len(got) > 0 {
				s.Errorf("the double has %v", got)
			}
		},
		"a new metric's readings from earlier terms are admitted": func(s site) {
			from := s.began - 20*period
			load := map[string]client.Stream{"load": {Period: period}}
			_, err := s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
				{Name: "termed", Term: 1, Site: "ayr", Start: &from, Streams: load},
				{Name: "termed", Term: 2, Since: new(from + 2*period)}, {Name: "termed", Term: 3, Since: new(from + 4*period)},
			}})
			if err != nil {
				s.Fatal(err)
			}
			var link feedtest.Link
			link.RefusesBackdating.Store(true)
			f := feedtest.Forward(s, config(s.TempDir(), false), link.Client(s, s.cluster.URLs()))
			for slot := range int64(4) {
				s.take(f, "termed", from+(1+slot)*period)
			}
			s.expectSoon("termed", from+period, 4, 4)
			s.command("Admitted 1 machine", "machines", "admit", "--match", `{machine="termed"}`, "--yes")
			f.Drained()
			s.expectSoon("termed", from+period, 4, 0)
			s.command("Nothing to admit", "machines", "admit", "--match", `{machine="termed"}`)
		},
		"a machine that meets its own past keeps its name": func(s site) {
			// Its last life left a mark that the first epoch of this one runs into.
			through := model.Ceil(time.Now().UnixMilli(), period) + period
			s.declare("past", s.began)
			_, err := s.archive.Write(s.Context(), &client.Write{Marks: []client.Mark{{Machine: "past", Metric: "jobs", Through: through}}})
			if err != nil {
				s.Fatal(err)
			}
			f := s.spool(true)
			stop := s.feed(f, "past", 0, 8)
			waittest.Eventually(s, "readings under the same name", func() bool { return len(s.values("past")) > 4 })
			stop()
			f.Drained()
		},
		"early readings are announced, and wait to be admitted": func(s site) {
			var link feedtest.Link
			link.Down.Store(true)
			link.RefusesBackdating.Store(true)
			f := feedtest.Forward(s, spool.Config{Dir: s.TempDir(), OwnMachine: true}, link.Client(s, s.cluster.URLs()))
			stop := s.feed(f, "early", 0, 8)
			waittest.Eventually(s, "a reading", func() bool { waiting, _ := f.Status(); return waiting > 0 })
			s.declare("early", model.Ceil(time.Now().UnixMilli(), period)+period)
			link.Down.Store(false)
			waittest.Eventually(s, "word of the early readings, and later ones", func() bool {
				listing, err := s.archive.Machines(s.Context(), `{machine="early"}`)
				return err == nil && listing.Machines[0].Streams["jobs"].Waiting != nil && len(s.values("early")) > 0
			})
			taken := stop()
			s.command("WAIT in spools", "status")
			s.command("Admitted 1 machine", "machines", "admit", "--match", `{machine="early"}`, "--yes")
			if f.Drained(); len(s.values("early")) != taken {
				s.Errorf("%d readings were taken, and %v saved", taken, s.values("early"))
			}
			s.command("Nothing to admit", "machines", "admit", "--match", `{machine="early"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)})
		})
	}
}

func (s site) loseASlot(f *feedtest.Forwarder) {
	t := s.began - 8*period
	s.declare("beaten", t)
	run := client.Run{Machine: "beaten", Metric: "jobs", Seq: 1, Time: t, Values: []float64{8}}
	if _, err := s.archive.Write(s.Context(), &client.Write{Runs: []client.Run{run}}); err != nil {
		s.Fatal(err)
	}
	s.take(f, "beaten", t)
	s.awaitSpare("beaten", false)
	s.take(f, "beaten", t+period)
	s.awaitSpare("beaten", true)
	s.expectUnknown("beaten", t, 1)
	s.expectUnknown("beaten", t+period, 0)
}

func TestAWriteTokenLeavesNoPastCompleteWithoutItsMachine(t *testing.T) {
	t.Parallel()
	option, config := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, option)
	config.URLs = cluster.URLs()
	connect := func() *client.Client {
		c, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		return c
	}
	s := site{t, cluster, connect(), model.Floor(time.Now().UnixMilli(), period)}
	var err error
	config.Token, err = s.archive.CreateToken(t.Context(),
		client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
	if err != nil {
		t.Fatal(err)
	}
	feedtest.ForbidBackdating(t, s.archive)
	f := feedtest.Forward(t, spool.Config{Dir: t.TempDir(), OwnMachine: true, Replaces: true}, connect())
	s.loseASlot(f)

	// The first answer that knows of a machine has its earlier reading as a tail.
	early := s.began - 8*period
	s.take(f, "late", early)
	waittest.Eventually(t, "the declaration", func() bool {
		held := feedtest.Held(t, s.archive, "late", "jobs", early, early+period)
		if held != nil && held.InTail != 1 {
			t.Fatalf("got %+v", held)
		}
		return held != nil
	})
}

func (s site) take(f *feedtest.Forwarder, machine string, t int64) {
	err := f.Update(func(tx *spool.Tx) {
		source, _ := tx.Source(machine, "jobs", period)
		if source.Broken {
			tx.Restart(source, t)
		}
		if err := tx.Take(source, t, 40); err != nil {
			s.Error(err)
		}
	})
	if err != nil {
		s.Fatal(err)
	}
}

func (s site) awaitSpare(machine string, retired bool) {
	waittest.Eventually(s, "the spare name", func() bool {
		listing, err := s.archive.Machines(s.Context(), fmt.Sprintf("{shared_name=%q}", machine))
		return err == nil && len(listing.Machines) == 1 && (listing.Machines[0].End != nil) == retired
	})
}

// expectUnknown checks a slot of a machine under all its names: one reading is stored, and some may be missing.
func (s site) expectUnknown(machine string, t, missing int64) {
	s.Helper()
	match := fmt.Sprintf(`{machine=~"%s(@.*)?"}`, machine)
	q := client.Query{Metric: "jobs", Over: "sum", Match: match, From: t, To: t + period}
	a, err := s.archive.Query(s.Context(), q)
	if err != nil || a.Stored != 1 || a.Missing != missing {
		s.Errorf("got %+v, %v; want %d missing", a, err, missing)
	}
}

func (s site) declare(machine string, start int64) {
	_, err := s.archive.Declare(s.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: machine, Site: "ayr", Start: &start, Streams: map[string]client.Stream{"jobs": {Period: period}}},
	}})
	if err != nil {
		s.Fatal(err)
	}
}

// expectSoon waits until some slots of a machine, from time t on, have a reading each but for some that are missing.
func (s site) expectSoon(machine string, t, slots, missing int64) {
	s.Helper()
	q := client.Query{Metric: "jobs", Over: "sum", Match: client.MatchMachines(machine), From: t, To: t + slots*period}
	waittest.Eventually(s, "the readings and the holes", func() bool {
		a, err := s.archive.Query(s.Context(), q)
		return err == nil && a.Stored == slots-missing && a.Missing == missing
	})
}
