package relay

import (
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
)

func replicaOf(value string) prompb.Label { return label("replica", value) }

// restartBesideBareTwin has a twin's series come before its up, which is of some job, after each of several restarts.
func (s *site) restartBesideBareTwin(rule, job string) {
	s.restart(rule)
	var ofUp []prompb.Label
	if job != "" {
		ofUp = append(ofUp, label("job", job))
	}
	for slot := range int64(6) {
		series, up := s.series(slot, "8", replicaOf("b")), s.up(slot, "1", append(ofUp, replicaOf("b"))...)
		if slot > 1 {
			s.restart(rule)
		} else {
			series, up = up, series
		}
		s.send(s.series(slot, "8"), s.up(slot, "1", ofUp...))
		s.send(later(interval/3, series))
		s.send(later(interval/3, up))
		s.awaitAnswer()
		s.wait(settling)
	}
	s.expectRetracted("      ")
	s.expectComplete(0, 5)
}

// restartBeforeFederatedBacklog has twins without an up give some series each, and then one's backlog before the other's.
func (s *site) restartBeforeFederatedBacklog(rule string, series int) {
	send := func(slot int64, values, twin string, offset int64) {
		request := []prompb.TimeSeries{s.up(slot, "1", label("job", "federate"))}
		for i := range series {
			request = append(request, later(offset, s.series(slot, values, replicaOf(twin), label("disk", strconv.Itoa(i)))))
		}
		s.send(request...)
	}
	s.restart(rule)
	send(0, "55", "x", 0)
	send(0, "55", "y", interval/3)
	s.awaitAnswer()
	s.wait(settling)
	s.restart(rule)
	send(2, strings.Repeat("5", 2*maxTimes), "x", 0)
	send(2, strings.Repeat("5", 2*maxTimes), "y", interval/3)
	s.wait(settling)
	s.expectComplete(0, 2*maxTimes+1)
}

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
	"a twin's series that comes before its up of that target is a hole at first, and stored from then on": func(s *site) {
		s.send(s.up(0, "1", label("job", "other"), replicaOf("b")))
		for slot := range int64(10) {
			s.send(s.series(slot, "8"), s.up(slot, "1"))
			s.send(later(interval/3, s.series(slot, "8", replicaOf("b"))))
			if slot > 1 {
				s.send(later(interval/3, s.up(slot, "1", replicaOf("b"))))
			}
			s.wait(interval * time.Millisecond)
		}
		for slot := range int64(3) {
			s.awaitUnknown(slot)
		}
		s.expectComplete(3, 9)
	},
	"a twin's label is known after restarts":          func(s *site) { s.restartBesideBareTwin("", "") },
	"also in a sum":                                   func(s *site) { s.restartBesideBareTwin(sumRule, "") },
	"and for series that name a target without an up": func(s *site) { s.restartBesideBareTwin("", "gateway") },
	"a label that passed for a twin's before its target's up is the exporter's after a restart": func(s *site) {
		s.send(s.up(0, "1", label("job", "other"), replicaOf("b")))
		s.send(s.series(0, "3", replicaOf("b")))
		s.restart("")
		s.send(s.series(1, "555"), s.up(1, "111"))
		s.send(s.series(1, "333", replicaOf("b")))
		s.awaitUnknown(1)
		s.awaitUnknown(3)
	},
	"a label that was the sender's is the exporter's once no up confirms it": func(s *site) {
		s.restart(sumRule)
		s.send(s.up(0, "1", replicaOf("x")), s.series(0, "8", replicaOf("x")))
		s.awaitAnswer()
		s.wait(2 * founding)
		s.restart(sumRule)
		sender := label("prometheus_replica", "p")
		for slot := int64(1); slot < 6; slot++ {
			s.send(s.up(slot, "1", sender), s.series(slot, "5", sender, replicaOf("x")))
			s.send(s.series(slot, "3", sender, replicaOf("y")))
			s.wait(interval * time.Millisecond)
		}
		for slot := int64(1); slot < 6; slot++ {
			s.awaitUnknown(slot)
		}
	},
	"federated twins are known after a restart": func(s *site) { s.restartBeforeFederatedBacklog("", 1) },
	"also in a sum of many series":              func(s *site) { s.restartBeforeFederatedBacklog(sumRule, 2*maxLessons) },
	"but not series whose times have come together since": func(s *site) {
		s.send(s.up(0, "1", label("job", "gateway")), s.series(0, "5", replicaOf("x")), later(interval/3, s.series(0, "3", replicaOf("y"))))
		s.restart(sumRule)
		s.send(s.up(1, "1", label("job", "gateway")), s.series(1, "5", replicaOf("x")), s.series(1, "3", replicaOf("y")))
		s.restart(sumRule)
		s.send(s.up(40, "1", label("job", "gateway")), s.series(40, strings.Repeat("5", 3*maxTimes), replicaOf("x")))
		s.send(s.series(40, "333", replicaOf("y")))
		s.awaitAnswer()
		s.wait(settling)
		s.awaitUnknown(41)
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
