package relay

import (
	"time"

	"github.com/prometheus/prometheus/prompb"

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

// inJob returns what moves a series to another exporter, of some job.
func inJob(name string) func(prompb.TimeSeries) prompb.TimeSeries {
	return func(ts prompb.TimeSeries) prompb.TimeSeries {
		ts = ofExporter(ts)
		ts.Labels = append(ts.Labels, label("job", name))
		return ts
	}
}

// failThenRecover has a target fail in three scrapes and give 3 in the next two, while that of moduleA gives 5.
func (s *site) failThenRecover(of func(prompb.TimeSeries) prompb.TimeSeries, module prompb.Label) {
	for slot := int64(2); slot < 5; slot++ {
		s.send(s.series(slot, "5", moduleA), s.up(slot, "1", moduleA), of(s.up(slot, "0", module)))
		s.awaitAnswer()
		s.wait(settling)
	}
	s.send(s.series(5, "55", moduleA), s.up(5, "11", moduleA), of(s.series(5, "33", module)), of(s.up(5, "11", module)))
	s.wait(settling)
}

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
	"nor any sum of it": func(s *site) {
		s.restart(sumRule)
		for slot := range int64(5) {
			s.send(s.series(slot, "4", moduleA), s.up(slot, "1", moduleA), later(interval/2, s.up(slot, "0", moduleB)))
			s.wait(settling)
		}
		s.expectComplete(0, 4)
	},
	"a target that fails is no zero beside another at its instance": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "44444", moduleA), s.series(0, "44s 4", moduleB), s.up(0, "11111", moduleA), s.up(0, "11001", moduleB))
		s.send(s.series(5, "4", moduleA), s.series(5, "4", moduleB))
		s.wait(settling)
		s.expect("88??88?")
	},
	"an exporter that is relabelled while it is down is no zero": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofExporter(s.series(0, "3s", moduleA)), ofExporter(s.up(0, "10", moduleA)))
		s.restart(sumRule)
		s.send(ofExporter(s.up(2, "s", moduleA)))
		s.failThenRecover(ofExporter, moduleB)
		s.expect("8????88?")
	},
	"nor one that is alone in its job, after a restart": func(s *site) {
		s.restart(sumRule)
		ofGPU := inJob("gpu")
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofGPU(s.series(0, "3s", moduleA)), ofGPU(s.up(0, "10", moduleA)))
		s.restart(sumRule)
		s.send(ofGPU(s.up(2, "s", moduleA)))
		s.failThenRecover(ofGPU, moduleB)
		s.expect("8????88?")
	},
	"nor one whose job is renamed": func(s *site) {
		s.restart(sumRule)
		ofGPU := inJob("gpu")
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofGPU(s.series(0, "3s", moduleA)), ofGPU(s.up(0, "10", moduleA)))
		s.send(ofGPU(s.up(2, "s", moduleA)))
		s.failThenRecover(inJob("cuda"), moduleA)
		s.expect("8????88?")
	},
	"also across restarts": func(s *site) {
		s.restart(sumRule)
		ofGPU := inJob("gpu")
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofGPU(s.series(0, "3s", moduleA)), ofGPU(s.up(0, "10", moduleA)))
		s.restart(sumRule)
		s.send(ofGPU(s.up(2, "s", moduleA)))
		s.restart(sumRule)
		s.failThenRecover(inJob("cuda"), moduleA)
		s.expect("8????88?")
	},
	"a job that was there before a restart does not take over from one that goes": func(s *site) {
		s.restart(sumRule)
		ofGPU, ofIPMI, ofPing := inJob("gpu"), inJob("ipmi"), inJob("ping")
		s.send(s.series(0, "55"), s.up(0, "11"), ofGPU(s.series(0, "3s")), ofGPU(s.up(0, "10")))
		s.send(ofIPMI(s.up(0, "00")), ofPing(s.up(0, "11")))
		s.restart(sumRule)
		s.send(ofGPU(s.up(2, "s")))
		s.send(s.series(2, "5555"), s.up(2, "1111"), ofIPMI(s.up(2, "0000")), ofPing(s.up(2, "0000")))
		s.awaitAnswer()
		s.wait(settling)
		s.expectComplete(3, 5)
	},
	"a dead job at the instance of one that fails is not taken for its new name": func(s *site) {
		s.restart(sumRule)
		ofGPU, ofIPMI := inJob("gpu"), inJob("ipmi")
		s.send(ofGPU(s.series(0, "3s")), ofGPU(s.up(0, "10")))
		for slot := int64(2); slot < 6; slot++ {
			s.send(ofIPMI(s.up(slot, "0")), ofGPU(s.up(slot, "0")))
		}
		s.send(ofGPU(s.series(6, "333")), ofGPU(s.up(6, "111")), ofIPMI(s.up(6, "000")))
		s.wait(settling)
		s.expect("3?????333?")
	},
	"a dead module does not take over from a sibling that is relabelled with it": func(s *site) {
		s.restart(sumRule)
		rack := label("rack", "7")
		s.send(s.series(0, "44s", moduleA), s.up(0, "110", moduleA), s.up(0, "000", moduleB))
		s.send(s.up(3, "s", moduleA), s.up(3, "s", moduleB))
		s.send(s.up(3, "0", moduleB, rack))
		s.send(s.up(3, "0", moduleA, rack))
		s.wait(2 * founding)
		for slot := int64(4); slot < 8; slot++ {
			s.send(s.series(slot, "4", moduleA, rack), s.up(slot, "1", moduleA, rack), s.up(slot, "0", moduleB, rack))
			s.wait(settling)
		}
		s.expectComplete(5, 7)
	},
	"nor one that fails from its relabelling on, whose markers are late": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofExporter(s.series(0, "33", moduleA)), ofExporter(s.up(0, "11", moduleA)))
		s.send(s.series(2, "5", moduleA), s.up(2, "1", moduleA), ofExporter(s.up(2, "0", moduleB)))
		s.wait(settling)
		s.send(ofExporter(s.series(2, "s", moduleA)), ofExporter(s.up(2, "s", moduleA)))
		s.send(s.series(3, "5", moduleA), s.up(3, "1", moduleA), ofExporter(s.up(3, "0", moduleB)))
		s.wait(settling)
		s.expect("88???")
	},
	"nor one that has recovered by then": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55"), s.up(0, "11"), ofExporter(s.series(0, "33", moduleA)), ofExporter(s.up(0, "11", moduleA)))
		s.wait(2 * founding)
		s.send(s.series(2, "55"), s.up(2, "11"), ofExporter(s.series(3, "3", moduleB)), ofExporter(s.up(2, "01", moduleB)))
		s.send(ofExporter(s.series(2, "s", moduleA)), ofExporter(s.up(2, "s", moduleA)))
		s.wait(settling)
		s.expect("88?8?")
	},
	"also if it has no series yet": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55"), s.up(0, "11"), ofExporter(s.series(0, "33", moduleA)), ofExporter(s.up(0, "11", moduleA)))
		s.send(s.series(2, "55"), s.up(2, "11"), ofExporter(s.up(2, "01", moduleB)))
		s.send(ofExporter(s.series(2, "s", moduleA)), ofExporter(s.up(2, "s", moduleA)))
		s.wait(settling)
		s.expect("88?5?")
	},
	"nor one beside another at its instance": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), s.series(0, "3s", moduleB), s.up(0, "10", moduleB))
		s.send(s.up(2, "s", moduleB))
		s.failThenRecover(func(ts prompb.TimeSeries) prompb.TimeSeries { return ts }, label("module", "c"))
		s.expect("8????88?")
	},
	"nor one that has long been up without a series": func(s *site) {
		s.declare(client.Stream{Period: 5000, Hold: 45_000})
		s.restart(sumRule)
		s.send(s.series(0, "55", moduleA), s.up(0, "11", moduleA), ofExporter(s.up(0, "11", moduleB)))
		s.failThenRecover(ofExporter, moduleB)
		s.expect("55???88?")
	},
	"a dead target is not missed once another at its instance has series again": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "44", moduleA), s.up(0, "11", moduleA), s.up(0, "00", moduleB))
		s.send(s.series(2, "s", moduleA), s.up(2, "s", moduleA))
		s.send(s.up(2, "0", moduleB))
		relabelled := label("module", "c")
		for slot := int64(3); slot < 6; slot++ {
			s.send(s.series(slot, "4", relabelled), s.up(slot, "1", relabelled), s.up(slot, "0", moduleB))
			s.wait(settling)
		}
		s.expectComplete(4, 5)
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
	"a dead target of another job has no part in the sum of a recording rule": func(s *site) {
		s.restart(sumRule)
		for slot := range int64(5) {
			dead, elsewhere := s.up(slot, "0", label("job", "ipmi")), s.up(slot, "1", label("job", "ipmi"))
			dead.Labels[1].Value, elsewhere.Labels[1].Value = s.t.Name()+":9290", s.t.Name()+"-x:9290"
			other := s.series(slot, "4")
			other.Labels[1].Value = s.t.Name() + "-x:9100"
			s.send(s.series(slot, "4"), other, s.up(slot, "1", label("job", "slurm")), dead, elsewhere)
			s.wait(settling)
		}
		s.expect("44444?")
	},
	"but one of a job that is up on its machine may have": func(s *site) {
		s.restart(sumRule)
		for slot := range int64(5) {
			dead := s.up(slot, "0", label("job", "slurm"))
			dead.Labels[1].Value = s.t.Name() + ":9101"
			s.send(s.series(slot, "4"), s.up(slot, "1", label("job", "slurm")), dead)
			s.wait(settling)
		}
		s.awaitUnknown(3)
	},
	"the markers of a relabelled target may overtake its last scrape": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "44", moduleA), s.up(0, "11", moduleA))
		s.send(later(200, s.series(2, "s", moduleA)), later(200, s.up(2, "s", moduleA)))
		s.send(s.series(2, "4", moduleA), s.up(2, "1", moduleA))
		s.wait(2 * founding)
		s.send(s.series(3, "555", moduleB), s.up(3, "111", moduleB))
		s.wait(settling)
		s.expect("444555?")
	},
	"also if one of its series left earlier": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "44", moduleA), s.series(0, "1s", moduleA, b), s.up(0, "11", moduleA))
		s.send(later(200, s.series(2, "s", moduleA)), later(200, s.up(2, "s", moduleA)))
		s.send(s.series(2, "4", moduleA), s.up(2, "1", moduleA))
		s.wait(2 * founding)
		s.send(s.series(3, "555", moduleB), s.up(3, "111", moduleB))
		s.wait(settling)
		s.expect("544555?")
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
