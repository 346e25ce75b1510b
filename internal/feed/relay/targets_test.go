package relay

import (
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

// expectRetired checks that a machine's only term has ended, once the spool has dealt with all that it was given.
func (s *site) expectRetired(machine string) {
	s.t.Helper()
	for _, name := range []string{"-x", "-y"} { // the second is declared in a later round than anything before the first
		other := s.series(9, "1", label("host", s.t.Name()+name))
		other.Labels[1].Value = s.t.Name() + name
		s.send(other)
		s.awaitTail(s.t.Name()+name, 10)
	}
	listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(machine))
	if s.must(err); len(listing.Machines) != 1 || listing.Machines[0].End == nil {
		s.t.Errorf("got the terms %+v", listing.Machines)
	}
}

// Two targets of one job and instance differ in these.
var moduleA, moduleB = label("module", "a"), label("module", "b")

var storiesOfTargets = map[string]func(*site){
	"a target that fails spoils no series of another at its instance": func(s *site) {
		for slot := range int64(5) {
			if slot == 2 {
				s.restart("")
			}
			s.send(s.series(slot, "4", moduleA), s.up(slot, "1", moduleA), later(interval/2, s.up(slot, "0", moduleB)))
		}
		s.expectComplete(0, 4)
	},
	"a series that lacks a label of its target still has its failed scrapes": func(s *site) {
		s.send(s.series(0, "1"), s.up(0, "1", moduleA))
		s.send(later(interval/2, s.up(0, "0", moduleA)))
		s.send(s.series(1, "11"))
		s.awaitHole(s.origin + 4000 + interval/2)
	},
	"a target's machine is known after a restart": func(s *site) {
		unnamed := s.withUnnamed()
		s.handler.MachineLabel = "host"
		s.send(s.series(0, "11", label("host", s.t.Name())), s.up(0, "110"))
		s.Drained()
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		s.withUnnamed()
		s.handler.MachineLabel = "host"
		s.send(s.up(3, "000"))
		if s.expectRetired(s.t.Name()); feedtest.Held(s.t, s.cluster.Client(), unnamed, "load", s.origin, *s.at(9)) != nil {
			s.t.Error("the target passed for unnamed")
		}
	},
	"the machine that stands for a dead target can be retired, until another is down": func(s *site) {
		down := func(slot int64, instance string) {
			unnamed := s.up(slot, "000")
			s.handler.MachineLabel, unnamed.Labels[1].Value = "host", instance
			s.send(unnamed)
		}
		unnamed := s.withUnnamed()
		down(0, "10.0.0.2:9400")
		s.awaitTail(unnamed, 2)
		s.change(client.Machine{Name: unnamed, End: s.at(3)})
		s.withUnnamed()
		down(4, "10.0.0.2:9400")
		s.expectRetired(unnamed)
		down(10, "10.0.0.3:9400")
		s.awaitTail(unnamed, 12)
	},
	"a retired target that is down stays retired after a restart": func(s *site) {
		s.send(s.series(0, "11"), s.up(0, "110"))
		s.Drained()
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		s.restart("")
		s.send(s.up(3, "000"))
		s.expectRetired(s.t.Name())
	},
	"a retired target that is down is not missed in a metric that it never had": func(s *site) {
		streams := map[string]client.Stream{"other": {Period: 5000}}
		s.change(client.Machine{Name: s.t.Name(), Site: "ayr", Start: s.at(0), End: s.at(2), Streams: streams})
		s.send(s.up(3, "000"))
		if s.expectRetired(s.t.Name()); s.link.Conflicts.Load() > 0 {
			s.t.Error("the ended term was asked to take the stream, so the unnamed machine will stand for it")
		}
	},
	"a target that is down is missed in a new metric until its planned end": func(s *site) {
		streams := map[string]client.Stream{"other": {Period: 5000}}
		s.change(client.Machine{Name: s.t.Name(), Site: "ayr", Start: s.at(0), End: s.at(10_000), Streams: streams})
		s.withUnnamed()
		s.send(s.up(3, "000"))
		s.awaitTail(s.t.Name(), 3)
	},
	"a new metric is stored before a planned term": func(s *site) {
		soon := time.Now().Add(7 * 24 * time.Hour).UnixMilli()
		s.change(client.Machine{Name: s.t.Name(), Site: "ayr", Start: s.at(0), Streams: map[string]client.Stream{"other": {Period: 5000}}})
		s.change(client.Machine{Name: s.t.Name(), Term: 2, Since: &soon, Labels: map[string]string{"rack": "7"}})
		s.change(client.Machine{Name: s.t.Name(), Term: 3, Since: new(soon + 86_400_000), Labels: map[string]string{"rack": "8"}})
		s.send(s.series(0, "11"))
		s.expect("11")
		listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
		s.must(err)
		for _, m := range listing.Machines {
			if load, has := m.Streams["load"]; !has || load.Waiting != nil {
				s.t.Errorf("term %d has %+v", m.Term, m.Streams)
			}
		}
	},
	"a target that was never up can be retired at its start": func(s *site) {
		s.send(s.up(0, "000"))
		s.awaitTail(s.t.Name(), 0)
		s.change(client.Machine{Name: s.t.Name(), End: s.at(0)})
		s.send(s.up(3, "0"))
		s.restart("")
		s.send(s.up(0, "0000"))
		s.expectRetired(s.t.Name())
	},
	"down time from before the start outlasts a restart without a link": func(s *site) {
		s.send(s.series(5, "1"))
		s.Drained()
		s.link.Down.Store(true)
		s.restart("")
		s.send(s.up(0, "000"))
		s.restart("")
		s.link.Down.Store(false)
		s.awaitTail(s.t.Name(), 0)
	},
}
