package relay

import (
	"strings"

	"github.com/prometheus/prometheus/prompb"
)

func replicaOf(value string) prompb.Label { return label("replica", value) }

var storiesOfOwnLabels = map[string]func(*site){
	"a replica label that up lacks makes no twins, in whichever requests": func(s *site) {
		for slot := range int64(3) {
			s.send(s.series(slot, "5", replicaOf("x")), s.up(slot, "1"))
			s.send(s.series(slot, "3", replicaOf("y")))
		}
		s.awaitUnknown(0)
		s.awaitUnknown(2)
	},
	"nor twins of a sum's equal parts, beside the sender's own label": func(s *site) {
		s.restart(sumRule)
		sender := label("prometheus_replica", "p0")
		s.send(s.series(0, "555", sender, replicaOf("x")), s.up(0, "111", sender))
		s.send(s.series(0, "555", sender, replicaOf("y")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("????")
	},
	"what was stored before the first up is retracted once that shows it to be one series of two": func(s *site) {
		s.send(s.series(0, "555", replicaOf("x")))
		s.send(s.series(0, "333", replicaOf("y")))
		s.expect("555?")
		s.send(s.series(3, "5", replicaOf("x")), s.up(3, "1"))
		s.send(s.series(3, "3", replicaOf("y")))
		s.awaitUnknown(0)
		s.awaitUnknown(2)
	},
	"and stays if it was a twin's": func(s *site) {
		s.send(s.series(0, "555", replicaOf("x")))
		s.send(s.series(0, "333", replicaOf("y")))
		s.send(s.series(3, "5", replicaOf("x")), s.up(3, "1", replicaOf("x")))
		s.send(s.series(3, "3", replicaOf("y")), s.up(3, "1", replicaOf("y")))
		s.expect("5555?")
	},
	"nor does one that has the name of the sender's, with another value": func(s *site) {
		for slot := range int64(3) {
			s.send(s.series(slot, "5", replicaOf("x")), s.up(slot, "1", replicaOf("a")))
			s.send(s.series(slot, "3", replicaOf("y")))
		}
		s.awaitUnknown(2)
	},
	"nor one that only one of two series has": func(s *site) {
		for slot := range int64(3) {
			s.send(s.series(slot, "5"), s.up(slot, "1"))
			s.send(s.series(slot, "3", replicaOf("y")))
		}
		s.awaitUnknown(2)
	},
	"also if the bare one's backlog is stored first": func(s *site) {
		s.send(s.series(0, "555"), s.up(0, "111"))
		s.restart("")
		s.send(s.series(0, "333", replicaOf("y")), s.up(2, "1"))
		s.expectRetracted("xxx")
	},
	"or waits in a sum": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, "555"), s.up(0, "111"))
		s.send(s.series(0, "333", replicaOf("y")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("????")
	},
	"or comes after the other, and brings the first up": func(s *site) {
		s.restart(sumRule)
		s.send(s.series(0, strings.Repeat("3", 30), replicaOf("y")))
		s.send(s.series(0, strings.Repeat("5", 31)), s.up(0, strings.Repeat("1", 31)))
		s.send(s.series(30, "3", replicaOf("y")))
		s.awaitAnswer()
		s.wait(settling)
		s.expect(strings.Repeat("?", 32))
	},
	"a twin's label that comes before its up costs no later sum beside a bare twin": func(s *site) {
		s.restart(sumRule)
		for slot := range int64(5) {
			s.send(s.series(slot, "8"), s.up(slot, "1"))
			s.send(later(interval*2/3, s.series(slot, "8", replicaOf("b"))))
			s.send(later(interval*2/3, s.up(slot, "1", replicaOf("b"))))
			s.wait(settling)
		}
		s.expectComplete(1, 4)
	},
	"nor if it scrapes just after that one": func(s *site) {
		s.restart(sumRule)
		for slot := range int64(5) {
			s.send(s.series(slot, "8"), s.up(slot, "1"))
			s.send(later(interval/3, s.series(slot, "8", replicaOf("b"))))
			s.send(later(interval/3, s.up(slot, "1", replicaOf("b"))))
			s.wait(settling)
		}
		s.expectComplete(2, 4)
	},
	"a label on another target's up makes no twin of a series that soon ends": func(s *site) {
		s.send(s.up(0, "1", label("job", "other"), replicaOf("b")))
		for slot := range int64(3) {
			s.send(s.series(slot, "5"), s.up(slot, "1"))
			s.send(s.series(slot, "3", replicaOf("b")))
		}
		s.awaitUnknown(0)
		s.awaitUnknown(2)
	},
	"nor of one that goes on": func(s *site) {
		s.send(s.up(0, "1", label("job", "other"), replicaOf("b")))
		for slot := range int64(3) {
			s.send(s.series(slot, "5"), s.up(slot, "1"))
			s.send(s.series(slot, "3", replicaOf("b")))
			s.wait(founding * 2 / 3)
		}
		s.awaitUnknown(0)
		s.awaitUnknown(2)
	},
	"series that name a target without an up go by the sender's other ups": func(s *site) {
		s.restart(sumRule)
		s.send(s.up(0, "111", label("job", "gateway")), s.series(0, "555", replicaOf("x")))
		s.send(s.series(0, "333", replicaOf("y")))
		s.wait(settling)
		s.awaitDeclaration(s.t.Name())
		s.expect("????")
	},
	"twins that are federated without their up have times of their own": func(s *site) {
		s.send(s.up(0, "1", label("job", "federate")))
		for slot := range int64(5) {
			s.send(s.series(slot, "5", replicaOf("x")), later(interval/3, s.series(slot, "5", replicaOf("y"))))
		}
		s.expectComplete(0, 4)
	},
	"also in a backlog that one shard sends first": func(s *site) {
		s.restart(sumRule)
		s.send(s.up(0, "1", label("job", "federate")), s.series(0, "5", replicaOf("x")), later(interval/3, s.series(0, "5", replicaOf("y"))))
		s.send(later(interval/3, s.series(1, strings.Repeat("5", 2*maxTimes), replicaOf("y"))))
		s.send(s.series(1, strings.Repeat("5", 2*maxTimes), replicaOf("x")))
		s.wait(settling)
		s.expectComplete(0, 2*maxTimes)
	},
	"but such a backlog of pushed series is no twin's": func(s *site) {
		s.send(s.up(0, "1", label("job", "gateway")), s.series(0, strings.Repeat("5", 2*maxTimes), replicaOf("x")))
		s.send(s.series(1, "333", replicaOf("y")))
		s.awaitUnknown(2)
	},
	"twins go by those other ups too": func(s *site) {
		s.restart(sumRule)
		for _, twin := range []prompb.Label{replicaOf("x"), replicaOf("y")} {
			s.send(s.series(0, "555", twin), s.up(0, "111", label("job", "gateway"), twin))
		}
		s.wait(settling)
		s.expect("555?")
	},
	"a series may gain such a label": func(s *site) {
		s.send(s.series(0, "55"), s.up(0, "1111"))
		s.send(s.series(2, "33", replicaOf("y")))
		s.expect("5533?")
	},
	"nor one on series whose times are a little apart": func(s *site) {
		for slot := range int64(3) {
			later := s.series(slot, "3", replicaOf("y"))
			later.Samples[0].Timestamp += 4
			s.send(s.series(slot, "5", replicaOf("x")), s.up(slot, "1"))
			s.send(later)
		}
		s.awaitUnknown(2)
	},
	"twins at one address may scrape at one time, and see such a label": func(s *site) {
		for slot := range int64(3) {
			for i, value := range []string{"5", "3"} {
				sender := label("prometheus_replica", []string{"p0", "p1"}[i])
				s.send(s.series(slot, value, sender, replicaOf("x")), s.up(slot, "1", sender))
			}
		}
		s.expect("555?")
	},
	"such a label may change": func(s *site) {
		s.send(s.series(0, "55", replicaOf("x")), s.up(0, "1111"))
		s.send(s.series(2, "33", replicaOf("y")))
		s.expect("5533?")
	},
}
