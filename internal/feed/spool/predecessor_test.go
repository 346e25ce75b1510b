package spool_test

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// succession is a name whose first agent has had one reading saved, and has fallen silent.
type succession struct {
	site
	name  string
	first spool.Config
	// slot is that of the next agent's first reading.
	slot int64
}

// on returns the settings of an agent with a new spool, on a boot of its own.
func (s succession) on(hardware ...string) spool.Config {
	cfg := config(s.TempDir(), true)
	cfg.Hardware, cfg.Limits = hardware, map[string]spool.Limits{"jobs": {Min: new(client.Float(0)), Max: new(client.Float(40))}}
	return cfg
}

// virtual returns those of an agent with some spool, on a boot of a virtual machine that has the first one's card.
func (s succession) virtual(dir string) spool.Config {
	cfg := s.on("card")
	cfg.Dir, cfg.Copyable = dir, true
	return cfg
}

// goesOn has a reading saved of which the first spool knows nothing, as it is now a copy of the one that took that.
func (s succession) goesOn() {
	t := s.began - 8*period
	run := client.Run{Machine: s.name, Metric: "jobs", Epoch: t, Seq: 2, Time: t + period, Values: []float64{8}}
	if result, err := s.archive.Write(s.Context(), &client.Write{Runs: []client.Run{run}}); err != nil || result.Saved != 1 {
		s.Fatal(result, err)
	}
}

func (s succession) copied(cfg spool.Config) spool.Config {
	if err := os.CopyFS(cfg.Dir, os.DirFS(s.first.Dir)); err != nil {
		s.Fatal(err)
	}
	return cfg
}

// follow has the next agent's reading saved.
func (s succession) follow(cfg spool.Config) *feedtest.Forwarder {
	f := feedtest.Forward(s, cfg, s.archive)
	s.boots(f)
	f.Drained()
	return f
}

// boots takes the first reading of a boot, which begins an epoch.
func (s succession) boots(f *feedtest.Forwarder) {
	err := f.Update(func(tx *spool.Tx) {
		source, _ := tx.Source(s.name, "jobs", period)
		tx.Restart(source, s.slot)
	})
	if err != nil {
		s.Fatal(err)
	}
	s.take(f, s.name, s.slot)
}

func (s succession) standIns() []client.Machine {
	listing, err := s.archive.Machines(s.Context(), fmt.Sprintf("{stands_for=%q}", s.name))
	if err != nil {
		s.Fatal(err)
	}
	return listing.Machines
}

func (s succession) awaitEnd() {
	waittest.Eventually(s, "the end of each stand-in", func() bool {
		all := s.standIns()
		return len(all) > 0 && !slices.ContainsFunc(all, func(m client.Machine) bool { return m.End == nil })
	})
}

func (s succession) feeder() string {
	listing, err := s.archive.Machines(s.Context(), client.MatchMachines(s.name))
	if err != nil {
		s.Fatal(err)
	}
	return listing.Machines[0].Feeder
}

var successions = map[string]func(succession){
	"the same machine is installed again, with one more card": func(s succession) {
		s.follow(s.on("new card", "card"))
		s.expectUnknown(s.name, s.slot, 0)
	},
	"its spool comes back from a backup": func(s succession) {
		s.follow(s.copied(s.on("card")))
		s.expectUnknown(s.name, s.slot, 0)
	},
	"its spool is lost within one boot, on unknown hardware": func(s succession) {
		cfg := s.on()
		cfg.Kernel = s.first.Kernel
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 0)
	},
	"a new spool on unknown hardware leaves a tail": func(s succession) {
		s.follow(s.on())
		s.expectUnknown(s.name, s.slot, 1)
	},
	"so does a copy of a running machine": func(s succession) {
		cfg := s.copied(s.on("other card"))
		cfg.Kernel = s.first.Kernel
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 1)
	},
	"and a copy of the whole disk": func(s succession) {
		cfg := s.on("other card")
		cfg.Dir = s.first.Dir
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 1)
	},
	"a virtual machine with the same card proves nothing": func(s succession) {
		s.follow(s.virtual(s.TempDir()))
		s.expectUnknown(s.name, s.slot, 1)
	},
	"it may be rebooted": func(s succession) {
		s.follow(s.virtual(s.first.Dir))
		s.expectUnknown(s.name, s.slot, 0)
	},
	"but a copy of all of it is found by what the original has sent since": func(s succession) {
		s.goesOn()
		s.follow(s.virtual(s.first.Dir))
		s.expectUnknown(s.name, s.slot, 1)
	},
	"or by the new id that its board was given": func(s succession) {
		cfg := s.virtual(s.first.Dir)
		for _, cfg.Board = range []string{"board", "board", ""} {
			s.follow(cfg).Stop()
			s.expectUnknown(s.name, s.slot, 0)
			s.slot += period
		}
		cfg = s.virtual(s.first.Dir)
		cfg.Board = "other board"
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 1)
	},
	"also after a start without a link": func(s succession) {
		s.goesOn()
		link := feedtest.Link{Via: s.cluster.Transport}
		link.Down.Store(true)
		f := feedtest.Forward(s, s.virtual(s.first.Dir), link.Client(s, s.cluster.URLs()))
		s.boots(f)
		f.Stop()
		s.slot += period
		s.follow(s.virtual(s.first.Dir))
		s.expectUnknown(s.name, s.slot-period, 1)
	},
	"the disk of a real machine may go back": func(s succession) {
		s.goesOn()
		cfg := s.on("card")
		cfg.Dir = s.first.Dir
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 0)
	},
	"the stand-in has the first machine's labels and limits": func(s succession) {
		cfg := s.copied(s.on("other card"))
		cfg.Labels, cfg.Limits = map[string]string{"gpu": "none"}, nil
		s.follow(cfg)
		if in := s.standIns()[0]; in.Labels["gpu"] != "l4" || *in.Streams["jobs"].Max != 64 {
			s.Errorf("got %+v", in)
		}
	},
	"an agent that says whom it replaces leaves none": func(s succession) {
		cfg := s.on("other card")
		cfg.Replaces = true
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 0)
	},
	"it may say so later": func(s succession) {
		cfg := s.on("other card")
		s.follow(cfg).Stop()
		cfg.Replaces = true
		feedtest.Forward(s, cfg, s.archive)
		s.awaitEnd()
		s.expectUnknown(s.name, s.slot, 0)
	},
	"also with yet another spool": func(s succession) {
		s.follow(s.on()).Stop()
		cfg := s.on()
		cfg.Replaces, s.slot = true, s.slot+period
		s.follow(cfg)
		s.awaitEnd()
		s.expectUnknown(s.name, s.slot-period, 0)
	},
	"or an administrator may, once": func(s succession) {
		cfg := s.on("other card")
		s.follow(cfg).Stop()
		s.command("If those were replaced", "status")
		waittest.Eventually(s, "the stand-in to be silent", func() bool { return time.Now().UnixMilli() > s.slot+4*period })
		s.command("Retired", "machines", "retire", s.standIns()[0].Name, "--at", "last", "--yes")
		s.slot += period
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot-period, 0)
		s.expectUnknown(s.name, s.slot, 0)
	},
	"a second agent on the machine leaves a tail while the first runs": func(s succession) {
		var gone atomic.Bool
		cfg := s.copied(s.on("card"))
		cfg.HasTwin = func() bool { return !gone.Load() }
		s.follow(cfg)
		s.expectUnknown(s.name, s.slot, 1)
		gone.Store(true)
		s.awaitEnd()
		s.expectUnknown(s.name, s.slot, 0)
	},
	"the name of a retired machine is free": func(s succession) {
		s.command("Retired", "machines", "retire", s.name, "--at", fmt.Sprint(s.slot-period), "--yes")
		s.follow(s.on("other card"))
		s.expectUnknown(s.name, s.slot, 0)
	},
	"so is one that an import has made": func(s succession) {
		_, err := s.archive.Declare(s.Context(), client.Declaration{Machines: []client.Machine{{Name: s.name, Feeder: wire.ImportFeeder}}})
		if err != nil {
			s.Fatal(err)
		}
		s.follow(s.on("other card"))
		s.expectUnknown(s.name, s.slot, 0)
	},
	"the stand-in ends when the first machine is back under another name": func(s succession) {
		firstWord := s.feeder()
		s.feed(feedtest.Forward(s, s.on("other card"), s.archive), s.name, 20*period, 40)
		// Without the clone's word there is no proof of two machines, and an administrator must decide.
		waittest.Eventually(s, "the clone's readings and word", func() bool { return len(s.values(s.name)) > 20 && s.feeder() != firstWord })
		s.feed(feedtest.Forward(s, s.first, s.archive), s.name, 0, 8)
		s.awaitEnd()
		from := model.Ceil(time.Now().UnixMilli(), period)
		waittest.Eventually(s, "a complete total of both", func() bool {
			a, err := s.archive.Query(s.Context(), client.Query{
				Metric: "jobs", Match: fmt.Sprintf(`{machine=~"%s(@.*)?"}`, s.name), From: from, To: from + period,
			})
			if err == nil && a.Complete && a.Series[0].Lower[0] != 48 {
				s.Fatalf("got a complete %v", a.Series[0].Lower[0])
			}
			return err == nil && a.Complete
		})
	},
}

func TestAnAgentDoesNotPassForItsPredecessor(t *testing.T) {
	t.Parallel()
	for name, story := range successions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				cluster := nodetest.StartInMemory(t, 3)
				s := succession{site: site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)}, name: "n1"}
				s.first, s.slot = s.on("card"), s.began-4*period
				s.first.Labels, s.first.Limits["jobs"] = map[string]string{"gpu": "l4"}, spool.Limits{Max: new(client.Float(64))}
				f := feedtest.Forward(t, s.first, s.archive)
				s.take(f, s.name, s.began-8*period)
				f.Drained()
				waittest.Eventually(t, "the agent's word", func() bool {
					listing, err := s.archive.Machines(t.Context(), client.MatchMachines(s.name))
					return err == nil && listing.Machines[0].Feeder != ""
				})
				f.Stop()
				story(s)
			})
		})
	}
}

func TestAWriteTokenDeclaresAndEndsAStandIn(t *testing.T) {
	t.Parallel()
	r := &recovery{writeToken: true, origin: model.Floor(time.Now().UnixMilli(), period) - 8*period}
	r.found(t)
	r.amend(client.Machine{Site: "ayr", Start: &r.origin, Feeder: "agent", Streams: map[string]client.Stream{"jobs": {Period: period}}})
	r.cfg = config(t.TempDir(), true)
	r.Forwarder = feedtest.Forward(t, r.cfg, r.producer)
	r.saves(2)
	r.expectUnknown("n1", *r.at(2), 1)
	r.cfg.Replaces = true
	r.relists(3)
	succession{site: r.site, name: "n1"}.awaitEnd()
	r.expectUnknown("n1", *r.at(2), 0)
	r.expectUnknown("n1", *r.at(3), 0)
}

func TestAnAgentDoesNotPassForAProgram(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	s := succession{site: site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)}}
	s.slot = s.began - 4*period
	for missing, name := range []string{"declared", "fed"} {
		s.name = name
		s.declare(name, s.began-8*period)
		if name == "fed" {
			run := client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: s.began - 8*period, Values: []float64{8}}
			if _, err := s.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil {
				t.Fatal(err)
			}
		}
		s.follow(s.on("card"))
		s.expectUnknown(name, s.slot, int64(missing))
	}
}

func TestAnAgentIsKnownFromItsDeclarationOn(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	s := succession{site: site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)}}
	s.slot = s.began - 4*period
	for missing, card := range []string{"card", "other card"} {
		s.name, s.first = fmt.Sprint("n", missing), s.on("card")
		f := feedtest.Forward(t, s.first, s.archive)
		waittest.Eventually(t, "the declaration", func() (declared bool) {
			return f.Update(func(tx *spool.Tx) {
				source, _ := tx.Source(s.name, "jobs", period)
				tx.Restart(source, s.began-8*period)
				declared = source.Start != 0
			}) == nil && declared
		})
		f.Stop()
		if card == "card" {
			s.follow(s.copied(s.on(card)))
		} else {
			s.follow(s.on(card))
		}
		s.expectUnknown(s.name, s.slot, int64(missing))
	}
}

func TestAMachineThatRanAsADoubleIsNotTakenForOff(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	stopRelay := s.feed(s.spool(false), "n1", 20*period, 8)
	waittest.Eventually(t, "the relay's readings", func() bool { return len(s.values("n1")) > 20 })
	f := s.spool(true)
	stopAgent := s.feed(f, "n1", 0, 40)
	var double string
	waittest.Eventually(t, "the agent to give way", func() bool {
		f.Each(func(_ string, source *spool.Source) {
			if source.Machine != "n1" && source.Start != 0 {
				double = source.Machine
			}
		})
		return double != ""
	})
	stopRelay()
	stopAgent()
	end := model.Ceil(time.Now().UnixMilli(), period) + 24*period
	s.take(f, "n1", end)
	_, err := s.archive.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{Name: "n1", End: &end}, {Name: double, End: &end}}})
	if err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "a hole where the agent ran", func() bool {
		a, err := s.archive.Query(t.Context(), client.Query{Metric: "jobs", Over: "sum", Match: `{machine="n1"}`, From: end, To: end + period})
		return err == nil && a.Missing == 1
	})
}

func TestASpareNameIsRetiredUnderOtherFlags(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	s := site{t, cluster, cluster.Client(), model.Floor(time.Now().UnixMilli(), period)}
	slot := s.began - 8*period
	s.declare("relabelled", slot)
	run := client.Run{Machine: "relabelled", Metric: "jobs", Seq: 1, Time: slot, Values: []float64{8}}
	if _, err := s.archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil {
		t.Fatal(err)
	}
	cfg := replacing(t.TempDir())
	f := feedtest.Forward(t, cfg, s.archive)
	s.take(f, "relabelled", slot)
	s.awaitSpare("relabelled", false)
	f.Stop()
	cfg.Labels = map[string]string{"rack": "2"}
	s.take(feedtest.Forward(t, cfg, s.archive), "relabelled", slot+period)
	s.awaitSpare("relabelled", true)
	s.expectUnknown("relabelled", slot+period, 0)
}

// replacing is the settings of an agent that needs no stand-in.
func replacing(dir string) spool.Config {
	cfg := config(dir, true)
	cfg.Replaces = true
	return cfg
}
