package relay

import (
	"github.com/lacuna-archive/lacuna/client"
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

var storiesOfTargets = map[string]func(*site){
	"a retired target that is down stays retired after a restart": func(s *site) {
		s.send(s.series(0, "11"), s.up(0, "110"))
		s.Drained()
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		s.restart("")
		s.send(s.up(3, "000"))
		s.expectRetired(s.t.Name())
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
